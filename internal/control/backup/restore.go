package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/diskclient"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// One read covers up to copyExtentCount consecutive extents, and costs a request per layer.
	copyExtentCount = 16
	copyConcurrency = 8
)

var (
	copyMethod = transport.Method[copyRequest, struct{}]{Name: "backup.copy", Class: linksched.ClassControl}
	// verifyMethod takes the name of a manifest, and reads every object of its checkpoint.
	verifyMethod = transport.Method[string, struct{}]{Name: "backup.verify", Class: linksched.ClassControl}
)

// Source is the store of another cluster. The zero value is that of this cluster.
type Source struct {
	URL     string              `cbor:"1,keyasint,omitempty"`
	Secrets objectstore.Secrets `cbor:"2,keyasint,omitzero"`
}

// copyRequest overwrites a disk under Epoch. Without a Manifest, it only empties the disk.
type copyRequest struct {
	VM        ids.VMID  `cbor:"1,keyasint"`
	SizeBytes int64     `cbor:"2,keyasint"`
	Epoch     ids.Epoch `cbor:"3,keyasint"`
	Source    Source    `cbor:"4,keyasint,omitzero"`
	Manifest  string    `cbor:"5,keyasint,omitempty"`
}

func (s *Service) openStore(ctx context.Context, source Source) (*objectstore.Store, error) {
	if source == (Source{}) {
		return s.Objects.RequireStore(ctx)
	}
	return s.Objects.OpenStore(source.URL, source.Secrets)
}

func (s *Service) openCheckpoint(ctx context.Context, source Source, manifestName string) (*checkpoint.Reader, error) {
	store, err := s.openStore(ctx, source)
	if err != nil {
		return nil, err
	}
	return checkpoint.Open(ctx, store, manifestName, copyPriority)
}

// NotStoppedError refuses a restore that a stop of the VM would permit.
type NotStoppedError struct{ error }

func (e NotStoppedError) Unwrap() error { return e.error }

// RestoreSnapshot overwrites the disk of a stopped VM whose record precondition accepts. It leaves the disk alone
// unless every object of the snapshot can be read and the disk is saved, and puts it back if one is lost during the copy.
func (s *Service) RestoreSnapshot(ctx context.Context, entry catalog.Entry, snapshot Snapshot, precondition provision.Precondition) (record vmrecord.Record, err error) {
	if err := s.Provisioner.Disks.ValidateNotLost(ctx, entry.Record.ID); err != nil {
		return entry.Record, fmt.Errorf("VM %s is unchanged, and evac image import --snapshot can copy its snapshot: %w", entry.Record.Spec.Name, err)
	}
	reader, err := s.openCheckpoint(ctx, Source{}, snapshot.Manifest)
	if err == nil && snapshot.IsInherited && reader.Manifest.SizeBytes > entry.Record.Spec.DiskBytes {
		return entry.Record, fmt.Errorf("snapshot %s has %d bytes, and the disk of VM %s has %d; grow it with evac vm update --disk: %w",
			snapshot.Name, reader.Manifest.SizeBytes, entry.Record.Spec.Name, entry.Record.Spec.DiskBytes, vmrecord.ErrConflict)
	} else if err == nil {
		_, err = liveness.CallUntilFailure(ctx, s.Liveness, verifyMethod, s.chooseCopyHost(entry), snapshot.Manifest)
	}
	if err != nil {
		return entry.Record, fmt.Errorf("snapshot %s cannot be read, so the disk is unchanged: %w", snapshot.Name, err)
	}
	var former formerDisk
	defer func() { former.releaseHold() }()
	record, err = s.importCheckpoint(ctx, entry, entry.Record.ImportID.NewSuccessor(), Source{}, snapshot.Manifest, func(current vmrecord.Record) (err error) {
		if err := cmp.Or(precondition(current), current.ValidateNotBlocked(), current.ValidateNoRollout()); err != nil {
			return err
		} else if err := current.ValidateStopped(); err != nil {
			return NotStoppedError{err}
		}
		former.releaseHold()
		if former, err = s.saveFormerDisk(ctx, current); err != nil {
			return fmt.Errorf("the disk of VM %s cannot be saved before the restore, so it is unchanged: %w", current.Spec.Name, err)
		}
		return s.reserveSnapshot(ctx, current, snapshot)
	})
	if !objectstore.IsObjectLost(err) || former.Manifest == "" {
		return record, err
	}
	record, undoErr := s.importDisk(ctx, entry.Record.ID, record.ImportID.NewSuccessor(), former.Manifest, requireImport(record), func(request copyRequest) error {
		if snapshot.IsInherited { // It is no earlier state of this disk.
			_, err := s.handleCopy(ctx, 0, request)
			return err
		}
		return s.undoCopy(ctx, request, reader.Manifest)
	})
	if undoErr != nil {
		return record, fmt.Errorf("%w; its former content could not be put back: %w", err, undoErr)
	}
	return record, fmt.Errorf("snapshot %s cannot be read, so the disk has its former content: %w", snapshot.Name, errors.Unwrap(err))
}

