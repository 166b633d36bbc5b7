package datadir

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

// inventory is what a data directory held before any write.
type inventory struct {
	parts map[Part]*partState
	// authority is nil if the node has not joined a cluster.
	authority    *pki.Authority
	hasRaftStore bool
}

// partState is what one part held.
type partState struct {
	name Part
	path string
	// isAbsent is true if the root has no entry of that name, not even a dangling symbolic link.
	isAbsent bool
	// identity is nil if the file is missing or damaged. identityErr is set in the second case.
	identity    *identity
	identityErr error
	isAccepted  bool
	// entryNames is sorted, and omits the files of this package and of the file system.
	entryNames []string
}

func (p *partState) isEmpty() bool { return p.identity == nil && len(p.entryNames) == 0 }

func (p *partState) hasEntry(name string) bool { return slices.Contains(p.entryNames, name) }

// listIfExists treats a missing directory as an empty one.
func listIfExists(files vfs.FS, path string) ([]string, error) {
	names, err := files.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func readPart(files vfs.FS, rootPath string, name Part) (*partState, error) {
	part := &partState{name: name, path: name.GetPath(files, rootPath)}
	names, err := listIfExists(files, part.path)
	if err != nil {
		return nil, err
	}
	part.isAccepted = slices.Contains(names, AcceptFile)
	part.entryNames = slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool {
		return name == identityFile || name == identityFile+".tmp" || name == AcceptFile || name == "lost+found"
	})
	if part.identity, err = readIdentity(files, part.path); errors.Is(err, errDamagedIdentity) {
		part.identityErr, err = err, nil
	}
	return part, err
}

func readInventory(files vfs.FS, path string) (*inventory, error) {
	root, err := readPart(files, path, Root)
	if err != nil {
		return nil, err
	}
	found := &inventory{parts: map[Part]*partState{Root: root}}
	for _, name := range subdirectories {
		if found.parts[name], err = readPart(files, path, name); err != nil {
			return nil, err
		}
		found.parts[name].isAbsent = !root.hasEntry(string(name))
	}
	if found.authority, err = pki.LoadAuthority(files, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// multiraft.Config.Directory names this subdirectory.
	storeNames, err := listIfExists(files, files.PathJoin(found.parts[Raft].path, "raft"))
	found.hasRaftStore = len(storeNames) > 0
	return found, err
}

// getHost returns the host of the part Raft, or zero if only its store can tell.
func (v *inventory) getHost() ids.HostID {
	if raft := v.parts[Raft]; raft.identity != nil && !raft.isAccepted {
		return raft.identity.Host
	}
	return 0
}

// wasUsed reports whether the host has stored data in the part. A root of version 1 lists no parts,
// but every start of its agent created them all.
func (v *inventory) wasUsed(name Part) bool {
	if root := v.parts[Root].identity; root != nil {
		return root.Parts[name] != 0
	}
	return v.parts[Root].hasEntry(AddressFile)
}

// listKnownDirectories returns the IDs that the root accepts for the part, oldest first.
func (v *inventory) listKnownDirectories(name Part) (known []directoryID) {
	root := v.parts[Root].identity
	if root == nil {
		return nil
	}
	if name == Disks {
		known = slices.Clone(root.AbsentDisks)
	}
	if current := root.Parts[name]; current != 0 {
		known = append(known, current)
	}
	return known
}
