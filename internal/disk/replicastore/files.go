package replicastore

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
)

const (
	manifestName = "manifest"
	// An operator creates lostManifestName to start without the manifest.
	lostManifestName     = "manifest.damaged"
	replicaNamePrefix    = "replica-"
	indexNamePrefix      = "index-"
	deletionMarkerPrefix = "deleted-"
)

var replicaNamePattern = regexp.MustCompile(`^(?:` + replicaNamePrefix + `([0-9a-f]{16})(?:\.[1-8])?|` + indexNamePrefix + `([0-9a-f]{16})-([0-9a-f]{16}))$`)

// fileID distinguishes the files of a replica from those of any other, also of the same disk.
type fileID uint64

// directory is the location of an Engine's files.
type directory struct {
	fs   vfs.FS
	path string
}

func getReplicaName(id fileID) string      { return fmt.Sprintf("%s%016x", replicaNamePrefix, id) }
func getJournalName(segment uint64) string { return fmt.Sprintf("journal-%d", segment%2) }

func getDeletionMarkerName(id fileID) string { return fmt.Sprintf("%s%016x", deletionMarkerPrefix, id) }

func getDataName(id fileID, file int) string {
	if file == 0 {
		return getReplicaName(id)
	}
	return fmt.Sprintf("%s.%d", getReplicaName(id), file)
}

func getIndexName(id fileID, disk ids.VMID) string {
	return fmt.Sprintf("%s%016x-%016x", indexNamePrefix, id, uint64(disk))
}

// parseReplicaName recognizes the files of replicas. Only the name of an index file has the disk.
func parseReplicaName(name string) (id fileID, disk ids.VMID, ok bool) {
	match := replicaNamePattern.FindStringSubmatch(name)
	if match == nil {
		return 0, 0, false
	}
	// The pattern admits only valid numbers, and an empty one is parsed as 0.
	parsedID, _ := strconv.ParseUint(match[1]+match[2], 16, 64)
	parsedDisk, _ := strconv.ParseUint(match[3], 16, 64)
	return fileID(parsedID), ids.VMID(parsedDisk), true
}

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d directory) readFile(name string) ([]byte, error) {
	return durable.ReadFile(d.fs, d.getPath(name))
}

func (d directory) syncEntries() error { return durable.SyncDirectory(d.fs, d.path) }

// replaceFile atomically replaces a file. Entries created or removed earlier become durable first.
func (d directory) replaceFile(name string, data []byte) error {
	if err := d.syncEntries(); err != nil {
		return err
	}
	return durable.ReplaceFile(d.fs, d.getPath(name), data)
}

// removeReplicaFiles removes the index file last, because its name identifies the disk of the others.
func (d directory) removeReplicaFiles(permit removal.Permit, id fileID, disk ids.VMID) error {
	if err := d.removeFormerImage(id); err != nil {
		return err
	}
	for file := range extensionFileNumber + 1 {
		if err := permit.RemoveFile(d.fs, d.getPath(getDataName(id, file))); err != nil {
			return err
		}
	}
	return permit.RemoveFile(d.fs, d.getPath(getIndexName(id, disk)))
}

// resumeDeletion removes what is left of a replica whose deletion is in the journal.
func (d directory) resumeDeletion(id fileID, disk ids.VMID) error {
	permit, err := removal.Gate{}.Authorize(removal.NewDiskSubject(disk, 0), removal.JournaledDeletion{Disk: disk})
	if err != nil {
		return err
	}
	return d.removeReplicaFiles(permit, id, disk)
}

func (d directory) createDeletionMarker(id fileID) error {
	file, err := durable.OpenFile(d.fs, d.getPath(getDeletionMarkerName(id)))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), d.syncEntries())
}

// isMarkedDeleted is false for a replica whose files an operator has put back.
func (d directory) isMarkedDeleted(identity replicaIdentity) bool {
	_, markerErr := d.fs.Stat(d.getPath(getDeletionMarkerName(identity.FileID)))
	_, indexErr := d.fs.Stat(d.getPath(getIndexName(identity.FileID, identity.Disk)))
	return markerErr == nil && errors.Is(indexErr, fs.ErrNotExist)
}
