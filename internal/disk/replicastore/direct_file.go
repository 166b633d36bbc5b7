package replicastore

import (
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// directIdleTimeout is how long a descriptor for direct I/O outlives its last transfer.
const directIdleTimeout = 100 * time.Millisecond

// directFile is the second descriptor of a storageFile. It exists only during a series of bulk
// transfers, which halves the descriptors of all other replicas. It is safe for concurrent use.
type directFile struct {
	mu        sync.Mutex
	file      *os.File
	userCount int
	idleTimer *time.Timer
}

// acquireFile opens the file of descriptor for direct I/O, or returns nil if the file system has none.
// releaseFile follows the use of any other result.
func (d *directFile) acquireFile(descriptor uintptr, name string) *os.File {
	if descriptor == vfs.InvalidFd {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.file == nil {
		direct, err := unix.Open("/proc/self/fd/"+strconv.Itoa(int(descriptor)), unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil
		}
		d.file = os.NewFile(uintptr(direct), name)
	}
	d.userCount++
	return d.file
}

func (d *directFile) releaseFile() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.userCount--; d.idleTimer == nil {
		d.idleTimer = time.AfterFunc(directIdleTimeout, d.closeIfUnused)
	} else {
		d.idleTimer.Reset(directIdleTimeout)
	}
}

func (d *directFile) closeIfUnused() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.file != nil && d.userCount == 0 {
		_ = d.file.Close() // The syncs of the first descriptor report the errors of the writes.
		d.file = nil
	}
}
