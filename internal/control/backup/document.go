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
	"evac/internal/disk/image"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

const (
	formatVersion      = 1
	documentPrefix     = "vms/"
	documentNameFormat = documentPrefix + "%016x-%016x"
	imageIndexName     = image.Prefix + "index"
	importPinID        = "import"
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
	// IsImporting reports that the checkpoints may hold only a part of an image.
	IsImporting bool `cbor:"8,keyasint,omitempty"`
	// IsEmpty tells a disk that has never had a checkpoint from one whose objects are lost.
	IsEmpty bool `cbor:"9,keyasint,omitempty"`
	// ImportID is the latest import. Unless IsImporting, a checkpoint has all of it.
	ImportID vmrecord.ImportID `cbor:"10,keyasint,omitempty"`
}

type imageIndex struct {
	Version int           `cbor:"1,keyasint"`
	Images  []image.Image `cbor:"2,keyasint,omitempty"`
}

func (d Document) getName() string {
	return fmt.Sprintf(documentNameFormat, uint64(d.ID), uint64(d.ImageID))
}

// listDocuments returns documents that have only their two IDs.
func listDocuments(ctx context.Context, store *objectstore.Store, prefix string) (documents []Document, err error) {
	objects, err := store.List(ctx, prefix)
	for _, object := range objects {
		var document Document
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

func (s *Service) buildDocument(record vmrecord.Record) Document {
	disk, _, hasDisk := diskrecord.Type.GetLocal(s.Provisioner.Groups, record.ID)
	return Document{
		Version: formatVersion, ID: record.ID, Spec: record.GetDesiredSpec(), Address: record.Address, CreateTime: record.CreateTime, ImageID: record.ImageID,
		IsRunning: record.Intent == vmrecord.IntentRunning || record.IsRestarting, IsImporting: record.HasUnfinishedImport(), ImportID: record.ImportID,
		IsEmpty: hasDisk && disk.Checkpoints.Latest.Version == 0 && record.ImageID == 0 && record.ImportState == vmrecord.ImportNone,
	}
}

func (s *Service) publishChangedDocument(ctx context.Context, record vmrecord.Record, state *leaderState) error {
	document := s.buildDocument(record)
	store, encoded := s.Objects.GetStore(), wire.Encode(document)
	if bytes.Equal(encoded, state.publishedDocument) {
		return nil
	}
	state.publishedDocument = nil                                     // A put that fails may take effect.
	stored, _ := loadObject[Document](ctx, store, document.getName()) // One that cannot be read is replaced.
	if document.ImportID != 0 && !document.IsImporting && (stored.IsImporting || stored.ImportID != document.ImportID) {
		if err := s.checkpointImport(ctx, store, document); err != nil {
			return err
		}
	}
	if !bytes.Equal(encoded, wire.Encode(stored)) {
		if err := store.PutVerified(ctx, document.getName(), encoded, metadataPriority); err != nil {
			return err
		}
	}
	state.publishedDocument = encoded
	return nil
}

// checkpointImport returns when the latest checkpoint has all of the import that document reports as finished.
func (s *Service) checkpointImport(ctx context.Context, store *objectstore.Store, document Document) error {
	document.IsImporting = true
	// A pin that a failed call has left would satisfy PinCheckpoint.
	err := errors.Join(store.Put(ctx, document.getName(), wire.Encode(document), metadataPriority), s.Provisioner.Disks.UnpinCheckpoint(ctx, document.ID, importPinID))
	if err == nil {
		_, err = s.Provisioner.Disks.PinCheckpoint(ctx, document.ID, importPinID)
	}
	if err != nil {
		return err
	}
	return s.Provisioner.Disks.UnpinCheckpoint(ctx, document.ID, importPinID)
}
