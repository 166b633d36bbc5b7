package replicastore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
)

// One or two frames before the journal's last lose their header or a byte of their payload.
func TestEveryReplicaThatLostAFrameIsMarked(t *testing.T) {
	const diskCount, writeCount = 4, 8
	runSeeds(t, func(t *testing.T, random *rand.Rand) {
		config := newTestConfig(vfs.NewMem())
		config.SegmentBytes = 1 << 20
		engine, err := Open(config)
		requireNoError(t, err)
		var frameOwners []ids.VMID
		sequences := make(map[ids.VMID]uint64)
		for disk := ids.VMID(1); disk <= diskCount; disk++ {
			if disk%2 == 0 {
				createReplica(t, engine, disk)
			} else { // It is a replica of format version 3.
				_, err := engine.createReplica(t.Context(), disk, testSizeBytes, State{}, record{})
				requireNoError(t, err)
			}
		}
		for range writeCount {
			replica := engine.ListReplicas()[random.IntN(diskCount)]
			sequences[replica.GetDisk()]++
			if sequence := sequences[replica.GetDisk()]; replica.NeedsConversion() {
				writeBatches(t, replica, makeBatch(sequence, 0))
			} else {
				appendEntries(t, replica.copy.Load(), makeEntry(sequence, 0))
			}
			frameOwners = append(frameOwners, replica.GetDisk())
		}
		replica := engine.ListReplicas()[0]
		engine.Close()
		content := readFiles(t, engine.directory)[getJournalName(0)]
		marker := slices.Clone(content[:8])
		frames, damaged := bytes.SplitAfter(content, marker)[diskCount:], random.Perm(writeCount - 1)[:1+random.IntN(2)]
		isAttributable := true
		for _, position := range damaged { // frames[position] ends with the marker of that write.
			if random.IntN(3) == 0 {
				frames[position+1][BlockSize] ^= 1
			} else {
				clear(frames[position][len(frames[position])-len(marker):])
				isAttributable = slices.Contains(frameOwners[position+1:], frameOwners[position])
			}
		}
		requireNoError(t, durable.ReplaceFile(config.FS, engine.directory.getPath(getJournalName(0)), content))
		for _, replica := range reopenReplica(t, replica).engine.ListReplicas() {
			disk, status := replica.GetDisk(), getStatus(t, replica)
			isMarked, isBehind := status.HasLostRecords || status.MayLackRecords, status.Progress != makeStamp(sequences[disk])
			if !replica.NeedsConversion() {
				status := getCopyStatus(t, replica.copy.Load())
				isMarked, isBehind = status.MayLackEntries, status.GetHead() != makeStamp(sequences[disk])
			}
			isProvablyWhole := !isBehind && (isAttributable && len(damaged) == 1 || slices.Contains(frameOwners[slices.Max(damaged):], disk))
			if isBehind && !isMarked || isProvablyWhole && isMarked {
				t.Errorf("disk %s has state %+v after the loss of frames %v of the disks %v", disk, status.State, damaged, frameOwners)
			}
		}
	})
}
