package process_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/zeebo/xxh3"
)

func TestCommandReplies(t *testing.T) {
	t.Parallel()
	c := startVM(t, 4<<20, 0, nil).connectClient()
	large := strings.Repeat("x", 64<<10)
	for _, step := range [][]string{
		{"+PONG", "ping"},
		{"", "ECHO", ""},
		{"$-1", "GET", "a"},
		{":1", "INCR", "a"},
		{"+OK", "SET", "a", "-9223372036854775808"},
		{":-9223372036854775807", "INCR", "a"},
		{"+OK", "SET", "a", "9223372036854775807"},
		{"-ERR value is not an integer or out of range", "INCR", "a"},
		{"+OK", "SET", "a", large},
		{"+OK", "SET", "b", large},
		{"-OOM the key-value store is full", "SET", "c", large},
		{large, "GET", "a"},
		{":2", "DEL", "a", "b", "c"},
		{"+OK", "SET", "", ""},
		{":1", "EXISTS", "", "a"},
		{":1", "DBSIZE"},
		{"-ERR unknown command 'A??B', or wrong arguments for it", "a\r\nb"},
		{"-ERR unknown option \"zero\"", "VM.WORKLOAD", "dirty_rate", "1", "zero", "1"},
		{"+OK", "DISK.WRITE", "4095", "a\x00b"},
		{"a\x00b", "DISK.READ", "4095"},
		{"", "DISK.READ", "0"},
		{"-ERR block range ends beyond the disk", "DISK.READ", "4096"},
		{"-ERR block range ends beyond the disk", "DISK.HASH", "1", "18446744073709551615"},
		{"-ERR value is longer than 4096 bytes", "DISK.WRITE", "0", large[:4097]},
		{"0000000000000000", "DISK.HASH", "0", "0"},
	} {
		c.expectReply(t, step[0], step[1:]...)
	}
	if info := c.runCommand("VM.INFO"); !strings.HasPrefix(info, "name:vm-0\r\nboot_id:0123456789abcdef\r\nhost:host-a\r\nepoch:1\r\n") {
		t.Errorf("VM.INFO returned %q", info)
	}
	_, err := c.Write([]byte("*1\r\n$99999999\r\n"))
	requireNoError(t, err)
	if replies := c.readReply() + c.readReply(); replies != "-ERR Protocol error: command exceeds the size limitI/O error: EOF" {
		t.Errorf("oversized command returned %q", replies)
	}
}

func TestDiskCommandsContinueAcrossMigrations(t *testing.T) {
	t.Parallel()
	const firstBlock, blockCount, seed, writerCount = 300, 3001, 42, 200
	vm := startVM(t, 16<<20, 0, nil)
	var expectedHash uint64
	for block := uint64(firstBlock); block < firstBlock+blockCount; block++ {
		var data []byte
		for generator := rand.NewPCG(seed, block); len(data) < pageSize; {
			data = binary.LittleEndian.AppendUint64(data, generator.Uint64())
		}
		expectedHash ^= xxh3.HashSeed(data, block)
	}
	var clients []*client
	for range writerCount + 1 {
		clients = append(clients, vm.connectClient())
	}
	vm.runDuringMigrations(func() {
		var group sync.WaitGroup
		defer group.Wait()
		for index, c := range clients[1:] {
			group.Go(func() {
				for round := range 8 {
					value := createPayload(index, round, 1000) + "."
					c.expectReply(t, "+OK", "DISK.WRITE", strconv.Itoa(index), value)
					c.expectReply(t, value, "DISK.READ", strconv.Itoa(index))
				}
			})
		}
		for range 3 {
			clients[0].expectReply(t, "+OK", "DISK.FILL", strconv.Itoa(firstBlock), strconv.Itoa(blockCount), strconv.Itoa(seed))
			clients[0].expectReply(t, fmt.Sprintf("%016x", expectedHash), "DISK.HASH", strconv.Itoa(firstBlock), strconv.Itoa(blockCount))
		}
	})
}

func TestPendingWriteIsReissuedOnlyByNewProcess(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 4<<20, 0, nil)
	first, second, control := vm.connectClient(), vm.connectClient(), vm.connectClient()
	expectRequestCount := func(expected int64) {
		t.Helper()
		waitUntil(t, "the disk has the request", func() bool { return vm.disk.requestCount.Load() >= expected })
		control.expectReply(t, "+PONG", "PING")
		if count := vm.disk.requestCount.Load(); count != expected {
			t.Fatalf("disk received %d requests, expected %d", count, expected)
		}
	}
	vm.disk.isBlocked.Store(true)
	requireNoError(t, first.sendCommand("DISK.WRITE", "5", "old"))
	expectRequestCount(1)
	requireNoError(t, second.sendCommand("DISK.WRITE", "5", "new")) // It conflicts, so it waits.
	requireNoError(t, vm.instance.Resume(t.Context(), vm.pauseGuest()))
	vm.switchInstance(vm.instance)
	expectRequestCount(1)
	vm.migrateGuest(nil)
	expectRequestCount(2)
	requireNoError(t, first.SetLinger(0))
	requireNoError(t, first.Close())
	vm.disk.isBlocked.Store(false)
	if reply := second.readReply(); reply != "+OK" {
		t.Errorf("second write returned %q", reply)
	}
	control.expectReply(t, "new", "DISK.READ", "5")
	waitUntil(t, "the reset connection is released", func() bool { return control.getInfoNumber(t, "connections") == 2 })

	vm.disk.isLost.Store(true)
	control.expectReply(t, "-ERR disk I/O failed; a write may or may not have taken effect", "DISK.FILL", "0", "4096", "1")
}

func TestVerifyFailsOnStalePage(t *testing.T) {
	t.Parallel()
	vm := startVM(t, 16<<20, 0, map[string]string{"dirty_rate": "50MiB/s"})
	c := vm.connectClient()
	c.waitUntilFilled(t)
	var before []byte
	vm.migrateGuest(func(image []byte) { before = bytes.Clone(image) })
	start := c.getInfoNumber(t, "page_writes")
	waitUntil(t, "pages are written", func() bool { return c.getInfoNumber(t, "page_writes") > start+1000 })
	c.expectReply(t, "+OK", "VM.VERIFY")
	offset := len(before) - pageSize
	vm.migrateGuest(func(image []byte) {
		for bytes.Equal(image[offset:][:pageSize], before[offset:][:pageSize]) {
			offset -= pageSize
		}
		copy(image[offset:], before[offset:][:pageSize])
	})
	if reply := c.runCommand("VM.VERIFY"); !strings.HasPrefix(reply, fmt.Sprintf("-ERR page %d ", offset/pageSize)) {
		t.Errorf("VM.VERIFY returned %q, expected an error for page %d", reply, offset/pageSize)
	}
}
