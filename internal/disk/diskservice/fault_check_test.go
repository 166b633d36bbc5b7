package diskservice

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/transport"
)

// This file has the checks at the end of a seed of TestRandomFaults.

// checkReads returns the error of the last attempt to read the disk on one of running.
func (r *faultRun) checkReads(running []*testHost) (err error) {
	// The first attempts may find a report of a loss that the restarted hosts have ended.
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Second) {
		r.epoch++
		r.device = running[r.random.IntN(len(running))].service.Attach(testDisk, r.getSizeBytes(), r.epoch)
		if err = r.readUsedExtents(); err == nil {
			break
		}
	}
	for index, operations := range r.history.operations {
		if !r.history.isLinearizable(index) {
			r.Fatalf("the operations on block %d are not linearizable: %+v", index, operations)
		}
	}
	return err
}

func (r *faultRun) listRunningHosts() []*testHost {
	return slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return host.stop == nil })
}

func (r *faultRun) checkDisk() {
	running := r.listRunningHosts()
	if err := r.checkReads(running); err != nil {
		r.Logf("the disk is unavailable after %d destructive faults: %s", r.destructiveFaultCount, r.explainUnavailability(running, err))
		return
	}
	r.requireSuccess(r.history.writeBlocks(r.newContext(), r.device, 0, 1))
	r.waitUntilRecord("the disk is at full strength", func(record diskrecord.Record) bool {
		fileCount := 0
		for _, host := range running {
			fileCount += len(host.service.GetUsage().Replicas)
		}
		return !record.Lost && hasThreeMembers(record) && len(record.ListCompleteHosts()) == 3 && len(record.Replicas) == 3 && fileCount == 3
	})
	// Each replica alone must have the whole disk.
	r.device.Close()
	r.waitUntilRecord("the log is closed", isClosed)
	r.waitUntilRecord("each replica proves every block", func(record diskrecord.Record) bool {
		for _, host := range record.ListHosts() {
			stored := r.readStoredValues(host, record.Log.Start, nil)
			for _, index := range r.listUsedBlocks() {
				if values := stored[index]; len(values) == 0 {
					return false
				} else if !r.history.isLinearizable(index, values...) {
					r.Fatalf("block %d on host %s has the value %v after %+v", index, host, values, r.history.operations[index])
				}
			}
		}
		return true
	})
}

func (r *faultRun) listUsedBlocks() (indexes []int64) {
	for _, extent := range r.listUsedExtents() {
		for position := range int64(extentBlockCount) {
			indexes = append(indexes, extent*extentBlockCount+position)
		}
	}
	return indexes
}

func (r *faultRun) readUsedExtents() error {
	for _, extent := range r.listUsedExtents() {
		if err := r.history.readBlocks(r.newContext(), r.device, extent*extentBlockCount, extentBlockCount); err != nil {
			return err
		}
	}
	return nil
}

