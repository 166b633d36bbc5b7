package memory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

// Constants of linux/userfaultfd.h and linux/fs.h.
const (
	ioctlAPI          = 0xc018aa3f
	ioctlRegister     = 0xc020aa00
	ioctlWake         = 0x8010aa02
	ioctlCopy         = 0xc028aa03
	ioctlWriteProtect = 0xc018aa06
	ioctlContinue     = 0xc020aa07
	ioctlPagemapScan  = 0xc0606610

	apiVersion       = 0xaa
	flagUserModeOnly = 1
	// MISSING_SHMEM, THREAD_ID, MINOR_SHMEM, WP_HUGETLBFS_SHMEM, WP_UNPOPULATED and WP_ASYNC.
	requiredFeatures = 1<<5 | 1<<8 | 1<<10 | 1<<12 | 1<<13 | 1<<15

	registerModeMissing      = 1
	registerModeWriteProtect = 2
	registerModeMinor        = 4
	writeProtectModeProtect  = 1
	// installModeWriteProtect is both UFFDIO_COPY_MODE_WP and UFFDIO_CONTINUE_MODE_WP.
	installModeWriteProtect = 2

	eventPageFault    = 0x12
	faultMessageBytes = 32

	// PM_SCAN_WP_MATCHING and PM_SCAN_CHECK_WPASYNC.
	scanFlagProtect    = 1
	scanFlagCheckAsync = 2
	categoryWritten    = 2
	// scanVectorLength equals the kernel's internal buffer. With a longer vector, walk_end can
	// lie before the last returned range.
	scanVectorLength = 512
)

type addressRange struct{ start, length uint64 }

type scanArguments struct {
	size, flags, start, end, walkEnd                              uint64
	vector                                                        *[scanVectorLength]scannedRange
	vectorLength, maxPages                                        uint64
	categoryInverted, categoryMask, categoryAnyOfMask, returnMask uint64
}

// scannedRange is struct page_region, whose last field is the categories.
type scannedRange struct{ start, end, _ uint64 }

var scanVectors = sync.Pool{New: func() any { return new([scanVectorLength]scannedRange) }}

// guestMapping operates on the page tables of a guest process.
type guestMapping struct {
	userfaultfd     *os.File
	pagemap         *os.File
	extent          addressRange
	hasSecondaryMMU bool
}

