package datadir

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// reservedRootNames are the files that an agent or a gateway replaces in the root.
var reservedRootNames = []string{AddressFile, "cluster-version", "converted-from", "host-state.json", "members", "recent-starts.json"}

// validateFor returns an error that wraps ErrRefused unless the parts form one host of cluster.
func (v *inventory) validateFor(cluster string) error {
	if err := v.validateCluster(cluster); err != nil {
		return err
	}
	// Raft is first, because the others are compared with its host.
	for _, name := range slices.Backward(subdirectories) {
		part := v.parts[name]
		if cause := v.findMismatch(part); cause != "" && !part.isAccepted {
			return newRefusal("%s; %s", cause, part.formatRemedy())
		}
	}
	return nil
}

func (v *inventory) validateRoot() error {
	root := v.parts[Root]
	if root.identityErr != nil {
		return newRefusal("%v; choose another --data-dir, or rename the file to have it rebuilt from the subdirectories", root.identityErr)
	}
	if root.identity != nil && root.identity.IsInitializing {
		return newRefusal("evac init did not finish in %s; run it again, or choose another --data-dir to join an existing cluster", root.path)
	}
	return nil
}

// validateCluster applies the rules that must hold before the authority of cluster is stored or used.
func (v *inventory) validateCluster(cluster string) error {
	if err := v.validateRoot(); err != nil {
		return err
	}
	const foreignFormat = "%s belongs to cluster %s, but this node is configured for cluster %s; mount the right volume, correct --token-file, or choose an empty --data-dir"
	root := v.parts[Root]
	if v.authority != nil && v.authority.GetClusterID() != cluster {
		return newRefusal(foreignFormat, root.path, v.authority.GetClusterID(), cluster)
	}
	for _, name := range append([]Part{Root}, subdirectories...) {
		switch part := v.parts[name]; {
		case part.identity == nil:
		case part.identity.Cluster != cluster:
			return newRefusal(foreignFormat, part.path, part.identity.Cluster, cluster)
		case part.identity.Part != name:
			return newRefusal("%s holds the %s directory of host %s; mount each volume at its own path", part.path, part.identity.Part, part.identity.Host)
		}
	}
	if v.authority != nil || root.identity != nil {
		return nil
	}
	// Storing the authority would make these files pass for a directory of version 1 of this cluster.
	const unknownFormat = "%s holds %q of an unknown cluster or program; restore the file authority of that cluster, or choose an empty --data-dir"
	if index := slices.IndexFunc(reservedRootNames, root.hasEntry); index >= 0 {
		return newRefusal(unknownFormat, root.path, reservedRootNames[index])
	}
	if raft := v.parts[Raft]; raft.identity == nil && !raft.isEmpty() {
		return newRefusal(unknownFormat, raft.path, raft.entryNames[0])
	}
	if disks := v.parts[Disks]; disks.identity == nil && !disks.isEmpty() && !disks.isAccepted {
		return newRefusal("%s holds %q of an unknown cluster or program; %s", disks.path, disks.entryNames[0], disks.formatRemedy())
	}
	return nil
}

// findMismatch returns why a subdirectory is not the one that the host expects, or "". AcceptFile
// overrides each of these causes.
func (v *inventory) findMismatch(part *partState) string {
	switch {
	case part.identityErr != nil:
		return part.identityErr.Error()
	case part.name == Raft && !v.hasRaftStore && (v.wasUsed(Raft) || part.identity != nil):
		return fmt.Sprintf("%s lacks this host's Raft store", part.path)
	case part.identity != nil:
		return v.findIdentityMismatch(part)
	case part.name == Standby:
		return ""
	case part.name == Disks && part.isAbsent:
		// No mount point waits for a volume, and the host's votes and its peers' replicas are intact.
		return ""
	case part.isEmpty() && !v.wasUsed(part.name):
		return ""
	case part.isEmpty():
		return fmt.Sprintf("%s is empty, but this host has stored data there", part.path)
	case v.parts[Root].identity == nil && (part.name == Raft || slices.ContainsFunc(part.entryNames, isVersion1DiskFile)):
		return "" // A directory of version 1, or one whose first start was interrupted.
	}
	return fmt.Sprintf("%s holds %q but no file %s", part.path, part.entryNames[0], identityFile)
}

func isVersion1DiskFile(name string) bool {
	return name == "manifest" || strings.HasPrefix(name, "journal-") || strings.HasPrefix(name, "replica-")
}

func (v *inventory) findIdentityMismatch(part *partState) string {
	expectedHost := v.getHost()
	if root := v.parts[Root].identity; root != nil && part.name == Raft {
		expectedHost = root.Host
	}
	switch {
	// An accepted copy of another host's volume has the directory ID of its original.
	case slices.Contains(v.listKnownDirectories(part.name), part.identity.Directory) && (part.name != Disks || part.identity.Host == expectedHost):
		return ""
	case expectedHost == 0:
		// A new host takes over the volumes of one that lost its Raft store. They may hold last copies.
		return ""
	case part.identity.Host != expectedHost:
		return fmt.Sprintf("%s belongs to host %s, but this is host %s", part.path, part.identity.Host, expectedHost)
	case part.name != Standby && v.parts[Root].identity != nil && v.wasUsed(part.name):
		return fmt.Sprintf("%s is a directory that this host has since replaced", part.path)
	}
	return ""
}

// formatRemedy names the two ways to continue after a mismatch. Neither destroys data.
func (p *partState) formatRemedy() string {
	effect := ""
	if p.name == Raft {
		effect = ", which may change the host ID"
	}
	return fmt.Sprintf("mount the right volume there, or, to continue with the directory as it is%s, create the file %s", effect, filepath.Join(p.path, AcceptFile))
}
