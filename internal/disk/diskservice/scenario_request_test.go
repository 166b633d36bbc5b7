package diskservice_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskprotocol"
)

// runRequestCommand runs the requests that overlap other commands, or that only other parts of an agent would send.
func (r *scenarioRun) runRequestCommand(name string, arguments []string) bool {
	d := r.disk
	switch name {
	case "begin-write": // BLOCKS; only commands that read and write no block may precede "finish"
		r.beginRequest(func() error { return r.changeBlocks(d.device, arguments[0], false, requestTimeout) })
	case "begin-read": // BLOCKS; "finish" compares the values
		first, end := r.parseBlocks(arguments[0])
		data, device := make([]byte, (end-first)*blockSize), d.device
		r.beginRequest(func() error { return device.ReadAt(r.newContext(time.Second), data, first*blockSize) })
		r.checkResult = func() { r.checkValues(device, first, data) }
	case "finish", "try-finish":
		if err := <-r.result; err == nil {
			r.checkResult()
		} else if name == "finish" {
			r.requireSuccess(err)
		}
	case "write-to-staying-hosts": // BLOCKS TIMEOUT; one write each, which two hosts without a notice must have stored at its end
		for index, end := r.parseBlocks(arguments[0]); index < end; index++ {
			r.runScript(fmt.Sprintf("write %d %s; require staying-members 2", index, arguments[1]))
			r.requireStayingCopies(index)
			time.Sleep(10 * time.Millisecond)
		}
	case "reattach": // HOST; under the epoch of the last attachment
		d.lastEpoch--
		r.runCommand("attach", arguments)
	case "superseded": // the attachment before the last one, and a new one under an earlier epoch, fail with ErrStaleEpoch
		earlier := r.getObserver().service.Attach(d.id, d.getSizeBytes(), d.lastEpoch-1)
		for _, err := range []error{
			d.previous.WriteAt(r.newContext(requestTimeout), slices.Repeat([]byte{0xff}, blockSize), 0), r.readBlocks(d.previous, 0, 1, requestTimeout),
			earlier.WaitUntilReady(r.newContext(requestTimeout)),
		} {
			r.requireError(err, diskrecord.ErrStaleEpoch)
		}
	case "forget": // HOST...; the record lists them only as former hosts
		for _, host := range r.getHosts(arguments...) {
			r.changeRecord(func(record diskrecord.Record) diskrecord.Command {
				return diskrecord.ForgetReplica(record.GetVersion(), host.id)
			})
		}
	case "omit-former-hosts": // as many replicas come and go as the record remembers
		for absent := ids.HostID(1); absent <= diskrecord.MaxReplicaCount; absent++ {
			r.changeRecord(func(record diskrecord.Record) diskrecord.Command {
				return diskrecord.AddReplicas(record.GetVersion(), absent)
			})
			r.changeRecord(func(record diskrecord.Record) diskrecord.Command {
				return diskrecord.ForgetReplica(record.GetVersion(), absent)
			})
		}
	case "prepare-last-copies": // DISK HOST [DISK HOST]...; the requests arrive at once, and may be refused
		var requests sync.WaitGroup
		for pair := range slices.Chunk(arguments, 2) {
			request := diskprotocol.PrepareRequest{
				Disk: r.disks[pair[0]].id, SizeBytes: r.disks[pair[0]].getSizeBytes(), Version: diskrecord.Version{SetVersion: 1},
				Demand: copyrank.Demand{Rank: copyrank.First, TimeToDeadline: 10 * time.Second},
			}
			requests.Go(func() {
				_, err := diskprotocol.PrepareMethod.Call(r.newContext(requestTimeout), r.getObserver().config.Transport, r.hosts[pair[1]].id, request)
				r.logger.Info("the preparation has ended", "error", err)
			})
		}
		requests.Wait()
	default:
		return false
	}
	return true
}

func (r *scenarioRun) requireStayingCopies(index int64) {
	count := 0
	for _, host := range r.hosts {
		if member, _ := host.config.Members.GetMember(host.id); !member.Leaving && !member.Cordoned && r.checkStoredBlocks(host, index, index+1) == nil {
			count++
		}
	}
	if count < diskrecord.MinCopyCount {
		r.failf("%d staying hosts store block %d, expected %d", count, index, diskrecord.MinCopyCount)
	}
}

func (r *scenarioRun) beginRequest(send func() error) {
	r.result, r.checkResult = make(chan error, 1), func() {}
	go func() { r.result <- send() }()
}

// changeRecord repeats the command until the record accepts it.
func (r *scenarioRun) changeRecord(buildCommand func(diskrecord.Record) diskrecord.Command) {
	r.waitUntilSuccess(func() error {
		_, err := diskrecord.Type.Propose(r.newContext(requestTimeout), r.getObserver().config.Groups, r.disk.id, buildCommand(r.readRecord()))
		return err
	})
}

func (r *scenarioRun) requireError(err, expected error) {
	if !errors.Is(err, expected) {
		r.failf("the error is %v, expected %v", err, expected)
	}
}