// formerDisk is the content that a restore discards. The zero value has no content.
type formerDisk struct {
	Snapshot
	release func()
}

// releaseHold is safe during an import, because the disk's record keeps a whole checkpoint until that has finished.
func (f formerDisk) releaseHold() {
	if f.release != nil {
		f.release()
	}
}

// saveFormerDisk uploads the disk that a restore is about to discard, and keeps it until releaseHold. It returns
// the zero value for a disk that is known not to be whole, which may be the reason for the restore.
func (s *Service) saveFormerDisk(ctx context.Context, record vmrecord.Record) (former formerDisk, err error) {
	if record.HasUnfinishedImport() {
		return formerDisk{}, nil
	}
	former, err = s.holdCurrentDisk(ctx, record.ID)
	switch {
	case err == nil:
		return former, nil
	case errors.Is(err, diskrecord.ErrCorruptCheckpoint), errors.Is(err, replicastore.ErrIncomplete), s.Provisioner.Disks.HasLostObjects(ctx, record.ID):
		return formerDisk{}, nil
	}
	return formerDisk{}, err
}

// holdCurrentDisk uploads the disk of vm, again if a compaction replaces the checkpoint before its hold is committed.
func (s *Service) holdCurrentDisk(ctx context.Context, vm ids.VMID) (former formerDisk, err error) {
	former.Disk = vm
	for err = ErrNotFound; errors.Is(err, ErrNotFound); {
		if former.Checkpoint, err = s.Provisioner.Disks.UploadCheckpoint(ctx, vm); err != nil {
			return former, err
		} else if former.HasCorruptBlocks {
			return former, diskrecord.ErrCorruptCheckpoint
		}
		former.release, err = s.holdSnapshot(ctx, former.Snapshot)
	}
	return former, err
}

// requireImport accepts a record whose latest import is that of expected.
func requireImport(expected vmrecord.Record) provision.Precondition {
	return func(current vmrecord.Record) error {
		if current.ImportID != expected.ImportID {
			return fmt.Errorf("another import has taken the disk of VM %s: %w", current.Spec.Name, vmrecord.ErrConflict)
		}
		return nil
	}
}

func (s *Service) handleVerify(ctx context.Context, _ ids.HostID, manifestName string) (struct{}, error) {
	reader, err := s.openCheckpoint(ctx, Source{}, manifestName)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, verifyCheckpoint(ctx, reader)
}

func verifyCheckpoint(ctx context.Context, reader *checkpoint.Reader) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(copyConcurrency)
	for _, name := range reader.Manifest.ListObjectNames() {
		reads.Go(func() error {
			if err := reader.VerifyObject(ctx, name); err != nil {
				return &checkpoint.ObjectError{Name: name, Err: err}
			}
			return nil
		})
	}
	return reads.Wait()
}

// chooseCopyHost prefers a staying host with a replica, so that concurrent restores use the links of the whole fleet.
func (s *Service) chooseCopyHost(entry catalog.Entry) ids.HostID {
	members := s.Provisioner.Catalog.Members
	for _, hosts := range [][]ids.HostID{entry.ListCompleteHosts(), {s.Transport.GetHost()}, membership.ListAgents(members)} {
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool {
			return !hoststate.View{Members: members, Liveness: s.Liveness}.GetState(host).IsStayingAgent()
		})
		if len(hosts) > 0 {
			return hosts[rand.N(len(hosts))]
		}
	}
	return s.Transport.GetHost()
}

