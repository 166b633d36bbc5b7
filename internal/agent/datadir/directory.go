// Package datadir creates, validates and locks the data directory of a node.
//
// The root and its subdirectories raft, disks and standby are its parts, and each may be a volume of
// its own. Each has a lock and a file "identity", which names the part, its cluster, its host and
// a directory ID. The root's identity also lists the directory IDs of the others.
//
// Invariants:
//   - Nothing is written until all parts have been validated, so a refusal changes nothing.
//   - No disk replica and no Raft store is removed, renamed or overwritten.
//   - The root's identity is written last. After a crash at any step, the same call succeeds.
//   - Directory.GetFS reaches only the directories that were validated, whatever is mounted later.
//
// An old copy of a part has a valid identity. Consensus and disk replication detect that with the
// help of other hosts and of DiskProgressFile.
//
// Besides the authority, the root holds the member cache, the cluster version, the host's notices and cordons, and its recent
// start times; on a gateway, also gateway-id and the recovery fences. raft also holds DiskProgressFile and a copy of the
// cluster's settings for recoveries, with sealed secrets.
//
// A disks part that does not exist is created empty, so that the host's votes still count. If the original returns, it is used
// again, but none of its replicas replaces one that the host has received since. A start removes AcceptFile after it has
// accepted the part. After a mount over a validated part, the agent drains for at most its expected notice.
//
// A host that has lost its root but kept disks joins under a new ID by itself, and quarantines its replicas.
//
// # Refusals
//
//   - "is empty", "lacks this host's Raft store": the volume is not mounted, or was lost. Mount it, or accept the empty one.
//   - "belongs to host", "has since replaced": the volume is another host's, or an earlier one of this host. Mount the right
//     one, or accept it.
//   - "holds the disks directory": two volumes are swapped. Mount each at its own path.
//   - "belongs to cluster": a part or the join token comes from another cluster. Correct the token, or choose an empty data_dir.
//   - "of an unknown cluster or program": identity and authority are missing. Restore authority, or choose an empty data_dir.
//   - "is damaged": an identity file cannot be parsed. Accept the part. In the root, rename the file.
package datadir

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/pki"
)

// Part names the root of a data directory or one of its subdirectories.
type Part string

// The values are part of the disk format.
const (
	Root    Part = "root"
	Raft    Part = "raft"
	Disks   Part = "disks"
	Standby Part = "standby"
)

// subdirectories are in the order in which they get their identities. Raft is last, because the
// others are compared with its host as soon as it has one.
var subdirectories = []Part{Disks, Standby, Raft}

const (
	// AcceptFile is created by an operator in a subdirectory, to confirm that it is the intended one
	// although it is empty or not the recorded one. Open removes it.
	AcceptFile = "accept-volume"
	// AddressFile is in the root and holds the node address of the agent's last start.
	AddressFile = "last-address"
	// DiskProgressFile is the prefix of the two files in Raft that hold the progress of the replicas in Disks.
	DiskProgressFile = "disk-progress"
	// SettingsFile is in Raft and holds a copy of the cluster's settings.
	SettingsFile = "settings"
)

// ErrRefused reports a data directory that is incomplete, mixed up or foreign.
var ErrRefused = errors.New("data directory refused and left unchanged")

func newRefusal(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, arguments...))
}

// GetPath returns the path of p in the data directory at rootPath.
func (p Part) GetPath(files vfs.FS, rootPath string) string {
	if p == Root {
		return files.PathJoin(rootPath)
	}
	return files.PathJoin(rootPath, string(p))
}

// Directory is a validated and locked data directory.
type Directory struct {
	Host ids.HostID
	// FormerDiskHost is the host from which this Open took over the part Disks, or zero.
	FormerDiskHost ids.HostID
	// HasLostDisks is true if this Open replaced the recorded part Disks by an empty one.
	HasLostDisks bool

	files *pinnedFS
}

