package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/blockstore"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

const (
	formatVersion      = 1
	documentPrefix     = "vms/"
	documentNameFormat = documentPrefix + "%016x-%016x"
	minVersionPrefix   = "min-versions/"
	imageIndexName     = image.Prefix + "index"
)

// Document is what a new cluster needs to know of a VM beside its checkpoints. It lags by a few seconds.
type Document struct {
	Version    int              `cbor:"1,keyasint"`
	ID         ids.VMID         `cbor:"2,keyasint"`
	Spec       vmrecord.Spec    `cbor:"3,keyasint"`
	Address    netip.Addr       `cbor:"4,keyasint"`
	CreateTime time.Time        `cbor:"5,keyasint"`
	ImageID    vmrecord.ImageID `cbor:"6,keyasint,omitempty"`
	IsRunning  bool             `cbor:"7,keyasint,omitempty"`
	// IsImporting reports that checkpoints which are not self-describing may hold only a part of an image.
	IsImporting bool `cbor:"8,keyasint,omitempty"`
	// IsEmpty reports a disk that has neither data nor a checkpoint.
	IsEmpty bool `cbor:"9,keyasint,omitempty"`
	// ImportID is the latest import. Unless IsImporting, a checkpoint has all of it.
	ImportID vmrecord.ImportID `cbor:"10,keyasint,omitempty"`
	// MinVersion is a lower bound on the version of a current checkpoint. It keeps a snapshot from passing for a
	// latest checkpoint whose manifest is lost, and a disk for one that an import has since begun to overwrite.
	MinVersion uint64 `cbor:"11,keyasint,omitempty"`
	// SourceVM is the VM from whose checkpoint the latest import has restored this one, or zero.
	SourceVM ids.VMID `cbor:"12,keyasint,omitempty"`

	// modifiedTime is set only by listDocuments.
	modifiedTime time.Time
}

type imageIndex struct {
	Version int           `cbor:"1,keyasint"`
	Images  []image.Image `cbor:"2,keyasint,omitempty"`
}

func (d Document) getName() string {
	return fmt.Sprintf(documentNameFormat, uint64(d.ID), uint64(d.ImageID))
}

func getDocumentPrefix(vm ids.VMID) string { return checkpoint.GetMarkerName(documentPrefix, vm) }

// listDocuments returns documents that have only their two IDs.
func listDocuments(ctx context.Context, store *objectstore.Store, prefix string) (documents []Document, err error) {
	objects, err := store.List(ctx, prefix)
	for _, object := range objects {
		document := Document{modifiedTime: object.ModifiedTime}
		if _, err := fmt.Sscanf(object.Name, documentNameFormat, &document.ID, &document.ImageID); err == nil {
			documents = append(documents, document)
		}
	}
	return documents, err
}

func loadObject[Value any](ctx context.Context, store *objectstore.Store, name string) (value Value, err error) {
	data, err := store.Get(ctx, name, metadataPriority)
	if err != nil {
		return value, err
	}
	return wire.Decode[Value](data)
}

func (s *Service) buildDocument(ctx context.Context, record vmrecord.Record) Document {
	return s.buildImportDocument(ctx, record, record.HasUnfinishedImport())
}

// buildImportDocument takes isImporting also for a finished import that no checkpoint is known to have.
func (s *Service) buildImportDocument(ctx context.Context, record vmrecord.Record, isImporting bool) Document {
	disk, _, hasDisk := diskrecord.Type.GetLocal(s.Provisioner.Groups, record.ID)
	document := Document{
		Version: formatVersion, ID: record.ID, Spec: record.GetDesiredSpec(), Address: record.Address, CreateTime: record.CreateTime, ImageID: record.ImageID,
		IsRunning: record.Intent == vmrecord.IntentRunning || record.IsRestarting, IsImporting: isImporting, ImportID: record.ImportID,
	}
	if disk.Checkpoints.Latest.Version == 0 && record.ImageID == 0 && record.ImportState == vmrecord.ImportNone {
		document.IsEmpty = record.BootID == 0 || hasDisk && s.Provisioner.Disks.IsBlank(ctx, record.ID, disk)
	}
	document.MinVersion, document.SourceVM = computeMinVersion(record, isImporting, disk.Checkpoints), vmrecord.ParseSourceVM(record.ID, record.ImportSource)
	return document
}

