// Package processtest gives tests a guest binary and a private network to run it in.
package processtest

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"evac/internal/vm/driver"
)

const guestPathVariable = "EVAC_TEST_GUEST_PATH"

// GetGuestPath returns the guest binary that RunInNamespace built, or "" outside its namespace.
func GetGuestPath() string { return os.Getenv(guestPathVariable) }

// RunInNamespace builds the guest and runs the test binary again in a new network namespace.
// defaultFlags precede the flags of this process, which override them.
func RunInNamespace(defaultFlags ...string) error {
	directory, err := os.MkdirTemp("", "evac-guest-test")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	guestPath := filepath.Join(directory, "evac-guest")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", guestPath, "evac/cmd/evac-guest")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build evac-guest: %w: %s", err, output)
	}
	tests := exec.Command("/proc/self/exe", slices.Concat(defaultFlags, os.Args[1:])...)
	tests.Env = append(os.Environ(), guestPathVariable+"="+guestPath)
	tests.Stdout, tests.Stderr = os.Stdout, os.Stderr
	tests.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Getuid() != 0 {
		tests.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		tests.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		tests.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	if err := tests.Run(); err != nil {
		return fmt.Errorf("run tests in a network namespace: %w", err)
	}
	return nil
}

// CreateTUN creates a TUN device with the address 10.200.subnet.1/24, which t closes.
func CreateTUN(t testing.TB, subnet byte) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if os.IsPermission(err) || os.IsNotExist(err) {
		t.Skipf("open /dev/net/tun: %v", err)
	}
	requireNoError(t, err)
	request, err := unix.NewIfreq(fmt.Sprintf("guest%d", subnet))
	requireNoError(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	requireNoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	tun := os.NewFile(uintptr(descriptor), "tun")
	t.Cleanup(func() { tun.Close() })
	link, err := netlink.LinkByName(request.Name())
	requireNoError(t, err)
	requireNoError(t, netlink.LinkSetMTU(link, driver.MTU))
	requireNoError(t, netlink.LinkSetTxQLen(link, 10000))
	requireNoError(t, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(10, 200, subnet, 1), Mask: net.CIDRMask(24, 32)}}))
	requireNoError(t, netlink.LinkSetUp(link))
	return tun
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