// openGuestMapping write-protects the whole mapping, so that the first scan does not report
// untouched pages.
func openGuestMapping(mapping driver.Mapping, sizeBytes int64) (*guestMapping, error) {
	// The handshake precedes the duplication: until then the descriptor polls as POLLERR, which
	// the runtime's poller would record as a permanent error.
	if err := enableFeatures(mapping.Userfaultfd); err != nil {
		return nil, err
	}
	g, err := openGuestFiles(mapping, sizeBytes)
	if err != nil {
		return nil, err
	}
	if err := g.enableTracking(); err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func openGuestFiles(mapping driver.Mapping, sizeBytes int64) (*guestMapping, error) {
	userfaultfd, err := duplicateNonblocking(mapping.Userfaultfd)
	if err != nil {
		return nil, fmt.Errorf("duplicate userfaultfd: %w", err)
	}
	pagemap, err := os.Open(fmt.Sprintf("/proc/%d/pagemap", mapping.PID))
	if err != nil {
		return nil, errors.Join(err, userfaultfd.Close())
	}
	return &guestMapping{userfaultfd, pagemap, addressRange{uint64(mapping.Address), uint64(sizeBytes)}, mapping.HasSecondaryMMU}, nil
}

func (g *guestMapping) enableTracking() error {
	if err := registerRange(g.userfaultfd, g.extent, registerModeWriteProtect); err != nil {
		return err
	}
	return processInParallel(uint32(g.extent.length/PageSize), scanThreadCount, func(first, end uint32) error {
		return g.protectRange(g.getRange(first, end-first))
	})
}

func (g *guestMapping) protectRange(extent addressRange) error {
	arguments := struct {
		extent addressRange
		mode   uint64
	}{extent, writeProtectModeProtect}
	_, err := callIoctl(g.userfaultfd, ioctlWriteProtect, unsafe.Pointer(&arguments))
	return os.NewSyscallError("UFFDIO_WRITEPROTECT", err)
}

func duplicateNonblocking(file *os.File) (*os.File, error) {
	connection, err := file.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	var duplicateErr error
	err = connection.Control(func(descriptor uintptr) {
		if duplicateErr = unix.SetNonblock(int(descriptor), true); duplicateErr == nil {
			duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	if err = errors.Join(err, duplicateErr); err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(duplicate), "userfaultfd"), nil
}

func callIoctl(file *os.File, request uintptr, arguments unsafe.Pointer) (int, error) {
	connection, err := file.SyscallConn()
	if err != nil {
		return 0, err
	}
	var result uintptr
	var errno unix.Errno
	if err := connection.Control(func(descriptor uintptr) {
		result, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, request, uintptr(arguments))
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}

func (g *guestMapping) getRange(first, count uint32) addressRange {
	return addressRange{g.extent.start + uint64(first)*PageSize, uint64(count) * PageSize}
}

func (g *guestMapping) getPage(address uint64) uint32 {
	return uint32((address - g.extent.start) / PageSize)
}

func registerRange(userfaultfd *os.File, extent addressRange, mode uint64) error {
	arguments := struct {
		extent       addressRange
		mode, ioctls uint64
	}{extent: extent, mode: mode}
	_, err := callIoctl(userfaultfd, ioctlRegister, unsafe.Pointer(&arguments))
	return os.NewSyscallError("UFFDIO_REGISTER", err)
}

// scanRange sets the bits of the written pages in [first, end). With scanFlagProtect, the kernel
// would invalidate the whole range in a secondary MMU, once for each filled vector.
func (g *guestMapping) scanRange(first, end uint32, written *Bitmap, shouldProtect bool) error {
	extent := g.getRange(first, end-first)
	vector := scanVectors.Get().(*[scanVectorLength]scannedRange)
	defer scanVectors.Put(vector)
	arguments := &scanArguments{
		size:         uint64(unsafe.Sizeof(scanArguments{})),
		flags:        scanFlagCheckAsync,
		start:        extent.start,
		end:          extent.start + extent.length,
		vector:       vector,
		vectorLength: scanVectorLength,
		categoryMask: categoryWritten,
		returnMask:   categoryWritten,
	}
	if shouldProtect && !g.hasSecondaryMMU {
		arguments.flags |= scanFlagProtect
	}
	for arguments.start < arguments.end {
		count, err := callIoctl(g.pagemap, ioctlPagemapScan, unsafe.Pointer(arguments))
		if err != nil {
			return os.NewSyscallError("PAGEMAP_SCAN", err)
		}
		for _, scanned := range arguments.vector[:count] {
			written.setRange(g.getPage(scanned.start), g.getPage(scanned.end))
			if shouldProtect && g.hasSecondaryMMU {
				if err := g.protectRange(addressRange{scanned.start, scanned.end - scanned.start}); err != nil {
					return err
				}
			}
		}
		arguments.start = arguments.walkEnd
	}
	return nil
}

// verifyAlive fails if the guest's address space is gone, in which case a scan may have succeeded
// without reporting the last writes.
func (g *guestMapping) verifyAlive() error {
	var entry [8]byte
	if _, err := g.pagemap.ReadAt(entry[:], int64(g.extent.start/PageSize)*int64(len(entry))); err != nil {
		return fmt.Errorf("guest process has exited: read %s: %w", g.pagemap.Name(), err)
	}
	return nil
}

func getInstallMode(clean bool) uint64 {
	if clean {
		return installModeWriteProtect
	}
	return 0
}

// continueRun maps pages of the memfd, skipping those that are already mapped.
func (g *guestMapping) continueRun(first, count uint32, clean bool) error {
	for end := first + count; first < end; {
		arguments := struct {
			extent      addressRange
			mode        uint64
			mappedBytes int64
		}{extent: g.getRange(first, end-first), mode: getInstallMode(clean)}
		_, err := callIoctl(g.userfaultfd, ioctlContinue, unsafe.Pointer(&arguments))
		switch {
		case err == nil:
			return nil
		case errors.Is(err, unix.EAGAIN):
			first += uint32(max(arguments.mappedBytes, 0) / PageSize)
		case errors.Is(err, unix.EEXIST):
			extent := g.getRange(first, 1)
			if _, err := callIoctl(g.userfaultfd, ioctlWake, unsafe.Pointer(&extent)); err != nil {
				return os.NewSyscallError("UFFDIO_WAKE", err)
			}
			first++
		default:
			return os.NewSyscallError("UFFDIO_CONTINUE", err)
		}
	}
	return nil
}

// copyIntoHoles allocates, fills and maps pages from address on, and returns the number of bytes
// copied. It stops with EEXIST at a page that has storage.
func copyIntoHoles(userfaultfd *os.File, address uint64, data []byte, mode uint64) (int, error) {
	for offset := 0; ; {
		arguments := struct {
			destination  uint64
			source       *byte
			length, mode uint64
			copiedBytes  int64
		}{destination: address + uint64(offset), source: &data[offset], length: uint64(len(data) - offset), mode: mode}
		_, err := callIoctl(userfaultfd, ioctlCopy, unsafe.Pointer(&arguments))
		offset += int(max(arguments.copiedBytes, 0))
		if !errors.Is(err, unix.EAGAIN) {
			return offset, os.NewSyscallError("UFFDIO_COPY", err)
		}
	}
}

func getAddress(data []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&data[0]))) }

// openLocalUserfaultfd enables UFFDIO_COPY on a mapping of this process. No page is ever
// write-protected, so the descriptor reports no faults.
func openLocalUserfaultfd(mapping []byte) (*os.File, error) {
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|flagUserModeOnly, 0, 0)
	if errno != 0 {
		return nil, os.NewSyscallError("userfaultfd", errno)
	}
	userfaultfd := os.NewFile(descriptor, "userfaultfd")
	err := enableFeatures(userfaultfd)
	if err == nil {
		err = registerRange(userfaultfd, addressRange{getAddress(mapping), uint64(len(mapping))}, registerModeWriteProtect)
	}
	if err != nil {
		return nil, errors.Join(err, userfaultfd.Close())
	}
	return userfaultfd, nil
}

func enableFeatures(userfaultfd *os.File) error {
	arguments := struct{ api, features, ioctls uint64 }{api: apiVersion, features: requiredFeatures}
	if _, err := callIoctl(userfaultfd, ioctlAPI, unsafe.Pointer(&arguments)); err != nil {
		return fmt.Errorf("UFFDIO_API with features %#x, which need Linux 6.7: %w", requiredFeatures, err)
	}
	return nil
}

// readFaults returns when the userfaultfd is closed.
func (g *guestMapping) readFaults(handleFault func(Fault)) {
	buffer := make([]byte, 64*faultMessageBytes)
	for {
		length, err := g.userfaultfd.Read(buffer)
		if err != nil {
			return
		}
		for messages := buffer[:length]; len(messages) >= faultMessageBytes; messages = messages[faultMessageBytes:] {
			address := binary.NativeEndian.Uint64(messages[16:])
			if messages[0] == eventPageFault && address-g.extent.start < g.extent.length {
				handleFault(Fault{Page: g.getPage(address), Thread: binary.NativeEndian.Uint32(messages[24:])})
			}
		}
	}
}

func (g *guestMapping) close() {
	_ = g.userfaultfd.Close()
	_ = g.pagemap.Close()
}
