package diskservice_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/replicastore"
)

// change is one write or discard. Value 0 stands for zeros, and every write has a value of its own.
type change struct {
	value uint64
	epoch ids.Epoch
}

// scenarioDisk has the values that a disk may return.
type scenarioDisk struct {
	id ids.VMID
	// blocks has the last acknowledged or read change of each block, followed by the later ones that may still take effect.
	blocks      [][]change
	savedBlocks map[string][][]change
	lastValue   uint64
	lastEpoch   ids.Epoch
	// device is the last attachment, and previous the one before.
	device, previous attachment
	// isRandom makes the data incompressible.
	isRandom bool
}

type attachment struct {
	*diskclient.Device
	epoch ids.Epoch
}

func (d *scenarioDisk) getSizeBytes() int64 { return int64(len(d.blocks)) * blockSize }

func (d *scenarioDisk) encodeBlock(index int64, value uint64) []byte {
	if value == 0 {
		return make([]byte, blockSize)
	}
	data := bytes.Repeat(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, value), uint64(index)), blockSize/16)
	if d.isRandom {
		_, _ = rand.NewChaCha8([32]byte(data)).Read(data[16:]) // It never fails.
	}
	return data
}

// findChange returns the position of data among the possible values of a block, or -1.
func (d *scenarioDisk) findChange(index int64, data []byte) int {
	return slices.IndexFunc(d.blocks[index], func(c change) bool {
		return len(data) == 0 && c.value == 0 || bytes.Equal(data, d.encodeBlock(index, c.value))
	})
}

// parseBlocks accepts "INDEX", "FIRST-LAST" and "all".
func (r *scenarioRun) parseBlocks(text string) (first, end int64) {
	if text == "all" {
		return 0, int64(len(r.disk.blocks))
	}
	bounds := strings.Split(text, "-")
	return r.parseNumber(bounds[0]), r.parseNumber(bounds[len(bounds)-1]) + 1
}

func (r *scenarioRun) changeBlocks(device attachment, blocks string, isDiscard bool, timeout time.Duration) (err error) {
	d, added := r.disk, change{epoch: device.epoch}
	first, end := r.parseBlocks(blocks)
	if isDiscard {
		err = device.DiscardRange(r.newContext(timeout), first*blockSize, (end-first)*blockSize)
	} else {
		d.lastValue++
		added.value = d.lastValue
		data := make([]byte, 0, (end-first)*blockSize)
		for index := first; index < end; index++ {
			data = append(data, d.encodeBlock(index, added.value)...)
		}
		err = device.WriteAt(r.newContext(timeout), data, first*blockSize)
	}
	for index := first; index < end; index++ {
		if err == nil {
			d.blocks[index] = nil
		}
		d.blocks[index] = append(d.blocks[index], added)
	}
	return err
}

// readBlocks fails the test for a wrong value. A successful read also decides the unacknowledged changes of earlier attachments.
func (r *scenarioRun) readBlocks(device attachment, first, end int64, timeout time.Duration) error {
	data := make([]byte, (end-first)*blockSize)
	err := device.ReadAt(r.newContext(timeout), data, first*blockSize)
	if err == nil {
		r.checkValues(device, first, data)
	}
	return err
}

// checkValues takes the result of a read from block first on.
func (r *scenarioRun) checkValues(device attachment, first int64, data []byte) {
	d := r.disk
	for index := first; index < first+int64(len(data)/blockSize); index++ {
		block := data[(index-first)*blockSize:][:blockSize]
		position := d.findChange(index, block)
		if position < 0 {
			r.failf("block %d has the WRONG VALUE %d, expected one of %+v", index, binary.LittleEndian.Uint64(block), d.blocks[index])
		}
		later := slices.DeleteFunc(slices.Clone(d.blocks[index][position+1:]), func(c change) bool { return c.epoch < device.epoch })
		d.blocks[index] = append([]change{d.blocks[index][position]}, later...)
	}
}

func (r *scenarioRun) readRecord() diskrecord.Record {
	record, err := diskrecord.Type.Read(r.newContext(time.Minute), r.getObserver().config.Groups, r.disk.id)
	r.requireSuccess(err)
	return record
}

func (r *scenarioRun) beginAttachment(host *scenarioHost) {
	r.disk.lastEpoch++
	epoch := r.disk.lastEpoch
	r.disk.previous, r.disk.device = r.disk.device, attachment{host.service.Attach(r.disk.id, r.disk.getSizeBytes(), epoch), epoch}
}

// checkStoredBlocks returns nil if the synced files of host have a possible value of each block from first up to end.
func (r *scenarioRun) checkStoredBlocks(host *scenarioHost, first, end int64) error {
	engine, err := replicastore.Open(replicastore.Config{FS: host.diskFS.CrashClone(vfs.CrashCloneCfg{}), Directory: diskDirectory})
	if err != nil {
		return err
	}
	defer engine.Close()
	stored, err := engine.GetCopy(r.disk.id)
	if err != nil {
		return err
	}
	stored.Grow(r.disk.getSizeBytes())
	status, err := stored.GetStatus()
	if err != nil {
		return err
	}
	// An acknowledged write may still be a pending entry.
	for _, entry := range append([]coverage.Interval{{}}, status.Pending...) {
		if err = r.disk.checkCopy(stored, entry.Through, first, end); err == nil {
			return nil
		}
	}
	return fmt.Errorf("host %s: %w", host.name, err)
}

