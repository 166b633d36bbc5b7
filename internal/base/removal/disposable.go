package removal

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disposable is a class of files that evac created and whose contents exist elsewhere or were never
// used. Its methods refuse every name outside the class, and never descend into a directory.
type Disposable struct{ namePattern *regexp.Regexp }

// The classes of disposable files.
var (
	// TemporaryFiles have not been renamed to their final names, so nothing has read them.
	TemporaryFiles = Disposable{regexp.MustCompile(`^.+\.(tmp|partial-\d+)$`)}
	// StandbyFiles are caches of guest memory, which never outlive the agent's process.
	StandbyFiles = Disposable{regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{16}\.v\d+$`)}
	// BallastFiles only hold space.
	BallastFiles = Disposable{regexp.MustCompile(`^ballast$`)}
	// InitialTokens are the copies that evac init leaves for the operator. A signing node can issue others.
	InitialTokens = Disposable{regexp.MustCompile(`^(join-token|admin-credentials\.json)$`)}
	// AcceptFiles are an operator's one-time confirmations of a volume.
	AcceptFiles = Disposable{regexp.MustCompile(`^accept-volume$`)}
	// DeletionMarkers are empty, and stand for the deletion of a disk replica until a manifest omits it.
	DeletionMarkers = Disposable{regexp.MustCompile(`^deleted-[0-9a-f]{16}$`)}
	// ConversionMarkers say that the cluster has yet to commit the version of a data directory.
	ConversionMarkers = Disposable{regexp.MustCompile(`^converted-from$`)}
	// FormerImages hold values that later writes have replaced in a disk replica.
	FormerImages = Disposable{regexp.MustCompile(`^former-[0-9a-f]{16}$`)}
)

func (d Disposable) validateName(name string) error {
	if !d.namePattern.MatchString(name) {
		return fmt.Errorf("%w: file name %q does not match %s", ErrNoEvidence, name, d.namePattern)
	}
	return nil
}

// RemoveFile removes one file of the class. A missing file is no error.
func (d Disposable) RemoveFile(files vfs.FS, path string) error {
	if err := d.validateName(files.PathBase(path)); err != nil {
		return err
	}
	return removeFile(files, path)
}

// TruncateFile shortens one file of the class. It returns errors.ErrUnsupported for a file without
// a descriptor.
func (d Disposable) TruncateFile(file vfs.File, sizeBytes int64) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := d.validateName(info.Name()); err != nil {
		return err
	}
	return truncateFile(file, sizeBytes)
}

// maxFreeingDelay keeps the start of an agent with large standby files within the failure timeout, in which it must
// adopt its guests.
const maxFreeingDelay = 100 * time.Millisecond

// RemoveFiles removes the files of the class from directory, if it exists, and keeps all others. After maxFreeingDelay
// their blocks are freed in the background.
func (d Disposable) RemoveFiles(files vfs.FS, directory string) error {
	names, err := files.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var opened []vfs.File
	for _, name := range names {
		path := files.PathJoin(directory, name)
		if info, statErr := files.Stat(path); statErr == nil && !info.IsDir() && d.validateName(name) == nil {
			// An open file keeps its blocks until it is closed.
			if info.Mode().IsRegular() {
				if file, err := files.Open(path); err == nil {
					opened = append(opened, file)
				}
			}
			err = errors.Join(err, removeFile(files, path))
		}
	}
	freed := make(chan struct{})
	go func() {
		defer close(freed)
		for _, file := range opened {
			_ = file.Close()
		}
	}()
	select {
	case <-freed:
	case <-time.After(maxFreeingDelay):
	}
	return err
}
