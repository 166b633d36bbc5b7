package replicaserver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/disk/diskprotocol"
	"evac/internal/format/wire"
)

// Two files take turns to store all marks of a host, so that a save needs one sync and a torn one leaves the previous. Each is
//
//	format version (4) | XXH3 of the CBOR (8) | length of the CBOR (4) | CBOR of storedMarks | padding
//
// Earlier releases wrote only the first file, with legacyMarkFormatVersion, no length and a markTable.
const (
	markFormatVersion       = 3
	legacyMarkFormatVersion = 2
	legacyMarkHeaderSize    = 12
	markHeaderSize          = 16
	// markPageSize is the unit of the files' size, which so rarely changes.
	markPageSize = 4096
)

// markFileSuffixes is indexed by storedMarks.Sequence modulo its length.
var markFileSuffixes = [2]string{"", "-1"}

// storedMarks is the content of one file.
type storedMarks struct {
	Sequence uint64                              `cbor:"1,keyasint,omitempty"`
	Applied  markTable                           `cbor:"2,keyasint,omitempty"`
	Entries  map[ids.VMID]diskprotocol.EntryMark `cbor:"3,keyasint,omitempty"`
	// AppliedBranches has the branch of each element of Applied, unless it is zero.
	AppliedBranches map[ids.VMID]uint64 `cbor:"4,keyasint,omitempty"`
}

func encodeMarks(marks storedMarks) []byte {
	body := wire.Encode(marks)
	data := make([]byte, (markHeaderSize+len(body)+markPageSize-1)/markPageSize*markPageSize)
	binary.LittleEndian.PutUint32(data, markFormatVersion)
	binary.LittleEndian.PutUint64(data[4:], xxh3.Hash(body))
	binary.LittleEndian.PutUint32(data[legacyMarkHeaderSize:], uint32(len(body)))
	copy(data[markHeaderSize:], body)
	return data
}

func decodeMarks(data []byte) (storedMarks, error) {
	if len(data) < legacyMarkHeaderSize {
		return storedMarks{}, fmt.Errorf("the %d bytes are shorter than the header", len(data))
	}
	version, body := binary.LittleEndian.Uint32(data), data[legacyMarkHeaderSize:]
	if version == markFormatVersion && len(data) >= markHeaderSize {
		body = data[markHeaderSize:min(markHeaderSize+int(binary.LittleEndian.Uint32(body)), len(data))]
	}
	switch {
	case binary.LittleEndian.Uint64(data[4:]) != xxh3.Hash(body):
		return storedMarks{}, fmt.Errorf("the %d bytes do not match their checksum", len(data))
	case version == markFormatVersion:
		return wire.Decode[storedMarks](body)
	case version == legacyMarkFormatVersion:
		table, err := wire.Decode[markTable](body)
		return storedMarks{Applied: table}, err
	}
	return storedMarks{}, fmt.Errorf("%w: version is %d, expected %d", wire.ErrUnknownFormat, version, markFormatVersion)
}

// markFiles is not safe for concurrent use.
type markFiles struct {
	fs   vfs.FS
	path string
	// sequence is that of the latest intact file.
	sequence uint64
	// files is empty before the first save and after a failed one.
	files []vfs.File
}

// loadMarks returns the latest intact content, and the errors of the files that are damaged.
func (f *markFiles) loadMarks() (latest storedMarks, errs error) {
	for _, suffix := range markFileSuffixes {
		data, err := durable.ReadFile(f.fs, f.path+suffix)
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 {
			continue
		}
		var marks storedMarks
		if err == nil {
			marks, err = decodeMarks(data)
		}
		if err != nil {
			errs = errors.Join(errs, fmt.Errorf("%s: %w", f.path+suffix, err))
		} else if marks.Sequence >= f.sequence {
			latest, f.sequence = marks, marks.Sequence
		}
	}
	return latest, errs
}

// saveMarks ignores marks.Sequence. After an error the next call writes the same file again.
func (f *markFiles) saveMarks(marks storedMarks) error {
	marks.Sequence = f.sequence + 1
	if err := f.writeMarks(marks); err != nil {
		f.closeFiles()
		return err
	}
	f.sequence = marks.Sequence
	return nil
}

func (f *markFiles) writeMarks(marks storedMarks) error {
	if len(f.files) == 0 {
		if err := f.openFiles(); err != nil {
			return err
		}
	}
	file := f.files[marks.Sequence%uint64(len(f.files))]
	if _, err := file.WriteAt(encodeMarks(marks), 0); err != nil {
		return err
	}
	return file.SyncData()
}

// openFiles syncs both files, because an earlier process may have ended between a write and its sync.
func (f *markFiles) openFiles() error {
	for _, suffix := range markFileSuffixes {
		file, err := durable.OpenFile(f.fs, f.path+suffix)
		if err != nil {
			return err
		}
		f.files = append(f.files, file)
		if err := file.Sync(); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(f.fs, f.fs.PathDir(f.path))
}

func (f *markFiles) closeFiles() {
	for _, file := range f.files {
		_ = file.Close() // Every save that has succeeded is synced.
	}
	f.files = nil
}