func (d *scenarioDisk) checkCopy(stored *replicastore.Copy, commitPoint diskrecord.Stamp, first, end int64) error {
	for ; first < end; first += replicastore.ExtentBlockCount {
		blocks, err := stored.ReadBlocks(commitPoint, first, min(end-first, replicastore.ExtentBlockCount))
		if err != nil {
			return err
		}
		for _, block := range blocks {
			if !block.IsIntact() || d.findChange(block.Index, block.Data) < 0 {
				return fmt.Errorf("block %d lacks its value; it has stamp %s with Corrupt=%t", block.Index, block.Stamp, block.Corrupt)
			}
		}
	}
	return nil
}

// checkCopyCount returns nil if expectedCount running hosts each store the whole disk.
func (r *scenarioRun) checkCopyCount(expectedCount int64) error {
	var errs []error
	for _, host := range r.hosts {
		if host.stop == nil || !slices.Contains(host.service.GetUsage().Replicas, r.disk.id) {
			continue
		}
		if err := r.checkStoredBlocks(host, 0, int64(len(r.disk.blocks))); err != nil {
			errs = append(errs, err)
		} else if expectedCount--; expectedCount == 0 {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("%d whole copies are missing", expectedCount), errors.Join(errs...))
}

// readReplicaFile returns the file of the disk's replica on host whose name has prefix.
func (r *scenarioRun) readReplicaFile(files vfs.FS, prefix string) (path string, content []byte) {
	names, err := files.List(diskDirectory)
	r.requireSuccess(err)
	for _, name := range names {
		if strings.HasPrefix(name, prefix) {
			path = diskDirectory + "/" + name
		}
	}
	content, err = durable.ReadFile(files, path)
	r.requireSuccess(err)
	return path, content
}

// overwriteFile changes a file in place, so that a running host sees the change.
func (r *scenarioRun) overwriteFile(host *scenarioHost, path string, data []byte, offset int64) {
	file, err := host.diskFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	r.requireSuccess(err)
	_, err = file.WriteAt(data, offset)
	r.requireSuccess(errors.Join(err, file.Sync(), file.Close()))
}

// findStoredBlock waits until the data file of host has the acknowledged value of a block, and returns its position.
func (r *scenarioRun) findStoredBlock(host *scenarioHost, index int64) (path string, offset int64) {
	r.waitUntilSuccess(func() error {
		var content []byte
		path, content = r.readReplicaFile(host.diskFS, "replica-")
		if offset = int64(bytes.Index(content, r.disk.encodeBlock(index, r.disk.blocks[index][0].value))); offset < 0 {
			return fmt.Errorf("%s on host %s lacks block %d", path, host.name, index)
		}
		return nil
	})
	return path, offset
}

// zeroPart destroys one part of the replica on host.
func (r *scenarioRun) zeroPart(host *scenarioHost, part string) {
	indexPath, index := r.readReplicaFile(host.diskFS, "index-")
	switch part {
	case "key":
		r.overwriteFile(host, indexPath, make([]byte, blockSize), 0)
	case "table":
		r.overwriteFile(host, indexPath, make([]byte, 2*blockSize), blockSize)
	case "slots":
		dataPath, data := r.readReplicaFile(host.diskFS, "replica-")
		r.overwriteFile(host, dataPath, make([]byte, len(data)), 0)
		r.overwriteFile(host, indexPath, make([]byte, len(index)), 4*blockSize)
	default:
		r.failf("a replica has no part %q", part)
	}
}

// damageFile replaces the file with prefix of a host that is down.
func (r *scenarioRun) damageFile(host *scenarioHost, prefix, damage string) {
	path, content := r.readReplicaFile(host.diskFS, prefix)
	switch damage {
	case "zeroed-start":
		clear(content[:min(3*blockSize, len(content))])
	case "zeroed":
		clear(content)
	case "saved":
		_, content = r.readReplicaFile(host.savedDiskFS, prefix)
	case "truncated":
		content = content[:blockSize]
	case "foreign":
		_, content = r.readReplicaFile(r.getObserver().diskFS, prefix)
	case "renamed":
		r.requireSuccess(durable.RenameFile(host.diskFS, path, path+".damaged"))
		return
	case "shifted":
		content = append(make([]byte, blockSize), content...)
	default:
		r.failf("there is no damage %q", damage)
	}
	r.requireSuccess(durable.ReplaceFile(host.diskFS, path, content))
}

// zeroLastWriteHeader destroys the header of the last journal frame on host that is long enough for a block. Every frame of a
// segment begins with the same eight bytes.
func (r *scenarioRun) zeroLastWriteHeader(host *scenarioHost) {
	path, content := r.readReplicaFile(host.diskFS, "journal-0")
	if laterPath, later := r.readReplicaFile(host.diskFS, "journal-1"); len(later) > 0 && binary.LittleEndian.Uint64(later) == binary.LittleEndian.Uint64(content)+1 {
		path, content = laterPath, later
	}
	end := bytes.LastIndex(content, content[:8])
	for start := end; end-start < blockSize; {
		if end, start = start, bytes.LastIndex(content[:start], content[:8]); start < 0 {
			r.failf("%s has no frame with a block", path)
		} else if end-start >= blockSize {
			r.overwriteFile(host, path, make([]byte, 32), int64(start))
		}
	}
}
