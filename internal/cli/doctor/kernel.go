package doctor

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/userfaultfd.h and linux/fs.h, as package memory uses them.
const (
	userfaultfdUserModeOnly = 1
	userfaultfdAPIVersion   = 0xaa
	// MISSING_SHMEM, THREAD_ID, MINOR_SHMEM, WP_HUGETLBFS_SHMEM, WP_UNPOPULATED and WP_ASYNC.
	userfaultfdFeatures = 1<<5 | 1<<8 | 1<<10 | 1<<12 | 1<<13 | 1<<15
	ioctlUserfaultfdAPI = 0xc018aa3f
	ioctlPagemapScan    = 0xc0606610
	// scanArgumentCount is the number of 64-bit fields of struct pm_scan_arg. The first is its size.
	scanArgumentCount = 12
)

func getKernelRelease() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // It fails only for an invalid pointer.
	return unix.ByteSliceToString(name.Release[:])
}

func callIoctl(descriptor, request uintptr, name string, arguments []uint64) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(&arguments[0]))); errno != 0 {
		return fmt.Errorf("%s on Linux %s: %w", name, getKernelRelease(), errno)
	}
	return nil
}

func checkUserfaultfd() Result {
	const name = "userfaultfd"
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userfaultfdUserModeOnly, 0, 0)
	if errno != 0 {
		return newResult(name, "", os.NewSyscallError(name, errno), StatusFail,
			"use a kernel with CONFIG_USERFAULTFD; in a container, allow the userfaultfd system call in the seccomp profile")
	}
	defer unix.Close(int(descriptor))
	err := callIoctl(descriptor, ioctlUserfaultfdAPI, "UFFDIO_API", []uint64{userfaultfdAPIVersion, userfaultfdFeatures, 0})
	return newResult(name, "asynchronous write protection and minor faults on Linux "+getKernelRelease(), err, StatusFail,
		"boot Linux 6.7 or later with CONFIG_PTE_MARKER_UFFD_WP")
}

// checkPagemapScan scans an empty range.
func checkPagemapScan() Result {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err == nil {
		defer pagemap.Close()
		arguments := [scanArgumentCount]uint64{8 * scanArgumentCount}
		err = callIoctl(pagemap.Fd(), ioctlPagemapScan, "PAGEMAP_SCAN", arguments[:])
	}
	return newResult("PAGEMAP_SCAN", "available", err, StatusFail, "boot Linux 6.7 or later with CONFIG_PROC_PAGE_MONITOR")
}

func checkMemfd() Result {
	descriptor, err := unix.MemfdCreate("evac-doctor", unix.MFD_CLOEXEC)
	if err == nil {
		err = unix.Close(descriptor)
	}
	return newResult("memfd", "available", os.NewSyscallError("memfd_create", err), StatusFail, "use a kernel with CONFIG_MEMFD_CREATE")
}

// checkTUN also examines the mode for a gateway, because root can open what the service's user cannot.
func checkTUN(role Role) Result {
	const path = "/dev/net/tun"
	device, err := os.OpenFile(path, os.O_RDWR, 0)
	if err == nil {
		err = device.Close()
	}
	if info, statErr := os.Stat(path); err == nil && statErr == nil && role == RoleGateway && info.Mode().Perm()&0o006 != 0o006 {
		return newResult("TUN device", "", fmt.Errorf("%s has mode %o, so the user of evac-gateway.service may be unable to open it", path, info.Mode().Perm()),
			StatusWarn, "install udev, which sets the usual mode 666, or run the gateway as root")
	}
	fix := "sudo modprobe tun; in a container, add the device " + path
	if errors.Is(err, os.ErrPermission) {
		fix = "run with sudo, or install udev, which gives " + path + " the usual mode 666"
	}
	return newResult("TUN device", path, err, StatusFail, fix)
}

func checkClock() Result {
	state, err := unix.Adjtimex(&unix.Timex{})
	if err == nil && state == unix.TIME_ERROR {
		err = errors.New("not synchronized; certificates, tokens and the order of events depend on it")
	}
	return newResult("clock", "synchronized", err, StatusWarn, "run chrony or systemd-timesyncd")
}