// computeMinVersion changes with the pins, and not with every checkpoint.
func computeMinVersion(record vmrecord.Record, isImporting bool, checkpoints diskrecord.Checkpoints) uint64 {
	if latest := checkpoints.Latest; isImporting && !latest.IsImporting && latest.Stamp.Epoch < record.Epoch {
		return latest.Version + 1
	}
	minVersion := max(checkpoints.FirstVersion, 1)
	for _, pin := range checkpoints.Pins {
		minVersion = max(minVersion, pin.Checkpoint.Version+1)
	}
	return min(minVersion, checkpoints.Latest.Version)
}

func (s *Service) publishChangedDocument(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	document := s.buildDocument(ctx, record)
	err := state.document.publishIfDue(wire.Encode(document), func() error {
		err := s.publishDocument(ctx, document)
		if _, info, _ := vmrecord.Type.GetLocal(s.Provisioner.Groups, record.ID); info.Generation > 0 {
			err = errors.Join(err, s.removeOutdatedMarker(ctx, record.ID, checkpoint.GetDeletionName(record.ID)))
		}
		if err != nil {
			return fmt.Errorf("store the spec of VM %s: %w", record.Spec.Name, err)
		}
		return nil
	})
	return err
}

func getMinVersionName(vm ids.VMID) string { return checkpoint.GetMarkerName(minVersionPrefix, vm) }

// validateReplacement returns an error if the record of vm may be older than the object with the content stored.
func (s *Service) validateReplacement(ctx context.Context, vm ids.VMID, stored []byte) error {
	// A recovery may continue from an outdated record. Unless it also yields a disk, only a restore brings the VM back.
	if _, info, _ := vmrecord.Type.GetLocal(s.Provisioner.Groups, vm); info.Generation > 0 && stored != nil {
		if err := s.Provisioner.Disks.ValidateRecoveryFinished(ctx, vm); err != nil {
			return fmt.Errorf("the stored one is kept for evac cluster restore: %w", err)
		}
	}
	// Otherwise a disk whose group does not answer is no reason to hold back the spec.
	if err := s.Provisioner.Disks.ValidateHistory(ctx, vm); errors.Is(err, blockstore.ErrOutdatedRecord) {
		return err
	}
	return nil
}

// publishDocument does nothing if the store has expected. Otherwise it stores the document of the committed record.
func (s *Service) publishDocument(ctx context.Context, expected Document) error {
	store, name := s.Objects.GetStore(), expected.getName()
	data, mayBeIntact, err := readBack(ctx, store, name)
	if err != nil || bytes.Equal(data, wire.Encode(expected)) {
		return err
	}
	record, err := vmrecord.Type.Read(ctx, s.Provisioner.Groups, expected.ID)
	if err != nil || record.Intent == vmrecord.IntentDeleted {
		return err
	}
	if err := s.validateReplacement(ctx, record.ID, data); err != nil {
		return err
	}
	document := s.buildDocument(ctx, record)
	putDocument := func() (err error) {
		if content := wire.Encode(document); !bytes.Equal(content, data) {
			data, err = content, store.PutVerified(ctx, name, content, metadataPriority)
		}
		return err
	}
	// The end of an import is published once the latest checkpoint has all of it.
	if stored, _ := wire.Decode[Document](data); document.ImportID != 0 && !document.IsImporting && (stored.IsImporting || stored.ImportID != document.ImportID) {
		if !mayBeIntact { // Otherwise the stored document may already report that end.
			document = s.buildImportDocument(ctx, record, true)
			err = putDocument()
		}
		if err != nil {
			return err
		} else if _, err := s.Provisioner.Disks.UploadCheckpoint(ctx, document.ID); err != nil {
			return err
		}
		document = s.buildDocument(ctx, record)
	}
	return putDocument()
}
