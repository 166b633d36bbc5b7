// Package memorytest runs a minimal guest in a child process, for tests of real regions.
//
// Every non-zero page starts with its write count, from which the rest of the page is derived.
// Verify therefore detects a torn page by its content, and a stale or lost page by the sum of the
// counts.
package memorytest

import (
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"evac/internal/memory"
	"evac/internal/vm/driver"
)

const sizeVariable = "EVAC_MEMORYTEST_SIZE"

// Workload makes ThreadCount threads rewrite random pages among the first PageCount multiples of
// Stride.
type Workload struct {
	ThreadCount int
	PageCount   int
	Stride      int
	// PagesPerSecond is the total rate. Zero means no limit.
	PagesPerSecond int
}

type request struct {
	Command  string
	Workload Workload
}

type response struct {
	Value uint64
	Error string
}

// Guest is a child process that has mapped Region. Its methods are not safe for concurrent use.
type Guest struct {
	Region  *memory.Region
	test    testing.TB
	process *exec.Cmd
	encoder *json.Encoder
	decoder *json.Decoder
}

// StartGuest returns an idle guest on a new, attached region. The TestMain of the calling package
// must call RunIfGuest. The guest and the region end with the test.
func StartGuest(test testing.TB, sizeBytes int64) *Guest {
	test.Helper()
	return StartGuestWithMMU(test, sizeBytes, false)
}

// StartGuestWithMMU is StartGuest with a value for driver.Mapping.HasSecondaryMMU.
func StartGuestWithMMU(test testing.TB, sizeBytes int64, hasSecondaryMMU bool) *Guest {
	test.Helper()
	requireSuccess := func(err error) {
		test.Helper()
		if err != nil {
			test.Fatalf("start guest of %d bytes: %v", sizeBytes, err)
		}
	}
	region, err := memory.NewRegion("test", sizeBytes)
	requireSuccess(err)
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	requireSuccess(err)
	local, remote := os.NewFile(uintptr(sockets[0]), "local"), os.NewFile(uintptr(sockets[1]), "remote")
	process := exec.Command("/proc/self/exe")
	process.Env = append(os.Environ(), sizeVariable+"="+strconv.FormatInt(sizeBytes, 10))
	process.ExtraFiles, process.Stderr = []*os.File{region.GetFile(), remote}, os.Stderr
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started, closed := make(chan error), make(chan struct{})
	test.Cleanup(func() { close(closed) })
	go func() {
		// Pdeathsig refers to this thread, which another goroutine could otherwise end.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- process.Start()
		<-closed
	}()
	requireSuccess(<-started)
	requireSuccess(remote.Close())
	guest := &Guest{region, test, process, json.NewEncoder(local), json.NewDecoder(local)}
	test.Cleanup(func() {
		guest.Close()
		_ = local.Close()
	})

	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	requireSuccess(err)
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	requireSuccess(err)
	if len(messages) != 1 {
		test.Fatalf("guest sent %d control messages, expected 1", len(messages))
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	requireSuccess(err)
	userfaultfd := os.NewFile(uintptr(descriptors[0]), "userfaultfd")
	defer userfaultfd.Close()
	address := uintptr(guest.callCommand("address", Workload{}))
	requireSuccess(region.Attach(driver.Mapping{PID: process.Process.Pid, Address: address, Userfaultfd: userfaultfd, HasSecondaryMMU: hasSecondaryMMU}))
	return guest
}

func (g *Guest) callCommand(command string, workload Workload) uint64 {
	g.test.Helper()
	var reply response
	err := g.encoder.Encode(request{command, workload})
	if err == nil {
		err = g.decoder.Decode(&reply)
	}
	if err != nil || reply.Error != "" {
		g.test.Fatalf("guest command %s: %v %s", command, err, reply.Error)
	}
	return reply.Value
}

// Fill writes once to each of the first pageCount multiples of stride, and returns pageCount.
func (g *Guest) Fill(pageCount, stride int) uint64 {
	g.test.Helper()
	return g.callCommand("fill", Workload{PageCount: pageCount, Stride: stride})
}

// Run starts the workload.
func (g *Guest) Run(workload Workload) {
	g.test.Helper()
	g.callCommand("run", workload)
}

// Pause stops the workload and returns its number of page writes since Run.
func (g *Guest) Pause() uint64 {
	g.test.Helper()
	return g.callCommand("pause", Workload{})
}

// Verify reads every page of a paused guest, and fails the test unless the pages are intact and
// hold expectedWriteCount writes.
func (g *Guest) Verify(expectedWriteCount uint64) {
	g.test.Helper()
	if writeCount := g.callCommand("verify", Workload{}); writeCount != expectedWriteCount {
		g.test.Fatalf("memory holds %d page writes, expected %d", writeCount, expectedWriteCount)
	}
}

// Kill ends the process and leaves the region open.
func (g *Guest) Kill() {
	_ = g.process.Process.Kill()
	_ = g.process.Wait()
}

// Close ends the process and returns when the memory is free.
func (g *Guest) Close() {
	g.Kill()
	_ = g.Region.Close()
	<-g.Region.Released()
}
