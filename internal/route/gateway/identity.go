package gateway

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
)

// idFileName is the file in the data directory with the random text from which a gateway's lasting ID is derived.
const idFileName = "gateway-id"

// createHostID returns a new ID whose ids.HostID.GetGatewayID is equal for all starts with one dataDirectory
// and name. Without a dataDirectory, or with an error, it returns a random ID.
func createHostID(dataDirectory, name string) (ids.HostID, error) {
	host := ids.New[ids.HostID]()
	if dataDirectory == "" {
		return host, nil
	}
	path := filepath.Join(dataDirectory, idFileName)
	seed, err := durable.ReadFile(vfs.Default, path)
	if errors.Is(err, fs.ErrNotExist) {
		seed = fmt.Appendln(nil, rand.Text())
		err = durable.ReplaceFile(vfs.Default, path, seed)
	}
	if err != nil {
		return host, fmt.Errorf("load or create %s: %w", path, err)
	}
	return host - host.GetGatewayID() + ids.HostID(xxh3.Hash(append(seed, name...))).GetGatewayID(), nil
}
