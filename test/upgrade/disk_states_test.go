package upgrade

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/network/pki"
	"evac/internal/vm/driver"
)

var (
	statePattern   = flag.String("disk-states", "testdata/version3/disk-states/*", "files of testdata/recorddisks that TestSimulatedStatesConvert opens")
	omitsDownHosts = flag.Bool("omit-down-hosts", false, "leave out the hosts that were down, which may make disks unavailable")
)

// recordedState is what a power loss of all hosts left of a simulated cluster. testdata/recorddisks writes it.
type recordedState struct {
	// Elapsed is the simulated time of the power loss.
	Elapsed time.Duration
	// Secrets has the file of the cluster's authority.
	Secrets        map[string][]byte
	HasObjectStore bool
	Objects        map[string][]byte
	Hosts          []recordedHost
	Disks          map[ids.VMID][]recordedBlock
}

type recordedHost struct {
	Name, Zone string
	// HasDataFault means that the files were erased, rolled back or damaged, and may not have been repaired.
	IsDown, HasDataFault bool
	Files                map[string][]byte
}

// recordedBlock describes the values that a block may have. Writes are ordered by epoch and sequence.
type recordedBlock struct {
	// Epoch and Sequence identify the last write that was acknowledged or read.
	Epoch, Sequence uint64
	// MinLaterEpoch is the lowest epoch of a later write that may still take effect.
	MinLaterEpoch uint64
	AllowsZeros   bool
}

// allowsData expects repetitions of the epoch, the sequence, the block's index and a zero.
func (b recordedBlock) allowsData(index int, data []byte) bool {
	const unitBytes = 32
	epoch, sequence := binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:])
	if !bytes.Equal(data[unitBytes:], data[:len(data)-unitBytes]) {
		return false
	} else if epoch == 0 && sequence == 0 {
		return b.AllowsZeros
	}
	order := slices.Compare([]uint64{epoch, sequence}, []uint64{b.Epoch, b.Sequence})
	return binary.BigEndian.Uint64(data[16:]) == uint64(index) && (order == 0 || order > 0 && epoch >= b.MinLaterEpoch)
}

// TestSimulatedStatesConvert opens the files that whole agents of version 3 left in the middle of random faults.
func TestSimulatedStatesConvert(t *testing.T) {
	paths, err := filepath.Glob(*statePattern)
	if requireNoError(t, err); len(paths) == 0 {
		t.Fatalf("no file matches %s", *statePattern)
	}
	for _, statePath := range paths {
		t.Run(filepath.Base(statePath), func(t *testing.T) {
			t.Parallel()
			var state recordedState
			requireNoError(t, cbor.NewDecoder(openCompressedFile(t, statePath)).Decode(&state))
			synctest.Test(t, func(t *testing.T) {
				c := newDiskCluster(t)
				c.startRecordedState(state)
				for _, disk := range slices.Sorted(maps.Keys(state.Disks)) {
					if err := c.checkRecordedDisk(disk, state.Disks[disk]); err != nil {
						t.Errorf("disk %s: %v", disk, err)
					}
				}
			})
		})
	}
}

func createFiles(t *testing.T, contents map[string][]byte) vfs.FS {
	files := vfs.NewMem()
	for name, data := range contents {
		requireNoError(t, files.MkdirAll(path.Dir(name), 0o700))
		file, err := files.Create(name, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(data)
		requireNoError(t, err)
		requireNoError(t, file.Close())
	}
	return files
}

func (c *diskCluster) startRecordedState(state recordedState) {
	time.Sleep(state.Elapsed)
	var err error
	c.authority, err = pki.LoadAuthority(createFiles(c.T, state.Secrets), "/")
	requireNoError(c.T, err)
	if state.HasObjectStore {
		c.bucket = objectstoretest.NewBucket()
		for name, data := range state.Objects {
			c.bucket.EditObject(name, func([]byte) []byte { return data })
		}
	}
	for _, host := range state.Hosts {
		c.Logf("%s: was down: %t, had a data fault: %t", host.Name, host.IsDown, host.HasDataFault)
		if !host.IsDown || !*omitsDownHosts {
			c.startHost(host.Name, host.Zone, createFiles(c.T, host.Files), "/data")
		}
	}
	for disk := range state.Disks {
		var latest diskrecord.Record
		for _, host := range c.hosts {
			if record, _, _ := diskrecord.Type.GetLocal(host.groups, disk); record.IsLaterThan(latest) {
				latest = record
			}
		}
		c.Logf("%s has a disk with incomplete=%d tail=%d backed=%d former=%d recovered=%t", c.Name(), len(latest.Replicas)-len(latest.ListCompleteHosts()),
			len(latest.ListTailHolders()), len(latest.ListCompleteHosts())-len(latest.ListFullHosts()), len(latest.FormerHosts), latest.WasRecovered())
	}
}

// checkRecordedDisk reads every block. It then requires that the disk returns to full strength with the same values.
func (c *diskCluster) checkRecordedDisk(disk ids.VMID, blocks []recordedBlock) error {
	first, err := c.readWholeDisk(disk, len(blocks))
	if err != nil {
		return err
	}
	for index, block := range blocks {
		if data := first[index*driver.BlockSize:][:driver.BlockSize]; !block.allowsData(index, data) {
			return fmt.Errorf("block %d has the wrong value %x, expected %+v", index, data[:24], block)
		}
	}
	err = c.retryWithRecord(disk, func(_ context.Context, record diskrecord.Record) error {
		if count := len(record.ListCompleteHosts()); count < min(diskrecord.TargetReplicaCount, len(c.hosts)) {
			return fmt.Errorf("%d replicas are complete", count)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.Reverse(c.hosts)
	second, err := c.readWholeDisk(disk, len(blocks))
	if err == nil && !bytes.Equal(first, second) {
		return fmt.Errorf("a second attachment reads a wrong value")
	}
	return err
}

func (c *diskCluster) readWholeDisk(disk ids.VMID, blockCount int) ([]byte, error) {
	data := make([]byte, blockCount*driver.BlockSize)
	return data, c.retryWithRecord(disk, func(ctx context.Context, record diskrecord.Record) error {
		device := c.hosts[0].service.Attach(disk, record.SizeBytes, record.Epoch+1)
		defer device.Close()
		if err := device.ReadAt(ctx, data, 0); err != nil {
			return err
		}
		return device.WriteAt(ctx, data[:driver.BlockSize], 0)
	})
}

// retryWithRecord calls attempt until it succeeds, for at most three simulated minutes.
func (c *diskCluster) retryWithRecord(disk ids.VMID, attempt func(context.Context, diskrecord.Record) error) error {
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(time.Second) {
		ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
		record, err := diskrecord.Type.Read(ctx, c.hosts[0].groups, disk)
		if err != nil {
			err = fmt.Errorf("read the record: %w", err)
		} else if err = attempt(ctx, record); err != nil {
			err = fmt.Errorf("%w; the record is %+v", err, record)
		}
		if cancel(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}
