package agent

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/network/pki"
)

const (
	// addressFile holds the node address under which the data directory was last used.
	addressFile = "last-address"
	// discardedSuffix marks a subdirectory whose removal has begun.
	discardedSuffix = ".discarded"
	probeTimeout    = 2 * time.Second
)

// identityDirectories hold the state of one host ID, in the order of their removal. The Raft store
// is last: if the removal is interrupted, it still proves the rollback.
var identityDirectories = []string{diskDirectory, raftDirectory}

// lockDataDirectory excludes other agents until the result is closed or the process ends.
func lockDataDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another agent is using it")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}

// removeDisposableFiles removes what no start needs. It precedes the first write, which would fail
// on a file system that these files have filled.
func removeDisposableFiles(dataDirectory string) error {
	var paths []string
	for _, name := range identityDirectories {
		paths = append(paths, filepath.Join(dataDirectory, name+discardedSuffix))
	}
	// The directory itself may be a mount point.
	standbyFiles, _ := os.ReadDir(filepath.Join(dataDirectory, standbyDirectory))
	for _, entry := range standbyFiles {
		paths = append(paths, filepath.Join(dataDirectory, standbyDirectory, entry.Name()))
	}
	var err error
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// discardIdentity leaves the disk replicas and the Raft store to removeDisposableFiles. A part of a
// subdirectory never remains under its name.
func discardIdentity(dataDirectory string) error {
	for _, name := range identityDirectories {
		path := filepath.Join(dataDirectory, name)
		if err := durable.RenameFile(vfs.Default, path, path+discardedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// recordAddress fails if the data directory is a copy whose original still runs at the previous
// address. Peers would take the two agents for one host that was rolled back, and the original could
// erase its data too. Only a start at a new address costs a probe.
func recordAddress(ctx context.Context, dataDirectory string, authority *pki.Authority, host ids.HostID, address netip.AddrPort) error {
	path := filepath.Join(dataDirectory, addressFile)
	content, _ := os.ReadFile(path)
	previous, err := netip.ParseAddrPort(strings.TrimSpace(string(content)))
	if previous == address {
		return nil
	}
	if err == nil && isHostRunning(ctx, authority, host, previous) {
		return fmt.Errorf("%w: data directory %s is a copy of that of the agent at %s, which is running; empty it and join with a token",
			ErrInvalidSetup, dataDirectory, previous)
	}
	return durable.ReplaceFile(vfs.Default, path, []byte(address.String()+"\n"))
}

// isHostRunning reports whether the node at address presents the certificate of host.
func isHostRunning(ctx context.Context, authority *pki.Authority, host ids.HostID, address netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	config := authority.GetNodeTLSConfig(host)
	config.ServerName = pki.GetNodeName(host)
	connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address.String())
	if err == nil {
		_ = connection.Close()
	}
	return err == nil
}
