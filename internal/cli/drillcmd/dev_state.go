package drillcmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"evac/internal/base/durable"
	"evac/internal/testing/drill/scenario"
)

const (
	devStateVersion      = 1
	devDataDirectoryName = "evac-data"
	devConfigFileName    = "evac-dev.json"
	devInitFileName      = "init.json"
	devReadyFileName     = "ready.json"
	// devMarkerFileName is in a data directory that `dev up` created.
	devMarkerFileName = ".created-by-evac-dev"
)

// devState is the directory of one development cluster:
//
//	evac-dev.json   what `dev up` asked for
//	init.json       the PID of the sandbox's init process
//	ready.json      the API addresses, once the cluster is ready
//	evac-data/      the data directories of the nodes
//	supervisor.log, logs/
//
// It may hold other files. Logs are appended to, and the other names must be free at `dev up`.
type devState string

type devConfig struct {
	Version     int
	Hosts       []scenario.Host
	Gateways    []string
	GroupSize   int
	Standby     bool
	ObjectStore bool
	LogLevel    string
	// HostPool, unless it is nil, launches the hosts. Hosts then holds its controllers.
	HostPool *scenario.HostPool
}

// devProcess identifies a process. Its PID namespace tells it from a later one with the same PID.
type devProcess struct {
	PID          int
	PIDNamespace string
}

func getDefaultStateDirectory() string {
	if directory := os.Getenv("EVAC_DEV_DIR"); directory != "" {
		return directory
	}
	return fmt.Sprintf("/var/tmp/evac-dev-%d", os.Geteuid())
}

func (s devState) getPath(name string) string { return filepath.Join(string(s), name) }

// openDevState validates the directory, if it exists. The default is under a shared directory, so
// another user could have created it.
func openDevState(directory string) (devState, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	var status unix.Stat_t
	if err := unix.Lstat(directory, &status); err == nil && int(status.Uid) != os.Geteuid() {
		return "", fmt.Errorf("state directory %s belongs to user %d; run as that user or choose another --state-dir", directory, status.Uid)
	}
	return devState(directory), nil
}

func identifyProcess(pid int) (devProcess, error) {
	namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", pid))
	return devProcess{PID: pid, PIDNamespace: namespace}, err
}

// findInitProcess returns the PID of the cluster's init process, or 0 if it is not running.
func (s devState) findInitProcess() (int, error) {
	var recorded devProcess
	if err := readJSONFile(s.getPath(devInitFileName), &recorded); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	if current, err := identifyProcess(recorded.PID); err != nil || current != recorded {
		return 0, nil
	}
	// The init process of an ended sandbox can remain as a zombie, which has no network namespace.
	if _, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", recorded.PID)); err != nil {
		return 0, nil
	}
	return recorded.PID, nil
}

// createCluster writes the configuration and creates the data directory. It fails if another file
// has one of the names that removeCluster removes.
func (s devState) createCluster(config devConfig) error {
	for _, name := range []string{devDataDirectoryName, devReadyFileName, devInitFileName} {
		if _, err := os.Lstat(s.getPath(name)); err == nil {
			return fmt.Errorf("%s exists and is not known to come from evac dev; move it, or choose another --state-dir", s.getPath(name))
		}
	}
	if err := writeJSONFile(s.getPath(devConfigFileName), config); err != nil {
		return err
	}
	if err := os.Mkdir(s.getPath(devDataDirectoryName), 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, s.getMarkerPath(), nil)
}

func (s devState) getMarkerPath() string {
	return filepath.Join(s.getPath(devDataDirectoryName), devMarkerFileName)
}

// removeCluster removes all that belongs to an ended cluster, except its logs.
func (s devState) removeCluster() error {
	// Without its configuration, the directory is not known to be a state directory.
	if _, err := os.Stat(s.getPath(devConfigFileName)); err != nil {
		return nil
	}
	if _, err := os.Stat(s.getMarkerPath()); err == nil {
		if err := os.RemoveAll(s.getPath(devDataDirectoryName)); err != nil {
			return err
		}
	}
	for _, name := range []string{devReadyFileName, devInitFileName, devConfigFileName} {
		if err := os.Remove(s.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
