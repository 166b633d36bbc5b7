package clusterversion

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/removal"
	"evac/internal/format/version"
)

// Both files hold a version as one line of decimal text, which every release must be able to read.
const (
	// versionFileName has the latest version whose formats the directory may contain.
	versionFileName = "cluster-version"
	// conversionFileName exists while the cluster is not known to have committed that version. It has the version that
	// the directory had before.
	conversionFileName = "converted-from"
)

// DirectoryState is what a data directory says about the cluster version.
type DirectoryState struct {
	// Committed is a supported version that the cluster has committed, or zero if none is known.
	Committed version.Number
	// ConvertedFrom is the version of an earlier release that has last used the directory. It is zero once Committed is
	// known, for a new directory, and for one of version 1.
	ConvertedFrom version.Number
}

// LoadDirectoryState returns version.ErrUnsupported if directory has a version after supported. A malformed file
// counts as absent, because gossip supplies the version again.
func LoadDirectoryState(files vfs.FS, directory string, supported version.Range) (DirectoryState, error) {
	// The order is the reverse of that in markConverted, since a gateway can share the directory of a starting agent.
	stored, _, err := readVersionFile(files, files.PathJoin(directory, versionFileName))
	if err != nil {
		return DirectoryState{}, err
	} else if stored > supported.Max {
		return DirectoryState{}, fmt.Errorf("data directory %s: %w", directory, supported.ValidateClusterVersion(stored))
	} else if stored < supported.Min {
		return DirectoryState{ConvertedFrom: stored}, nil
	}
	former, isConverted, err := readVersionFile(files, files.PathJoin(directory, conversionFileName))
	if isConverted || err != nil {
		return DirectoryState{ConvertedFrom: former}, err
	}
	return DirectoryState{Committed: stored}, nil
}

// SaveVersion stores a committed cluster version in a data directory.
func SaveVersion(files vfs.FS, directory string, number version.Number) error {
	if err := writeVersionFile(files, files.PathJoin(directory, versionFileName), number); err != nil {
		return err
	}
	return removal.ConversionMarkers.RemoveFile(files, files.PathJoin(directory, conversionFileName))
}

// markConverted makes the releases that do not support next refuse directory.
func markConverted(files vfs.FS, directory string, former, next version.Number) error {
	if err := writeVersionFile(files, files.PathJoin(directory, conversionFileName), former); err != nil {
		return err
	}
	return writeVersionFile(files, files.PathJoin(directory, versionFileName), next)
}

func readVersionFile(files vfs.FS, path string) (_ version.Number, exists bool, _ error) {
	data, err := durable.ReadFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	number, parseErr := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 32)
	if parseErr != nil {
		number = 0
	}
	return version.Number(number), true, err
}

func writeVersionFile(files vfs.FS, path string, number version.Number) error {
	return durable.ReplaceFile(files, path, fmt.Appendln(nil, number))
}
