package main

import (
	"fmt"
	"log"
	"net"
	"os/exec"
	"time"

	"evac/test/qemu/keyvalue"
)

const pipelineDepth = 64

type redisShard struct {
	index  uint32
	client *keyvalue.Client
}

func startRedisShard(index uint32) shard {
	socketPath := fmt.Sprintf("/tmp/redis-%d.sock", index)
	server := exec.Command("redis-server", "--port", fmt.Sprint(keyvalue.FirstShardPort+index), "--unixsocket", socketPath, "--save", "", "--protected-mode", "no")
	go func() { log.Fatalf("redis-server of shard %d ended: %v", index, server.Run()) }()
	for ; ; time.Sleep(50 * time.Millisecond) {
		if connection, err := net.Dial("unix", socketPath); err == nil {
			return &redisShard{index: index, client: keyvalue.NewClient(connection)}
		}
	}
}

func (r *redisShard) runPipelines(keyCount uint32, queueCommand func(key uint32), readReply func(key uint32) error) (err error) {
	for first := uint32(0); first < keyCount && err == nil; first += pipelineDepth {
		end := min(first+pipelineDepth, keyCount)
		for key := first; key < end; key++ {
			queueCommand(key)
		}
		err = r.client.Flush()
		for key := first; key < end && err == nil; key++ {
			err = readReply(key)
		}
	}
	return err
}

func (r *redisShard) fillKeys(keyCount uint32) error {
	return r.runPipelines(keyCount,
		func(key uint32) { r.client.QueueSet(keyvalue.Version{Shard: r.index, Key: key}) },
		func(uint32) error { return r.client.ReadSetReply() })
}

func (r *redisShard) verifyKeys(keyCount uint32) (checksum uint64, err error) {
	err = r.runPipelines(keyCount, r.client.QueueGet, func(key uint32) error {
		version, err := r.client.ReadGetReply(r.index, key)
		checksum += version.ComputeHash()
		return err
	})
	return checksum, err
}