// Open validates and locks the data directory at path, and creates what a new host lacks. It stores
// authority if the directory has none. The caller must call Close.
func Open(files vfs.FS, path string, authority *pki.Authority) (*Directory, error) {
	d := &Directory{files: &pinnedFS{FS: files}}
	found, err := lockParts(d.files, path)
	if err == nil {
		err = found.validateFor(authority.GetClusterID())
	}
	if err == nil {
		err = d.prepareParts(found, authority)
	}
	if err == nil {
		err = d.writeIdentities(found, authority.GetClusterID())
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// GetFS returns the file system for all access to the directory. It is valid until Close.
func (d *Directory) GetFS() vfs.FS { return d.files }

// CheckMounts returns an error if the path of the root, of Raft or of Disks no longer leads to the
// directory that Open validated, as after a late mount. Standby holds nothing that a restart needs.
func (d *Directory) CheckMounts() error {
	return errors.Join(d.files.checkPath(Root), d.files.checkPath(Raft), d.files.checkPath(Disks))
}

// Close releases the locks.
func (d *Directory) Close() error { return d.files.closeDirectories() }

// lockParts creates the root if necessary, locks the parts that exist, and reads them.
func lockParts(files *pinnedFS, path string) (*inventory, error) {
	if err := durable.CreateDirectory(files, Root.GetPath(files, path)); err != nil {
		return nil, err
	}
	for _, part := range append([]Part{Root}, subdirectories...) {
		if err := files.pinIfExists(part, part.GetPath(files, path)); err != nil {
			return nil, err
		}
	}
	return readInventory(files, path)
}

// preparePart creates and locks a part. It keeps the mode of a directory with files of other programs.
func preparePart(files *pinnedFS, part *partState) error {
	if err := durable.CreateDirectory(files, part.path); err != nil {
		return err
	}
	if err := files.pinIfExists(part.name, part.path); err != nil {
		return err
	}
	if part.isEmpty() {
		files.restrictMode(part.name)
	}
	return nil
}

// prepareParts creates the missing parts, the authority's file and the Raft store, and sets d.Host.
func (d *Directory) prepareParts(found *inventory, authority *pki.Authority) (err error) {
	// This precedes the first write, which would fail on a file system that standby files have filled.
	if err := removal.StandbyFiles.RemoveFiles(d.files, found.parts[Standby].path); err != nil {
		return err
	}
	if err := recordAbsentDisks(d.files, found); err != nil {
		return err
	}
	for _, part := range found.parts {
		if err := preparePart(d.files, part); err != nil {
			return err
		}
	}
	if found.authority == nil {
		if err := authority.Save(d.files, found.parts[Root].path); err != nil {
			return err
		}
	}
	raft := found.parts[Raft]
	if d.Host, err = multiraft.LoadHostID(d.files, raft.path); err != nil {
		return err
	}
	if expected := found.getHost(); expected != 0 && d.Host != expected {
		return fmt.Errorf("the Raft store in %s belongs to host %s, expected %s; %s", raft.path, d.Host, expected, raft.formatRemedy())
	}
	return nil
}

// writeIdentities assigns every part to d.Host. It writes nothing at an ordinary restart.
func (d *Directory) writeIdentities(found *inventory, cluster string) error {
	root := found.parts[Root].deriveIdentity(cluster, d.Host)
	root.Parts = map[Part]directoryID{}
	for _, name := range subdirectories {
		next := found.parts[name].deriveIdentity(cluster, d.Host)
		if err := found.parts[name].updateIdentity(d.files, next); err != nil {
			return err
		}
		root.Parts[name] = next.Directory
	}
	disks := found.parts[Disks]
	if disks.identity != nil && disks.identity.Host != d.Host {
		d.FormerDiskHost = disks.identity.Host
	}
	d.HasLostDisks = found.wasUsed(Disks) && disks.isEmpty()
	predecessors := found.listKnownDirectories(Disks)
	if index := slices.Index(predecessors, root.Parts[Disks]); index >= 0 {
		predecessors = predecessors[:index]
	}
	if len(predecessors) > 0 && !disks.isAccepted {
		root.AbsentDisks = predecessors
	}
	if err := found.parts[Root].updateIdentity(d.files, root); err != nil {
		return err
	}
	for _, name := range subdirectories {
		if err := found.parts[name].removeAcceptFile(d.files); err != nil {
			return err
		}
	}
	return nil
}

// deriveIdentity keeps the directory ID of a part that has one.
func (p *partState) deriveIdentity(cluster string, host ids.HostID) identity {
	next := identity{Version: identityVersion, Part: p.name, Cluster: cluster, Host: host, Directory: ids.New[directoryID]()}
	if p.identity != nil && p.identity.Directory != 0 {
		next.Directory = p.identity.Directory
	}
	return next
}

func (p *partState) updateIdentity(files vfs.FS, next identity) error {
	if reflect.DeepEqual(p.identity, &next) {
		return nil
	}
	return writeIdentity(files, p.path, next)
}

func (p *partState) removeAcceptFile(files vfs.FS) error {
	if !p.isAccepted {
		return nil
	}
	if err := removal.AcceptFiles.RemoveFile(files, files.PathJoin(p.path, AcceptFile)); err != nil {
		return err
	}
	return durable.SyncDirectory(files, p.path)
}

// recordAbsentDisks precedes the creation of a successor of an absent part Disks. Otherwise a crash
// would leave an empty directory, which looks like a mount point without its volume.
func recordAbsentDisks(files vfs.FS, found *inventory) error {
	root := found.parts[Root]
	if root.identity == nil || !found.parts[Disks].isAbsent || !found.wasUsed(Disks) {
		return nil
	}
	next := *root.identity
	next.AbsentDisks, next.Parts = found.listKnownDirectories(Disks), map[Part]directoryID{Raft: next.Parts[Raft]}
	return writeIdentity(files, root.path, next)
}
