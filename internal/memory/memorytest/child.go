package memorytest

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"evac/internal/memory"
)

const (
	memoryDescriptor    = 3
	socketDescriptor    = 4
	userfaultfdUserMode = 1
	sweepThreadCount    = 8
)

type page [memory.PageSize / 8]uint64

// child is the state of the guest process.
type child struct {
	pages      []page
	writers    *errgroup.Group
	isPausing  atomic.Bool
	writeCount atomic.Uint64
}

// RunIfGuest does not return if the process was started by StartGuest.
func RunIfGuest() {
	size, err := strconv.Atoi(os.Getenv(sizeVariable))
	if err != nil {
		return
	}
	fmt.Fprintln(os.Stderr, "test guest:", serveCommands(size))
	os.Exit(1)
}

func serveCommands(size int) error {
	mapping, err := unix.Mmap(memoryDescriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	userfaultfd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC|userfaultfdUserMode, 0, 0)
	if errno != 0 {
		return os.NewSyscallError("userfaultfd", errno)
	}
	if err := unix.Sendmsg(socketDescriptor, []byte{0}, unix.UnixRights(int(userfaultfd)), nil, 0); err != nil {
		return err
	}
	guest := &child{pages: unsafe.Slice((*page)(unsafe.Pointer(&mapping[0])), size/memory.PageSize)}
	socket := os.NewFile(socketDescriptor, "socket")
	decoder, encoder := json.NewDecoder(socket), json.NewEncoder(socket)
	for {
		var command request
		if err := decoder.Decode(&command); err != nil {
			return err
		}
		value, err := guest.executeCommand(command)
		reply := response{Value: value}
		if err != nil {
			reply.Error = err.Error()
		}
		if err := encoder.Encode(reply); err != nil {
			return err
		}
	}
}

func (c *child) executeCommand(command request) (uint64, error) {
	workload := command.Workload
	switch command.Command {
	case "address":
		return uint64(uintptr(unsafe.Pointer(&c.pages[0]))), nil
	case "fill":
		return sumInParallel(workload.PageCount, func(index int) (uint64, error) { return 1, c.rewritePage(index * workload.Stride) })
	case "verify":
		return sumInParallel(len(c.pages), c.verifyPage)
	case "run":
		c.isPausing.Store(false)
		c.writers = &errgroup.Group{}
		for thread := range workload.ThreadCount {
			c.writers.Go(func() error { return c.runWriter(workload, thread) })
		}
		return 0, nil
	case "pause":
		c.isPausing.Store(true)
		err := c.writers.Wait()
		return c.writeCount.Swap(0), err
	}
	return 0, errors.New("unknown command")
}

func sumInParallel(count int, compute func(index int) (uint64, error)) (uint64, error) {
	var total atomic.Uint64
	var group errgroup.Group
	for thread := range sweepThreadCount {
		group.Go(func() error {
			var sum uint64
			for index := count * thread / sweepThreadCount; index < count*(thread+1)/sweepThreadCount; index++ {
				value, err := compute(index)
				if err != nil {
					return err
				}
				sum += value
			}
			total.Add(sum)
			return nil
		})
	}
	err := group.Wait()
	return total.Load(), err
}

// runWriter writes to the pages whose position in the working set is congruent to thread.
func (c *child) runWriter(workload Workload, thread int) error {
	start, count := time.Now(), 0
	for !c.isPausing.Load() {
		if workload.PagesPerSecond > 0 && float64(count*workload.ThreadCount) > time.Since(start).Seconds()*float64(workload.PagesPerSecond) {
			time.Sleep(200 * time.Microsecond)
			continue
		}
		index := (rand.IntN(workload.PageCount/workload.ThreadCount)*workload.ThreadCount + thread) * workload.Stride
		if err := c.rewritePage(index); err != nil {
			return err
		}
		count++
	}
	c.writeCount.Add(uint64(count))
	return nil
}

// computeWord returns an incompressible word of a page with a non-zero writeCount.
func computeWord(pageIndex, wordIndex int, writeCount uint64) uint64 {
	value := (uint64(pageIndex)<<32 + writeCount<<9 + uint64(wordIndex)) * 0x9e3779b97f4a7c15
	return (value ^ value>>29) * 0xbf58476d1ce4e5b9
}

// rewritePage verifies a page that was written before, so that a write cannot hide corruption.
// Its first access is a store, which avoids a second fault.
//
//go:norace
func (c *child) rewritePage(index int) error {
	content := &c.pages[index]
	content[0]++
	writeCount := content[0]
	for word := 1; word < len(content); word++ {
		if writeCount > 1 && content[word] != computeWord(index, word, writeCount-1) {
			return fmt.Errorf("page %d is torn at word %d before write %d", index, word, writeCount)
		}
		content[word] = computeWord(index, word, writeCount)
	}
	return nil
}

//go:norace
func (c *child) verifyPage(index int) (uint64, error) {
	content := &c.pages[index]
	writeCount := content[0]
	for word := 1; word < len(content); word++ {
		var expected uint64
		if writeCount > 0 {
			expected = computeWord(index, word, writeCount)
		}
		if content[word] != expected {
			return 0, fmt.Errorf("page %d is torn at word %d after write %d", index, word, writeCount)
		}
	}
	return writeCount, nil
}
