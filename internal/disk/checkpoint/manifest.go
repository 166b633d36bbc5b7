package checkpoint

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
)

const (
	formatVersion  = 1
	manifestSuffix = ".manifest"
	copySuffix     = ".copy"
	blocksSuffix   = ".blocks"
	// maxDecodedBytes bounds a manifest or a frame after its decompression.
	maxDecodedBytes = 256 << 20
	// maxGenerationLength exceeds the checkpoints between two forced recoveries of a disk, and is less than the gap of one.
	maxGenerationLength = 1 << 28

	blockSize   = replicastore.BlockSize
	extentBytes = replicastore.ExtentBytes
)

// Manifest describes a disk as of one batch. The zero Objects describe an empty disk.
type Manifest struct {
	SizeBytes int64            `cbor:"1,keyasint"`
	Stamp     diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// Objects is in the order of writing.
	Objects []Object `cbor:"3,keyasint,omitempty"`
	// NextSection is where the next compaction begins.
	NextSection int64 `cbor:"4,keyasint,omitempty"`
	// Time is that of the uploader's clock. The checkpoint has every write that was acknowledged before it.
	Time time.Time `cbor:"5,keyasint,omitzero"`
	// IsImporting reports that the disk may have had only a part of an import.
	IsImporting bool `cbor:"6,keyasint,omitempty"`
	// Lineage is that of the uploader's replica, whose chain has Stamp.
	Lineage replicastore.Lineage `cbor:"7,keyasint,omitzero"`
}

// IsSelfDescribing reports whether Time and IsImporting are valid. Manifests of cluster version 2 and of images lack them.
func (m Manifest) IsSelfDescribing() bool { return !m.Time.IsZero() }

// IsEquivalentTo reports whether the stored manifest parent, which m extends, serves as well as m.
func (m Manifest) IsEquivalentTo(parent Manifest) bool {
	return m.Stamp == parent.Stamp && m.SizeBytes == parent.SizeBytes && m.IsImporting == parent.IsImporting &&
		slices.Equal(m.ListObjectNames(), parent.ListObjectNames())
}

// HasCorruptBlocks reports blocks that every replica had lost.
func (m Manifest) HasCorruptBlocks() bool { return len(m.listCorruptExtents()) > 0 }

// Object describes an object with blocks.
type Object struct {
	Name        string `cbor:"1,keyasint"`
	SizeBytes   int64  `cbor:"2,keyasint"`
	IndexOffset int64  `cbor:"3,keyasint"`
	// DataBytes is the uncompressed size of its blocks, including those that later objects replace.
	DataBytes int64 `cbor:"4,keyasint,omitempty"`
	// Spans are the parts that no later object replaces entirely. They do not overlap.
	Spans []Span `cbor:"5,keyasint"`
	// IsInherited reports that the stamps belong to another disk, and stand for diskrecord.OriginStamp.
	IsInherited bool `cbor:"6,keyasint,omitempty"`
	// CorruptExtents have a block that every replica had lost. They count until their spans are replaced.
	CorruptExtents []int64 `cbor:"7,keyasint,omitempty"`
}

// Span selects the blocks of the extents from First up to End whose stamps are greater than After.
type Span struct {
	_          struct{} `cbor:",toarray"`
	First, End int64
	After      diskrecord.Stamp
	// DataBytes is an estimate once a part of the span has been replaced.
	DataBytes int64
}

func (s Span) countOverlap(first, end int64) int64 {
	return max(min(s.End, end)-max(s.First, first), 0)
}

// clipSpan takes a range that overlaps s.
func (s Span) clipSpan(first, end int64) Span {
	share := float64(s.countOverlap(first, end)) / float64(s.End-s.First)
	return Span{First: max(s.First, first), End: min(s.End, end), After: s.After, DataBytes: int64(share * float64(s.DataBytes))}
}

func (o Object) overlapsExtents(first, end int64) bool {
	return slices.ContainsFunc(o.Spans, func(span Span) bool { return span.countOverlap(first, end) > 0 })
}

// OverlapsExtents reports whether an object may have a block of the extents from first up to end.
func (m Manifest) OverlapsExtents(first, end int64) bool {
	return slices.ContainsFunc(m.Objects, func(object Object) bool { return object.overlapsExtents(first, end) })
}

// GetDiskPrefix returns the common beginning of the names of the objects that disk owns.
func GetDiskPrefix(disk ids.VMID) string { return fmt.Sprintf("%016x/", uint64(disk)) }

func generateName(prefix string, version uint64, suffix string) string {
	return fmt.Sprintf("%s%016x-%s%s", prefix, version, rand.Text()[:16], suffix)
}

// GetCopyName returns the name of the second object of a manifest, without which no other object can be read.
func GetCopyName(manifestName string) string {
	return strings.TrimSuffix(manifestName, manifestSuffix) + copySuffix + manifestSuffix
}

// GetVersion returns the version of the checkpoint for which an object of ListNames was written.
func GetVersion(name string) uint64 {
	version, _ := parseVersion(name)
	return version
}

// ParseContentTime returns the time in the name of a manifest, which stands for Manifest.Time at cluster version 2.
func ParseContentTime(manifestName string) (_ time.Time, hasTime bool) {
	parts := strings.Split(strings.TrimSuffix(path.Base(manifestName), manifestSuffix), "-")
	milliseconds, err := strconv.ParseInt(parts[len(parts)-1], 10, 64)
	return time.UnixMilli(milliseconds), err == nil && len(parts) == 3
}

// FollowsRecovery reports whether laterVersion is so far beyond version that a forced recovery lies between them.
func FollowsRecovery(laterVersion, version uint64) bool {
	return laterVersion > version+maxGenerationLength
}