// importCheckpoint takes the name of a manifest, or that of a disk's prefix to empty the disk.
func (s *Service) importCheckpoint(ctx context.Context, entry catalog.Entry, importID vmrecord.ImportID, source Source, name string, precondition provision.Precondition) (vmrecord.Record, error) {
	return s.importDisk(ctx, entry.Record.ID, importID, name, precondition, func(request copyRequest) error {
		request.Source = source
		_, err := liveness.CallUntilFailure(ctx, s.Liveness, copyMethod, s.chooseCopyHost(entry), request)
		return err
	})
}

// importDisk calls overwriteDisk between the beginning and the end of an import of name.
func (s *Service) importDisk(ctx context.Context, vm ids.VMID, importID vmrecord.ImportID, name string, precondition provision.Precondition, overwriteDisk func(copyRequest) error) (vmrecord.Record, error) {
	request := copyRequest{VM: vm}
	if checkpoint.IsManifestName(name) {
		request.Manifest = name
	}
	record, err := s.Provisioner.BeginImport(ctx, vm, importID, name, precondition)
	if err != nil {
		return record, err
	}
	request.SizeBytes, request.Epoch = record.Spec.DiskBytes, record.Epoch
	if err := overwriteDisk(request); err != nil {
		return record, fmt.Errorf("the disk of VM %s is incomplete until a repetition succeeds: %w", record.Spec.Name, err)
	}
	return vmrecord.Type.Propose(ctx, s.Provisioner.Groups, record.ID, vmrecord.FinishImport(record.ImportID))
}

