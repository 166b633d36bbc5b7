package memory

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

const (
	scanThreadCount = 8
	// maxNameBytes keeps the name of a memfd within the kernel's limit.
	maxNameBytes = 200
)

var errNotAttached = errors.New("memory region is not attached to a guest")

// kernelBackend stores pages in a memfd.
type kernelBackend struct {
	file      *os.File
	sizeBytes int64
	guest     atomic.Pointer[guestMapping]
	faultLoop sync.WaitGroup

	// mappingMu is held for reading while mapping is accessed, and for writing to remove it.
	mappingMu sync.RWMutex
	// mapping is the agent's own mapping. No hole is read through it, because that
	// would allocate the page. Unlike pwrite, stores to it scale with the number of threads.
	mapping []byte
	// userfaultfd is registered on mapping. UFFDIO_COPY fills a hole without zeroing it first,
	// which is 1.5 times as fast as a page fault.
	userfaultfd *os.File
	pageTables  *pageTableSet

	readMapping readMapping
}

func newKernelBackend(name string, sizeBytes int64) (*kernelBackend, error) {
	name = "evac-ram:" + name[:min(len(name), maxNameBytes)]
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), name)
	err = file.Truncate(sizeBytes)
	if err == nil {
		// A guest that could shrink the file would crash the agent with SIGBUS.
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return openKernelBackend(file, sizeBytes)
}

// openKernelBackend takes ownership of the memfd file.
func openKernelBackend(file *os.File, sizeBytes int64) (k *kernelBackend, err error) {
	k = &kernelBackend{file: file, sizeBytes: sizeBytes}
	k.mapping, err = mapFile(int(file.Fd()), int(sizeBytes), unix.PROT_READ|unix.PROT_WRITE)
	if err == nil {
		k.userfaultfd, err = openLocalUserfaultfd(k.mapping)
	}
	if err != nil {
		if k.mapping != nil {
			_ = unix.Munmap(k.mapping)
		}
		return nil, errors.Join(err, k.file.Close())
	}
	k.pageTables = newPageTableSet(k.mapping)
	return k, nil
}

func (k *kernelBackend) reopenPages() (backend, error) {
	descriptor, err := unix.FcntlInt(k.file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("F_DUPFD_CLOEXEC", err)
	}
	return openKernelBackend(os.NewFile(uintptr(descriptor), k.file.Name()), k.sizeBytes)
}

func (k *kernelBackend) attach(mapping driver.Mapping) error {
	if k.guest.Load() != nil {
		return errors.New("memory region is already attached")
	}
	guest, err := openGuestMapping(mapping, k.sizeBytes)
	if err != nil {
		return err
	}
	k.guest.Store(guest)
	return nil
}

func (k *kernelBackend) readRun(first uint32, data []byte) error {
	_, err := k.file.ReadAt(data, int64(first)*PageSize)
	return err
}

func (k *kernelBackend) writeRuns(runs iter.Seq[pageRun]) error {
	k.mappingMu.RLock()
	defer k.mappingMu.RUnlock()
	mapping := k.mapping
	if mapping == nil {
		return ErrClosed
	}
	for run := range runs {
		k.writeRun(mapping, run)
	}
	return nil
}

func (k *kernelBackend) writeRun(mapping []byte, run pageRun) {
	first, data, isHole := run.first, run.data, run.isHole
	destination := mapping[int64(first)*PageSize:][:len(data)]
	copiedBytes := 0
	if isHole {
		// On an error, such as a page that has storage, the stores below write the remainder.
		copiedBytes, _ = copyIntoHoles(k.userfaultfd, getAddress(destination), data, 0)
	}
	copy(destination[copiedBytes:], data[copiedBytes:])
	// Only the first copy of a page waits for a release, because later ones may be part of a pause.
	if due, isBehind := k.pageTables.recordWrite(int(first)*PageSize, len(data)); isBehind && isHole {
		k.pageTables.releaseTables(due)
	} else if due != nil {
		go k.releasePageTables(due)
	}
}

