package replicastore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"evac/internal/format/wire"
)

// The journal overwrites the record of an entry that is pending at a table commit, and a description has no room for it. So that the loss
// of the manifest loses no entry, the file pendingFileName repeats them in its format. Only a salvage reads it.
const pendingFileName = "pending-entries"

// storePendingEntries follows the descriptions of stored. Until it ends, the previous file and the journal have the entries that they name.
func (d directory) storePendingEntries(stored manifest) error {
	var content manifest
	for _, replica := range stored.Replicas {
		if replica.Copy != nil && len(replica.Copy.Pending) > 0 {
			content.Replicas = append(content.Replicas, manifestReplica{Identity: replica.Identity, RecordNumber: replica.RecordNumber, Copy: &storedCopy{Pending: replica.Copy.Pending}})
		}
	}
	if len(content.Replicas) == 0 {
		return nil
	}
	return d.replaceFile(pendingFileName, encodeManifest(content))
}

// readPendingFile returns no replicas for a file that is missing or damaged.
func (d directory) readPendingFile(name string) (data []byte, replicas []manifestReplica, err error) {
	if _, err := d.readUnlessLost(func() (err error) {
		if data, err = d.readFile(name); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}); err != nil {
		return nil, nil, err
	}
	if _, encoded, err := unpackManifest(data); err == nil {
		if content, err := wire.Decode[manifest](encoded); err == nil {
			replicas = content.Replicas
		}
	}
	return data, replicas, nil
}

// preservePendingFile copies the file before a table commit replaces it, if it has an entry of an orphan.
func (r *recovery) preservePendingFile() error {
	orphans, err := r.directory.findOrphans(r.replicas)
	if err != nil || len(orphans) == 0 {
		return err
	}
	data, replicas, err := r.directory.readPendingFile(pendingFileName)
	if !slices.ContainsFunc(replicas, func(replica manifestReplica) bool {
		return slices.ContainsFunc(orphans, func(orphan Orphan) bool { return orphan.fileID == replica.Identity.FileID })
	}) {
		return err
	}
	return r.directory.replaceFile(fmt.Sprintf("%s.orphaned-%016x", pendingFileName, xxh3.Hash(data)), data)
}

// readPendingRecords returns the entries of one replica from the file and its copies. Each has the number of its table commit.
func (d directory) readPendingRecords(id fileID) (records []*record, err error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, pendingFileName) }) {
		_, replicas, err := d.readPendingFile(name)
		if err != nil {
			return nil, err
		}
		for _, replica := range replicas {
			for index := 0; replica.Identity.FileID == id && replica.Copy != nil && index < len(replica.Copy.Pending); index++ {
				pending := &replica.Copy.Pending[index]
				content := pending.getRecord()
				content.Number, content.Copy = replica.RecordNumber, &copyChange{Entry: pending.Interval}
				records = append(records, content)
			}
		}
	}
	return records, nil
}
