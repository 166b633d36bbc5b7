package multiraft

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
)

// LoadHostID returns the HostID that is stored in directory, and creates one if there is none.
// The directory must not be open.
func LoadHostID(files vfs.FS, directory string) (ids.HostID, error) {
	s, err := openStore(files, directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return 0, err
	}
	return s.host.Host, s.closeStore()
}

// bindCluster returns ErrForeignStore if the store belongs to another cluster. A store without a
// cluster adopts this one. That includes every store of version 1, so the caller must know that it was not
// used in another cluster.
func (s *store) bindCluster(cluster string) error {
	if s.host.Cluster == cluster {
		return nil
	}
	if s.host.Cluster != "" {
		return fmt.Errorf("consensus store %s is that of cluster %s, expected cluster %s: %w", s.path, s.host.Cluster, cluster, ErrForeignStore)
	}
	s.host.Version, s.host.Cluster = storeVersion, cluster
	var w writeBatch
	w.setHostRecord(s.host)
	return s.commitBatch(&w)
}

// Bootstrap binds directory, which must not be open, to a new cluster, and creates empty groups whose
// only voter is its host. It skips groups for which the host has a replica or a tombstone.
func Bootstrap(files vfs.FS, directory, cluster string, groups []ids.GroupID) (err error) {
	s, err := openStore(files, directory, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.closeStore()) }()
	if err := s.bindCluster(cluster); err != nil {
		return err
	}
	contents, err := s.loadContents()
	if err != nil {
		return err
	}
	var w writeBatch
	initial := newInitialSnapshot(0, []ids.HostID{s.host.Host}, nil)
	for _, group := range groups {
		if _, removed := contents.tombstones[group]; !removed && contents.replicas[group] == nil {
			w.replaceReplica(group, initial.newReplicaRecord(initial.Config.Members[0].ID), nil)
		}
	}
	return s.commitBatch(&w)
}
