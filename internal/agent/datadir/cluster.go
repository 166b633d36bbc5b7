package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/clusterversion"
	"evac/internal/cluster/multiraft"
	"evac/internal/format/version"
	"evac/internal/network/pki"
)

// The files that CreateCluster leaves in the data directory for the operator.
const (
	JoinTokenFile   = "join-token"
	CredentialsFile = "admin-credentials.json"

	joinTokenTTL   = 30 * 24 * time.Hour
	credentialsTTL = 365 * 24 * time.Hour
)

// LoadAuthority returns the authority in the data directory at path, or nil if the node has not
// joined a cluster. Unless cluster is empty, it refuses a directory that cannot belong to it. It
// writes nothing and takes no lock.
func LoadAuthority(files vfs.FS, path, cluster string) (*pki.Authority, error) {
	found, err := readInventory(files, path)
	if err != nil {
		return nil, err
	}
	if cluster == "" {
		return found.authority, found.validateRoot()
	}
	return found.authority, found.validateCluster(cluster)
}

// CreateCluster makes the empty data directory at path the first host of the cluster of authority.
// Until it has finished, Open refuses the directory. A call after an interruption completes the
// cluster that was begun, under the settings of authority. It returns the ID of the cluster.
func CreateCluster(files vfs.FS, path string, authority *pki.Authority) (cluster string, err error) {
	pinned := &pinnedFS{FS: files}
	defer func() { err = errors.Join(err, pinned.closeDirectories()) }()
	found, err := lockParts(pinned, path)
	if err != nil {
		return "", err
	}
	root := found.parts[Root]
	if isResumed := root.identity != nil && root.identity.IsInitializing; !isResumed && !found.isEmpty() {
		return "", fmt.Errorf("data directory %s is not empty; a cluster is created once, and other hosts join it with evac agent --join", path)
	}
	if found.authority != nil {
		authority = found.authority.CopyWithSettings(authority.GetSettings())
	}
	if err := preparePart(pinned, root); err != nil {
		return "", err
	}
	if err := writeIdentity(pinned, root.path, identity{Version: identityVersion, Part: Root, IsInitializing: true}); err != nil {
		return "", err
	}
	if err := writeSecrets(pinned, root.path, authority); err != nil {
		return "", err
	}
	if err := clusterversion.SaveVersion(pinned, root.path, version.Supported.Max); err != nil {
		return "", err
	}
	return authority.GetClusterID(), bootstrapCatalog(pinned, found, authority.GetClusterID())
}

// isEmpty allows empty subdirectories, which may be mount points.
func (v *inventory) isEmpty() bool {
	for _, part := range v.parts {
		hasFiles := slices.ContainsFunc(part.entryNames, func(name string) bool {
			return part.name != Root || !slices.Contains(subdirectories, Part(name))
		})
		if hasFiles || part.identity != nil || part.identityErr != nil {
			return false
		}
	}
	return true
}

func writeSecrets(files vfs.FS, path string, authority *pki.Authority) error {
	token, tokenErr := authority.CreateJoinToken(joinTokenTTL)
	credentials, credentialsErr := authority.CreateCredentials(pki.RoleAdmin, credentialsTTL)
	credentialsJSON, err := json.MarshalIndent(credentials, "", "  ")
	if err := errors.Join(tokenErr, credentialsErr, err); err != nil {
		return err
	}
	return errors.Join(
		authority.Save(files, path),
		durable.ReplaceFile(files, files.PathJoin(path, JoinTokenFile), []byte(token+"\n")),
		durable.ReplaceFile(files, files.PathJoin(path, CredentialsFile), append(credentialsJSON, '\n')),
	)
}

// bootstrapCatalog creates the Raft store and commits the initialization. The agent's first start
// adds the other parts, so their volumes need not be mounted yet.
func bootstrapCatalog(files *pinnedFS, found *inventory, cluster string) error {
	raft := found.parts[Raft]
	if err := preparePart(files, raft); err != nil {
		return err
	}
	if err := multiraft.Bootstrap(files, raft.path, cluster, catalog.ListGroups()); err != nil {
		return err
	}
	host, err := multiraft.LoadHostID(files, raft.path)
	if err != nil {
		return err
	}
	raftIdentity, rootIdentity := raft.deriveIdentity(cluster, host), found.parts[Root].deriveIdentity(cluster, host)
	if err := writeIdentity(files, raft.path, raftIdentity); err != nil {
		return err
	}
	rootIdentity.Parts = map[Part]directoryID{Raft: raftIdentity.Directory}
	return writeIdentity(files, found.parts[Root].path, rootIdentity)
}
