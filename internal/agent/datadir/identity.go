package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const (
	identityFile = "identity"
	// identityVersion starts at 2, because a data directory of version 1 has no identity files.
	identityVersion = 2
)

// errDamagedIdentity reports an identity file that no release has written.
var errDamagedIdentity = errors.New("the file is damaged or belongs to another program")

// directoryID identifies one part for its whole life, also when another host takes it over.
type directoryID uint64

// identity is the JSON content of identityFile.
type identity struct {
	Version   int         `json:"version"`
	Part      Part        `json:"part"`
	Cluster   string      `json:"cluster"`
	Host      ids.HostID  `json:"host,string"`
	Directory directoryID `json:"directory,string"`

	// The other fields occur only in the root.

	// IsInitializing is true until CreateCluster has written everything else.
	IsInitializing bool `json:"initializing,omitempty"`
	// Parts lists the parts that the host has used.
	Parts map[Part]directoryID `json:"parts,omitempty"`
	// AbsentDisks lists the predecessors of Parts[Disks] that vanished and may return, oldest first.
	AbsentDisks []directoryID `json:"absent_disks,omitempty"`
}

func decodeIdentity(data []byte) (*identity, error) {
	var decoded identity
	err := json.Unmarshal(data, &decoded)
	if decoded.Version > identityVersion {
		return nil, fmt.Errorf("%w: version is %d, expected %d; run the release that wrote it", wire.ErrUnknownFormat, decoded.Version, identityVersion)
	}
	isComplete := decoded.IsInitializing || decoded.Cluster != "" && decoded.Host != 0 && decoded.Directory != 0
	if err != nil || decoded.Version != identityVersion || decoded.Part == "" || !isComplete {
		return nil, errDamagedIdentity
	}
	return &decoded, nil
}

// readIdentity returns nil if directory has no identity file.
func readIdentity(files vfs.FS, directory string) (*identity, error) {
	path := files.PathJoin(directory, identityFile)
	data, err := durable.ReadFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoded, err := decodeIdentity(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return decoded, nil
}

func writeIdentity(files vfs.FS, directory string, content identity) error {
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(files, files.PathJoin(directory, identityFile), append(data, '\n'))
}
