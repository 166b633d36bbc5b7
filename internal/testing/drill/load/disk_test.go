package load

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/vishvananda/netlink"

	"evac/internal/testing/drill/history"
)

// lateWriteGuest serves a disk of one block. It delays a write until the first DISK.HASH, and so past the final read.
type lateWriteGuest struct {
	ctx               context.Context
	client            *diskClient
	hashRequested     chan struct{}
	signalHashRequest func()
	mu                sync.Mutex
	block             []byte
}

func (g *lateWriteGuest) serveConnection(socket net.Conn) {
	defer socket.Close()
	for reader := bufio.NewReader(socket); ; {
		arguments, err := readArguments(reader)
		if err != nil {
			return
		}
		if _, err := io.WriteString(socket, g.executeCommand(arguments)); err != nil {
			return
		}
	}
}

func readArguments(reader *bufio.Reader) (arguments [][]byte, err error) {
	var count, length int
	for _, err = fmt.Fscanf(reader, "*%d\n", &count); err == nil && len(arguments) < count; {
		if _, err = fmt.Fscanf(reader, "$%d\n", &length); err == nil {
			data := make([]byte, length+len("\r\n"))
			_, err = io.ReadFull(reader, data)
			arguments = append(arguments, data[:length])
		}
	}
	return arguments, err
}

func (g *lateWriteGuest) executeCommand(arguments [][]byte) string {
	command := string(arguments[0])
	switch command {
	case "DISK.WRITE":
		select {
		case <-g.hashRequested:
		case <-g.ctx.Done():
		}
	case "DISK.HASH":
		g.signalHashRequest()
		waitUntil(g.ctx, func() bool { return g.client.inFlightCount.Load() == 0 })
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var result string
	switch command {
	case "DISK.WRITE":
		g.block = arguments[2]
		return "+OK\r\n"
	case "DISK.READ":
		result = string(g.block)
	case "DISK.HASH":
		result = fmt.Sprintf("%016x", hashBlock(0, g.block))
	}
	return "$" + strconv.Itoa(len(result)) + "\r\n" + result + "\r\n"
}

func TestDiskCheckRepeatsAfterALateWrite(t *testing.T) {
	loopback, err := netlink.LinkByName("lo")
	requireNoError(t, err)
	requireNoError(t, netlink.LinkSetUp(loopback))
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	ctx, output := t.Context(), newQueue[workerOutput]()
	s := &session{
		worker: &worker{output: output, payloadBytes: make([]byte, 2*maxPayloadBytes)}, dialContext: ctx, connections: map[*connection]struct{}{},
		vm: VM{Name: testVMName, Address: listener.Addr().(*net.TCPAddr).AddrPort(), DiskBytes: blockBytes, DiskUsedBytes: blockBytes},
	}
	context.AfterFunc(ctx, s.abortConnections)
	client := newDiskClient(s)
	guest := &lateWriteGuest{ctx: ctx, client: client, hashRequested: make(chan struct{}), block: client.content.buildBlock(0, 0)}
	guest.signalHashRequest = sync.OnceFunc(func() { close(guest.hashRequested) })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go guest.serveConnection(socket)
		}
	}()
	client.pool.resizePool(minDiskConnections)
	waitUntil(ctx, func() bool {
		return client.pool.isFull() && !slices.ContainsFunc(s.listConnections(), func(c *connection) bool {
			_, pendingCount, _ := c.getState()
			return pendingCount > 0
		})
	})

	client.sendOperation(history.DiskOperation{VM: testVMName, Write: true})
	requireNoError(t, client.checkDisk(ctx))

	var checks []history.SeedCheck
	var readValues []uint64
	records, _ := output.popAll(ctx.Done())
	for _, next := range records {
		if check, isCheck := next.record.(history.SeedCheck); isCheck {
			checks = append(checks, check)
		} else if operation, isOperation := next.record.(history.DiskOperation); isOperation && operation.Final {
			readValues = append(readValues, operation.Value)
		}
	}
	if !slices.Equal(readValues, []uint64{0, 1}) || len(checks) != 1 || checks[0].Actual != checks[0].Expected {
		t.Errorf("the final reads have the values %v and the checks are %+v, expected [0 1] and one check with equal hashes", readValues, checks)
	}
}
