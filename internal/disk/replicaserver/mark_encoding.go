package replicaserver

import (
	"encoding/binary"
	"errors"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// Every acknowledged write encodes the marks of all replicas of its host, so they are plain unsigned varints:
//
//	sequence | count | count times: disk, branch, progress, acknowledged | count | count times: disk, branch, committed, count, pending
//
// A stamp is its epoch and its sequence.

var errInvalidMarks = errors.New("the marks are truncated or followed by other bytes")

func appendNumbers(data []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func appendStamps(data []byte, stamps ...diskrecord.Stamp) []byte {
	for _, stamp := range stamps {
		data = appendNumbers(data, uint64(stamp.Epoch), stamp.Sequence)
	}
	return data
}

func appendMarks(data []byte, marks storedMarks) []byte {
	data = appendNumbers(data, marks.Sequence, uint64(len(marks.Applied)))
	for disk, mark := range marks.Applied {
		data = appendStamps(appendNumbers(data, uint64(disk), marks.AppliedBranches[disk]), mark.Progress, mark.Acknowledged)
	}
	data = appendNumbers(data, uint64(len(marks.Entries)))
	for disk, mark := range marks.Entries {
		data = appendStamps(appendNumbers(data, uint64(disk), mark.BranchID), mark.Committed)
		data = appendStamps(appendNumbers(data, uint64(len(mark.Pending))), mark.Pending...)
	}
	return data
}

// markReader returns zeros once isTruncated is set.
type markReader struct {
	data        []byte
	isTruncated bool
}

func (r *markReader) readNumber() uint64 {
	number, length := binary.Uvarint(r.data)
	if length <= 0 {
		r.data, r.isTruncated = nil, true
		return 0
	}
	r.data = r.data[length:]
	return number
}

// readCount bounds the result by the remaining bytes. A larger count then ends in a truncation.
func (r *markReader) readCount() uint64 {
	count := r.readNumber()
	return min(count, uint64(len(r.data))+1)
}

func (r *markReader) readStamp() diskrecord.Stamp {
	return diskrecord.Stamp{Epoch: ids.Epoch(r.readNumber()), Sequence: r.readNumber()}
}

func parseMarks(data []byte) (storedMarks, error) {
	r := &markReader{data: data}
	marks := storedMarks{Sequence: r.readNumber(), Applied: markTable{}, Entries: map[ids.VMID]diskprotocol.EntryMark{}, AppliedBranches: map[ids.VMID]uint64{}}
	for range r.readCount() {
		disk := ids.VMID(r.readNumber())
		if branchID := r.readNumber(); branchID != 0 {
			marks.AppliedBranches[disk] = branchID
		}
		marks.Applied[disk] = replicastore.Witness{Progress: r.readStamp(), Acknowledged: r.readStamp()}
	}
	for range r.readCount() {
		disk := ids.VMID(r.readNumber())
		mark := diskprotocol.EntryMark{BranchID: r.readNumber(), Committed: r.readStamp()}
		for range r.readCount() {
			mark.Pending = append(mark.Pending, r.readStamp())
		}
		marks.Entries[disk] = mark
	}
	if r.isTruncated || len(r.data) > 0 {
		return storedMarks{}, errInvalidMarks
	}
	return marks, nil
}
