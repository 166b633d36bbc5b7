// Command storeserver runs in the test guest, and serves the shards of package keyvalue. Its argument selects the
// store: "redis" for one redis-server per shard, or "go" for maps on its own garbage-collected heap. It answers each
// line on keyvalue.ControlPort with one line:
//
//	fill KEY_COUNT    writes generation 0 of that many keys to each shard; "0"
//	verify KEY_COUNT  checks the content of every value; the sum of the hashes of their versions
package main

import (
	"bufio"
	"fmt"
	"log"
	"net"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"evac/test/qemu/keyvalue"
)

type shard interface {
	fillKeys(keyCount uint32) error
	verifyKeys(keyCount uint32) (checksum uint64, err error)
}

func executeCommand(shards []shard, line string) (uint64, error) {
	var command string
	var keyCount uint32
	if _, err := fmt.Sscan(line, &command, &keyCount); err != nil || command != "fill" && command != "verify" {
		return 0, fmt.Errorf("the command is %q, expected fill or verify and a key count", line)
	}
	var group errgroup.Group
	var checksum atomic.Uint64
	for _, s := range shards {
		group.Go(func() error {
			if command == "fill" {
				return s.fillKeys(keyCount)
			}
			shardChecksum, err := s.verifyKeys(keyCount)
			checksum.Add(shardChecksum)
			return err
		})
	}
	err := group.Wait()
	return checksum.Load(), err
}

// serveConnections does not return.
func serveConnections(port int, serve func(net.Conn)) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{Port: port})
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go func() {
				defer connection.Close()
				serve(connection)
			}()
		}
	}
	log.Fatal(err)
}

func main() {
	startShard := map[string]func(uint32) shard{"redis": startRedisShard, "go": startHeapShard}[os.Args[len(os.Args)-1]]
	if startShard == nil {
		log.Fatal("expected the argument redis or go")
	}
	var shards []shard
	for index := range uint32(keyvalue.ShardCount) {
		shards = append(shards, startShard(index))
	}
	serveConnections(keyvalue.ControlPort, func(connection net.Conn) {
		for lines := bufio.NewScanner(connection); lines.Scan(); {
			if result, err := executeCommand(shards, lines.Text()); err != nil {
				fmt.Fprintln(connection, "error:", err)
			} else {
				fmt.Fprintln(connection, result)
			}
		}
	})
}