// explainUnavailability fails the test if the running hosts together have every acknowledged block. The one exception is an
// open log of which at most one restarted member is left, after two destructive faults. Nothing tells that from a rollback of the
// member, unless the log has a commit limit: then only the loss of all members hides its end.
func (r *faultRun) explainUnavailability(running []*testHost, err error) string {
	record, hasValue, survivorCount := r.readRecord(), map[int64]bool{}, 0
	for _, host := range running {
		status, statusErr := retryLostConnection(func() (diskprotocol.Status, error) {
			return diskprotocol.StatusMethod.Call(r.newContext(), r.controlHosts[0].config.Transport, host.id, diskprotocol.StatusRequest{Disk: testDisk})
		})
		if statusErr != nil {
			r.requireErrorClass(statusErr, replicastore.ErrNotFound)
			continue
		}
		r.Logf("%s has %+v", host.name, status)
		if member, isMember := record.Log.GetMember(host.id); isMember && member.Incarnation == status.Incarnation {
			survivorCount += diskrecord.MinCopyCount
		} else if isErased := status.MayLackEntries && status.Mark.IsZero(); isMember && !isErased { // Such a member confirms no other.
			survivorCount++
		}
		for index, values := range r.readStoredValues(host.id, diskrecord.Stamp{}, status.Pending) {
			hasValue[index] = hasValue[index] || slices.ContainsFunc(values, func(value uint64) bool { return r.history.isLinearizable(index, value) })
		}
	}
	missing := slices.DeleteFunc(r.listUsedBlocks(), func(index int64) bool { return hasValue[index] })
	isEndHidden := record.Log.IsOpen() && survivorCount < diskrecord.MinCopyCount && (!record.Log.HasCommitLimit || r.destructiveFaultCount >= len(record.Log.Members))
	switch {
	case len(missing) > 0 && r.destructiveFaultCount > 1:
		return fmt.Sprintf("no host has block %d", missing[0])
	case len(missing) > 0:
		r.Errorf("block %d is lost after %d destructive faults; the record is %+v", missing[0], r.destructiveFaultCount, record)
	case isEndHidden && r.destructiveFaultCount >= max(len(record.Log.Members)-1, diskrecord.MinCopyCount):
		return fmt.Sprintf("%d of %d members are left, after a restart; commit limit: %t", survivorCount, len(record.Log.Members), record.Log.HasCommitLimit)
	default:
		r.Errorf("the running hosts have every acknowledged block, but a read returns %v; the record is %+v", err, record)
	}
	return "a failure"
}

// readStoredValues returns, for each block of the used extents, the value that host proves as of committed and the values in
// the pending entries.
func (r *faultRun) readStoredValues(host ids.HostID, committed diskrecord.Stamp, pending []diskrecord.Stamp) map[int64][]uint64 {
	peers, values := r.controlHosts[0].config.Transport, map[int64][]uint64{}
	var blocks []replicastore.Block
	for _, extent := range r.listUsedExtents() {
		request := diskprotocol.ReadRequest{Disk: testDisk, Committed: committed, First: extent * extentBlockCount, Count: extentBlockCount}
		response, err := retryLostConnection(func() ([]byte, error) {
			return diskprotocol.ReadMethod.Call(r.newContext(), peers, host, replicastore.EncodeMessage(request, nil))
		})
		hasMissedGrowth := errors.Is(err, replicastore.ErrInvalidArgument) && request.First*blockSize >= r.options.sizeBytes
		if hasMissedGrowth || errors.Is(err, replicastore.ErrNotFound) { // A better placement may just have replaced the replica.
			continue
		}
		r.requireSuccess(err)
		_, stored, err := replicastore.DecodeMessage[diskprotocol.ReadResponse](response)
		r.requireSuccess(err)
		blocks = append(blocks, stored...)
	}
	for _, stamp := range pending {
		response, err := diskprotocol.EntryMethod.Call(r.newContext(), peers, host, replicastore.EncodeMessage(diskprotocol.EntryRequest{Disk: testDisk, Stamp: stamp}, nil))
		if errors.Is(err, replicastore.ErrIncomplete) && r.hasCorruptFiles {
			continue
		}
		r.requireSuccess(err)
		entry, written, err := replicastore.DecodeMessage[diskprotocol.Entry](response)
		r.requireSuccess(err)
		blocks = append(blocks, written...)
		for _, discard := range entry.Discards {
			for position := range discard.Count {
				blocks = append(blocks, replicastore.Block{Index: discard.First + position})
			}
		}
	}
	for _, block := range blocks {
		if block.IsIntact() {
			values[block.Index] = append(values[block.Index], decodeValue(block.Data))
		}
	}
	return values
}

// retryLostConnection repeats a call that has used the connection to an earlier process of its host.
func retryLostConnection[Response any](call func() (Response, error)) (Response, error) {
	if response, err := call(); !errors.Is(err, transport.ErrConnectionLost) {
		return response, err
	}
	return call()
}
