//go:build cluster

package cluster

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
)

// guestConnection is a RESP connection to a guest.
type guestConnection struct {
	*net.TCPConn
	reader *bufio.Reader
}

// dialGuest connects from source, or from the default address if source is the zero value.
func dialGuest(vm *evacv1.VM, source netip.Addr) (*guestConnection, error) {
	dialer := net.Dialer{Timeout: 2 * time.Second, LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}
	connection, err := dialer.Dial("tcp", net.JoinHostPort(vm.Address, "6379"))
	if err != nil {
		return nil, err
	}
	return &guestConnection{connection.(*net.TCPConn), bufio.NewReader(connection)}, nil
}

func connectToGuest(t *testing.T, vm *evacv1.VM, source netip.Addr) (connection *guestConnection) {
	t.Helper()
	waitUntil(t, "the guest accepts a connection", func() (err error) {
		connection, err = dialGuest(vm, source)
		return err
	})
	t.Cleanup(func() { connection.Close() })
	return connection
}

func (c *guestConnection) sendCommand(arguments ...any) error {
	request := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		text := fmt.Sprint(argument)
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(text), text)
	}
	_, err := c.Write(request)
	return err
}

// executeCommand returns the reply without its framing. An error reply becomes an error.
func (c *guestConnection) executeCommand(timeout time.Duration, arguments ...any) (string, error) {
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return "", err
	}
	if err := c.sendCommand(arguments...); err != nil {
		return "", err
	}
	line, err := c.reader.ReadString('\n')
	if err != nil {
		return "", err
	}
	switch text := strings.TrimSpace(line[1:]); line[0] {
	case '+', ':':
		return text, nil
	case '$':
		if length, err := strconv.Atoi(text); err == nil && length >= 0 {
			data := make([]byte, length+2)
			_, err = io.ReadFull(c.reader, data)
			return string(data[:length]), err
		}
	}
	return "", fmt.Errorf("command %v returned %q", arguments, line)
}

func (c *guestConnection) getReply(t *testing.T, arguments ...any) string {
	t.Helper()
	reply, err := c.executeCommand(waitTimeout, arguments...)
	requireNoError(t, err)
	return reply
}

// writerBlockCount is the number of blocks, from block 0, that a diskWriter overwrites in turn.
const writerBlockCount = 256

// diskWriter writes unique values to a VM's disk, and reconnects after every error.
type diskWriter struct {
	t                 *testing.T
	vm                *evacv1.VM
	stopWriting       func()
	acknowledgedCount atomic.Int64
	// acknowledged holds each block's last acknowledged value, and unacknowledged the values whose
	// writes may take effect at any time. The goroutine owns both until stopWriting returns.
	acknowledged   [writerBlockCount]string
	unacknowledged [writerBlockCount][]string
}

// startDiskWriter returns when every block has been written.
func startDiskWriter(t *testing.T, vm *evacv1.VM) *diskWriter {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	w := &diskWriter{t: t, vm: vm, stopWriting: func() { cancel(); group.Wait() }}
	t.Cleanup(w.stopWriting)
	group.Go(func() {
		for sequence := 0; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			connection, err := dialGuest(vm, netip.Addr{})
			if err != nil {
				continue
			}
			for ; err == nil && ctx.Err() == nil; sequence++ {
				block, value := sequence%writerBlockCount, fmt.Sprintf("%s-%d", vm.Spec.Name, sequence)
				if _, err = connection.executeCommand(5*time.Second, "DISK.WRITE", block, value); err != nil {
					w.unacknowledged[block] = append(w.unacknowledged[block], value)
				} else {
					w.acknowledged[block] = value
					w.acknowledgedCount.Add(1)
					time.Sleep(time.Millisecond)
				}
			}
			connection.Close()
		}
	})
	w.waitForWrites(writerBlockCount)
	return w
}

// waitForWrites waits until writeCount further writes are acknowledged.
func (w *diskWriter) waitForWrites(writeCount int64) {
	w.t.Helper()
	expectedCount := w.acknowledgedCount.Load() + writeCount
	waitUntil(w.t, "writes are acknowledged", func() error {
		if count := w.acknowledgedCount.Load(); count < expectedCount {
			return fmt.Errorf("VM %s acknowledged %d of %d writes", w.vm.Spec.Name, count, expectedCount)
		}
		return nil
	})
}

// verifyBlocks stops the writer and reads every block back. Call stopWriting before the VM can
// recover from a fault, or else new writes can hide the loss of old ones.
func (w *diskWriter) verifyBlocks() {
	w.t.Helper()
	w.stopWriting()
	connection := connectToGuest(w.t, w.vm, netip.Addr{})
	for block, expected := range w.acknowledged {
		if value := connection.getReply(w.t, "DISK.READ", block); value != expected && !slices.Contains(w.unacknowledged[block], value) {
			w.t.Fatalf("block %d of VM %s is %q, expected %q or one of the unacknowledged values %q", block, w.vm.Spec.Name, value, expected, w.unacknowledged[block])
		}
	}
}