// handleCopy returns the error of a read only if every block has either its former value or that of the checkpoint.
func (s *Service) handleCopy(ctx context.Context, _ ids.HostID, request copyRequest) (_ struct{}, err error) {
	defer func() {
		// Only the first class of an error reaches the caller, which needs this one for isUnreadable.
		if errors.Is(err, objectstore.ErrInterrupted) && request.Source != (Source{}) {
			err = &wire.Error{Code: wire.ConvertError(objectstore.ErrInterrupted).Code, Message: err.Error()}
		}
	}()
	var reader *checkpoint.Reader
	var ranges []diskclient.Range
	if request.Manifest != "" {
		if reader, err = s.openCheckpoint(ctx, request.Source, request.Manifest); err == nil {
			ranges, err = ListDataRanges(ctx, reader)
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	device := s.Provisioner.Disks.AttachForImport(request.VM, request.SizeBytes, request.Epoch)
	defer device.Close()
	if err := device.WaitUntilReady(ctx); err != nil {
		return struct{}{}, err
	}
	if err := copyRanges(ctx, reader, ranges, device, request.SizeBytes); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, device.FinishImport(ctx)
}

// undoCopy puts the checkpoint of request back after a failed handleCopy of snapshot, an earlier one of the same disk.
// It reads no object of snapshot: a block that only a shared object has is equal in both, so the disk still has it.
func (s *Service) undoCopy(ctx context.Context, request copyRequest, snapshot checkpoint.Manifest) error {
	former, err := s.openCheckpoint(ctx, Source{}, request.Manifest)
	if err != nil {
		return err
	}
	shared, changes := former.WithSize(request.SizeBytes).SplitObjects(snapshot)
	device := s.Provisioner.Disks.AttachForImport(request.VM, request.SizeBytes, request.Epoch)
	defer device.Close()
	if err := device.WaitUntilReady(ctx); err != nil {
		return err
	}
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(copyConcurrency)
	for first, extentCount := int64(0), (request.SizeBytes-1)/replicastore.ExtentBytes+1; first < extentCount && copyCtx.Err() == nil; first += copyExtentCount {
		if end := min(first+copyExtentCount, extentCount); snapshot.OverlapsExtents(first, end) || changes.Manifest.OverlapsExtents(first, end) {
			copies.Go(func() error { return copyChanges(copyCtx, changes, shared, first, end, device) })
		}
	}
	if err := cmp.Or(copies.Wait(), ctx.Err()); err != nil {
		return err
	}
	return device.FinishImport(ctx)
}

// copyChanges overwrites the extents from first up to end, except the blocks that changes lacks and shared may have.
func copyChanges(ctx context.Context, changes *checkpoint.Reader, shared checkpoint.Manifest, first, end int64, device *diskclient.Device) error {
	blocks, err := changes.ReadExtents(ctx, first, end)
	isShared := make([]bool, end-first)
	for extent := first; extent < end; extent++ {
		isShared[extent-first] = shared.OverlapsExtents(extent, extent+1)
	}
	isKept := func(block replicastore.Block) bool {
		return block.Stamp.IsZero() && isShared[block.Index/replicastore.ExtentBlockCount-first]
	}
	for err == nil && len(blocks) > 0 {
		var run []byte
		offset := blocks[0].Index * replicastore.BlockSize
		for ; len(blocks) > 0 && !isKept(blocks[0]); blocks = blocks[1:] {
			run = append(append(run, blocks[0].Data...), make([]byte, replicastore.BlockSize-len(blocks[0].Data))...)
		}
		if len(run) == 0 {
			blocks = blocks[1:]
		} else {
			err = overwriteRange(ctx, device, offset, offset, run)
		}
	}
	return err
}

// ListDataRanges returns, in ascending order, the ranges outside which every byte of the checkpoint is zero.
func ListDataRanges(ctx context.Context, reader *checkpoint.Reader) (ranges []diskclient.Range, err error) {
	extents, err := reader.ListExtents(ctx)
	for _, extent := range extents {
		offset := extent * replicastore.ExtentBytes
		length := min(replicastore.ExtentBytes, reader.Manifest.SizeBytes-offset)
		if last := len(ranges) - 1; last >= 0 && extent%copyExtentCount != 0 && ranges[last].Offset+ranges[last].Length == offset {
			ranges[last].Length += length
		} else {
			ranges = append(ranges, diskclient.Range{Offset: offset, Length: length})
		}
	}
	return ranges, err
}

// copyRanges writes zeros outside ranges. A failed read starts no further range, but interrupts no write.
func copyRanges(ctx context.Context, reader *checkpoint.Reader, ranges []diskclient.Range, device *diskclient.Device, sizeBytes int64) error {
	readCtx, cancelReads := context.WithCancelCause(ctx)
	defer cancelReads(nil)
	var copies errgroup.Group
	copies.SetLimit(copyConcurrency)
	var previousEnd int64
	for _, selected := range append(slices.Clip(ranges), diskclient.Range{Offset: sizeBytes}) {
		if readCtx.Err() != nil {
			break
		}
		holeOffset := previousEnd
		previousEnd = selected.Offset + selected.Length
		copies.Go(func() (err error) {
			data := make([]byte, selected.Length)
			if len(data) > 0 {
				if err := reader.ReadAt(readCtx, data, selected.Offset); err != nil {
					cancelReads(err)
					return nil
				}
			}
			if err = overwriteRange(ctx, device, holeOffset, selected.Offset, data); err != nil {
				cancelReads(err)
			}
			return err
		})
	}
	return cmp.Or(copies.Wait(), context.Cause(readCtx))
}

// overwriteRange writes zeros from holeOffset up to offset, and data from there on.
func overwriteRange(ctx context.Context, device *diskclient.Device, holeOffset, offset int64, data []byte) error {
	if length := offset + int64(len(data)) - holeOffset; length > 0 {
		if err := device.DiscardRange(ctx, holeOffset, length); err != nil {
			return err
		}
	}
	return writeNonZeroRuns(ctx, device, data, offset)
}

// writeNonZeroRuns keeps the disk as sparse as its source.
func writeNonZeroRuns(ctx context.Context, device *diskclient.Device, data []byte, offset int64) error {
	const blockBytes = replicastore.BlockSize
	var writes errgroup.Group
	writes.SetLimit(copyConcurrency)
	for start, end := 0, 0; start < len(data); start = max(end, start+blockBytes) {
		for end = start; end < len(data) && end-start < replicastore.ExtentBytes && [blockBytes]byte(data[end:]) != [blockBytes]byte{}; {
			end += blockBytes
		}
		if run := data[start:end]; len(run) > 0 {
			writes.Go(func() error { return device.WriteAt(ctx, run, offset+int64(start)) })
		}
	}
	return writes.Wait()
}

// CopyToImage adds an image that shares no object with reader.
func (s *Service) CopyToImage(ctx context.Context, name string, reader *checkpoint.Reader) (image.Image, error) {
	return s.Provisioner.Images.ImportImage(ctx, name, reader.Manifest.SizeBytes, func(store *objectstore.Store, prefix string) (string, error) {
		return checkpoint.Copy(ctx, reader, store, prefix)
	})
}
