package vmhead

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
)

// This file reads what a cluster of versions 1 to 3 has stored in place of a head. Nothing writes these objects.
//
//	vms/VM-IMAGE      CBOR of a version3Document, with both IDs in hexadecimal
//	deleted/VM        empty
//	diverged/VM       CBOR of Divergence.Version
//	copied/VM         CBOR of Head.CopiedVersion
//	min-versions/VM   CBOR of Document.MinVersion, at cluster version 2

const (
	version3DeletionPrefix   = "deleted/"
	version3DivergencePrefix = "diverged/"
	version3CopyPrefix       = "copied/"
	version3MinVersionPrefix = "min-versions/"
)

var errListedObjectMissing = fmt.Errorf("the store lists an object of the head, but reports it as missing: %w", objectstore.ErrDamaged)

type version3Document struct {
	Version     int               `cbor:"1,keyasint"`
	ID          ids.VMID          `cbor:"2,keyasint"`
	Spec        vmrecord.Spec     `cbor:"3,keyasint"`
	Address     netip.Addr        `cbor:"4,keyasint"`
	CreateTime  time.Time         `cbor:"5,keyasint"`
	ImageID     vmrecord.ImageID  `cbor:"6,keyasint,omitempty"`
	IsRunning   bool              `cbor:"7,keyasint,omitempty"`
	IsImporting bool              `cbor:"8,keyasint,omitempty"`
	IsEmpty     bool              `cbor:"9,keyasint,omitempty"`
	ImportID    vmrecord.ImportID `cbor:"10,keyasint,omitempty"`
	MinVersion  uint64            `cbor:"11,keyasint,omitempty"`
	SourceVM    ids.VMID          `cbor:"12,keyasint,omitempty"`
}

// version3Object is the result of a read. Its err is nil or satisfies objectstore.MayObjectBeLost.
type version3Object struct {
	data []byte
	err  error
}

func (o version3Object) exists() bool { return !errors.Is(o.err, objectstore.ErrNotFound) }

// decodeVersion returns zero for a missing marker, and unknownVersion for one that cannot be read.
func (o version3Object) decodeVersion(unknownVersion uint64) uint64 {
	if !o.exists() {
		return 0
	} else if version, err := wire.Decode[uint64](o.data); o.err == nil && err == nil {
		return version
	}
	return unknownVersion
}

// version3Objects has the objects of one VM. documentTime is when the store received the document, and
// readTime stands for the time of a deletion, which no marker has.
type version3Objects struct {
	document, deletion, divergence, copied, minVersion version3Object
	documentTime, readTime                             time.Time
}

// convertToHead takes a marker that cannot be read for the one that lets the fewest restores succeed.
func (o version3Objects) convertToHead() (head Head) {
	if o.deletion.exists() {
		head.DeletionTime, head.IsVMDeleted = o.readTime, true
	}
	d, err := wire.Decode[version3Document](o.document.data)
	if o.document.err != nil {
		err = o.document.err
	}
	if err != nil {
		if o.document.exists() && !head.IsDeleted() {
			head.Damage = err
		}
		return head
	}
	head.Document = Document{
		ID: d.ID, Spec: d.Spec, Address: d.Address, CreateTime: d.CreateTime, ImageID: d.ImageID, IsRunning: d.IsRunning, ImportID: d.ImportID,
		IsImporting: d.IsImporting, IsEmpty: d.IsEmpty, MinVersion: d.MinVersion, SourceVM: d.SourceVM,
	}
	if d.IsImporting {
		head.Document.ImportTime = o.documentTime
	}
	if !objectstore.IsObjectLost(o.minVersion.err) {
		head.Document.MinVersion = max(d.MinVersion, o.minVersion.decodeVersion(math.MaxUint64))
	}
	head.Divergence.Version = o.divergence.decodeVersion(math.MaxUint64)
	head.IsCopied, head.CopiedVersion = o.copied.exists(), o.copied.decodeVersion(0)
	return head
}

func formatVersion3DocumentPrefix(vm ids.VMID) string { return formatName(Prefix, vm) + "-" }

// listVersion3Names returns the names that the objects of vm may have. The deletion marker is last.
func listVersion3Names(ctx context.Context, store *objectstore.Store, vm ids.VMID) (names []string, err error) {
	documents, err := store.List(ctx, formatVersion3DocumentPrefix(vm))
	for _, document := range documents {
		names = append(names, document.Name)
	}
	for _, prefix := range []string{version3MinVersionPrefix, version3CopyPrefix, version3DivergencePrefix, version3DeletionPrefix} {
		names = append(names, formatName(prefix, vm))
	}
	return names, err
}

// readVersion3 follows a read that has found no object of the head. It returns Damage if the store lists one.
func readVersion3(ctx context.Context, store *objectstore.Store, vm ids.VMID) (stored storedHead, err error) {
	documents, err := store.List(ctx, formatName(Prefix, vm))
	if err != nil {
		return stored, err
	} else if slices.ContainsFunc(documents, func(object objectstore.ObjectInfo) bool { return slices.Contains(listNames(vm), object.Name) }) {
		return storedHead{Head: Head{Damage: errListedObjectMissing}, exists: true}, nil
	}
	documents = slices.DeleteFunc(documents, func(object objectstore.ObjectInfo) bool {
		return !strings.HasPrefix(object.Name, formatVersion3DocumentPrefix(vm))
	})
	missing := version3Object{err: objectstore.ErrNotFound}
	objects := version3Objects{document: missing, divergence: missing, copied: missing, minVersion: missing, readTime: time.Now()}
	targets := map[string]*version3Object{formatName(version3DeletionPrefix, vm): &objects.deletion}
	if len(documents) > 0 {
		targets[documents[0].Name], objects.documentTime = &objects.document, documents[0].ModifiedTime
		targets[formatName(version3DivergencePrefix, vm)] = &objects.divergence
		targets[formatName(version3CopyPrefix, vm)] = &objects.copied
		targets[formatName(version3MinVersionPrefix, vm)] = &objects.minVersion
	}
	var reads errgroup.Group
	for name, target := range targets {
		reads.Go(func() error {
			if target.data, target.err = store.Get(ctx, name, priority); objectstore.MayObjectBeLost(target.err) {
				return nil
			}
			return target.err
		})
	}
	if err := reads.Wait(); err != nil {
		return stored, err
	}
	if len(documents) > 0 && !objects.document.exists() {
		objects.document.err = errListedObjectMissing
	}
	for name, target := range targets {
		if target.exists() {
			stored.version3Names = append(stored.version3Names, name)
		}
	}
	stored.Head, stored.exists = objects.convertToHead(), len(stored.version3Names) > 0
	return stored, nil
}