// parseVersion returns false for a name that generateName has not returned.
func parseVersion(name string) (uint64, bool) {
	text, _, _ := strings.Cut(path.Base(name), "-")
	version, err := strconv.ParseUint(text, 16, 64)
	return version, err == nil && len(text) == 16 && (path.Ext(name) == manifestSuffix || path.Ext(name) == blocksSuffix)
}

func (m Manifest) getExtentCount() int64 { return (m.SizeBytes + extentBytes - 1) / extentBytes }

// ListObjectNames omits the name of the manifest itself.
func (m Manifest) ListObjectNames() (names []string) {
	for _, object := range m.Objects {
		names = append(names, object.Name)
	}
	return names
}

// listCorruptExtents returns them in ascending order.
func (m Manifest) listCorruptExtents() (extents []int64) {
	for _, object := range m.Objects {
		for _, extent := range object.CorruptExtents {
			if object.overlapsExtents(extent, extent+1) {
				extents = append(extents, extent)
			}
		}
	}
	slices.Sort(extents)
	return slices.Compact(extents)
}

// Describe returns the record's entry for m, which is stored under name. It has no time.
func (m Manifest) Describe(name string) diskrecord.Checkpoint {
	described := diskrecord.Checkpoint{Version: GetVersion(name), Stamp: m.Stamp, Manifest: name, HasCorruptBlocks: m.HasCorruptBlocks(), IsImporting: m.IsImporting}
	for _, object := range m.Objects {
		described.StoredBytes, described.IsCloned = described.StoredBytes+object.SizeBytes, described.IsCloned || object.IsInherited
	}
	return described
}

// Inherit returns the first manifest of a clone of sizeBytes, which shares the objects of m.
func (m Manifest) Inherit(sizeBytes int64) Manifest {
	inherited := Manifest{SizeBytes: sizeBytes, Stamp: diskrecord.OriginStamp}
	for _, object := range m.Objects {
		object.IsInherited, object.Spans = true, slices.Clone(object.Spans)
		for index := range object.Spans {
			object.Spans[index].After = diskrecord.Stamp{}
		}
		inherited.Objects = append(inherited.Objects, object)
	}
	return inherited
}

// Extend returns the manifest at stamp, after the blocks that plan selects have been written to objects.
func (m Manifest) Extend(plan Plan, objects []Object, stamp diskrecord.Stamp) Manifest {
	extended := Manifest{SizeBytes: m.SizeBytes, Stamp: stamp, NextSection: plan.nextSection}
	for _, object := range m.Objects {
		var kept []Span
		for _, span := range object.Spans {
			first := span.First
			for _, planned := range plan.Spans {
				if planned.countOverlap(first, span.End) > 0 && !span.After.IsBefore(planned.After) {
					if first < planned.First {
						kept = append(kept, span.clipSpan(first, planned.First))
					}
					first = planned.End
				}
			}
			if first < span.End {
				kept = append(kept, span.clipSpan(first, span.End))
			}
		}
		if object.Spans = kept; len(kept) > 0 {
			extended.Objects = append(extended.Objects, object)
		}
	}
	extended.Objects = append(extended.Objects, objects...)
	return extended
}

// LoadManifest returns objectstore.ErrDamaged for an object that is no valid manifest. It falls back on the copy.
func LoadManifest(ctx context.Context, store *objectstore.Store, name string, priority objectstore.Priority) (Manifest, error) {
	data, err := store.Get(ctx, name, priority)
	if objectstore.MayObjectBeLost(err) {
		// The manifest counts as lost only if both objects are.
		if copied, copyErr := store.Get(ctx, GetCopyName(name), priority); copyErr == nil || objectstore.IsObjectLost(err) {
			data, err = copied, copyErr
		}
	}
	if err != nil {
		return Manifest{}, err
	}
	manifest, err := decodeManifest(data)
	if err != nil {
		return Manifest{}, fmt.Errorf("manifest %s: %w", name, err)
	}
	return manifest, nil
}

func encodeManifest(manifest Manifest) []byte {
	return append([]byte{formatVersion}, snappy.Encode(nil, wire.Encode(manifest))...)
}

func decodeManifest(data []byte) (manifest Manifest, err error) {
	if len(data) == 0 || data[0] != formatVersion {
		return manifest, fmt.Errorf("%w: expected format version %d", wire.ErrUnknownFormat, formatVersion)
	}
	if data, err = decompressData(data[1:]); err == nil {
		manifest, err = wire.Decode[Manifest](data)
	}
	if err == nil {
		err = manifest.validateManifest()
	}
	if err != nil {
		return manifest, fmt.Errorf("%w: %w", objectstore.ErrDamaged, err)
	}
	return manifest, nil
}

func (m Manifest) validateManifest() error {
	for _, object := range m.Objects {
		if object.IndexOffset <= 0 || object.IndexOffset >= object.SizeBytes || slices.ContainsFunc(object.Spans, func(span Span) bool {
			return span.First < 0 || span.First >= span.End || span.End > m.getExtentCount()
		}) {
			return fmt.Errorf("object %s has an index outside its %d bytes, or a span outside the disk", object.Name, object.SizeBytes)
		}
	}
	return replicastore.ValidateSize(m.SizeBytes)
}

func decompressData(compressed []byte) ([]byte, error) {
	if length, err := snappy.DecodedLen(compressed); err != nil || length > maxDecodedBytes {
		return nil, fmt.Errorf("compressed data is invalid or expands to more than %d bytes", maxDecodedBytes)
	}
	return snappy.Decode(nil, compressed)
}