func (k *kernelBackend) viewPages(view func(getContent func(page uint32) []byte)) {
	k.mappingMu.RLock()
	defer k.mappingMu.RUnlock()
	mapping := k.mapping // The field shares its cache line with the mutex.
	view(func(page uint32) []byte {
		if mapping == nil {
			return zeroPage[:]
		}
		return getPage(mapping, page)
	})
}

// prepareRewrites gives up UFFDIO_COPY, because its registration makes a read fault map one page
// instead of 16. Kept page tables need no faults, and closing the userfaultfd would rewrite each of
// their entries, which takes 50 ms per GiB.
func (k *kernelBackend) prepareRewrites() {
	if !k.pageTables.isUnlimited.Load() {
		_ = k.userfaultfd.Close()
	}
	k.pageTables.removeLimit()
}

func (k *kernelBackend) keepPageTables() { k.pageTables.removeLimit() }

func (k *kernelBackend) releasePageTables(due *Bitmap) {
	k.mappingMu.RLock()
	defer k.mappingMu.RUnlock()
	if k.mapping != nil {
		k.pageTables.releaseTables(due)
	}
}

// finishWrites removes the agent's mapping, unless it has kept all its page tables. Dropping those would
// interrupt every thread of the agent once per table just after the cutover, and the next migration needs them.
func (k *kernelBackend) finishWrites() {
	k.mappingMu.Lock()
	mapping := k.mapping
	k.mapping = nil
	k.mappingMu.Unlock()
	if mapping == nil {
		return
	}
	if k.pageTables.isUnlimited.Load() && k.readMapping.inheritMapping(mapping, k.userfaultfd) {
		k.pageTables.takeUsedTables()
		return
	}
	k.pageTables.removeMapping()
	_ = k.userfaultfd.Close()
}

func (k *kernelBackend) scanWritten(written *Bitmap, shouldProtect bool) error {
	guest := k.guest.Load()
	if guest == nil {
		return errNotAttached
	}
	err := processInParallel(written.pageCount, scanThreadCount, func(first, end uint32) error {
		return guest.scanRange(first, end, written, shouldProtect)
	})
	written.updateCount()
	if err != nil {
		return err
	}
	return guest.verifyAlive()
}

func (k *kernelBackend) armFaults(handleFault func(Fault)) error {
	guest := k.guest.Load()
	if guest == nil {
		return errNotAttached
	}
	if err := registerRange(guest.userfaultfd, guest.extent, registerModeMissing|registerModeMinor|registerModeWriteProtect); err != nil {
		return err
	}
	// The kernel cannot drop these modes without losing the written bits, so faults on pages that it
	// has swapped out are served for as long as the guest runs.
	k.faultLoop.Go(func() { guest.readFaults(handleFault) })
	return nil
}

func (k *kernelBackend) mapRun(first, count uint32, clean bool) error {
	return k.guest.Load().continueRun(first, count, clean)
}

func (k *kernelBackend) mapHoles(first, count uint32, clean bool) error {
	guest := k.guest.Load()
	for end := first + count; first < end; {
		copiedBytes, err := copyIntoHoles(guest.userfaultfd, guest.getRange(first, 1).start, zeroPages[:(end-first)*PageSize], getInstallMode(clean))
		if first += uint32(copiedBytes / PageSize); errors.Is(err, unix.EEXIST) {
			err = guest.continueRun(first, 1, clean)
			first++
		}
		if err != nil {
			return fmt.Errorf("map zero pages before page %d: %w", end, err)
		}
	}
	return nil
}

func (k *kernelBackend) close(released func()) {
	if guest := k.guest.Load(); guest != nil {
		guest.close()
	}
	k.faultLoop.Wait()
	go func() {
		k.readMapping.closeMapping()
		k.finishWrites()
		k.readMapping.removals.Wait()
		_ = k.file.Close()
		released()
	}()
}
