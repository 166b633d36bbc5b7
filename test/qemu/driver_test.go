//go:build cluster

package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/memory"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/qemu"
)

const machineMemoryBytes = 192 << 20

var machineAddress = netip.MustParseAddr("10.200.0.9")

// machine runs the test guest without an agent. It is the guest's disk and its network.
type machine struct {
	t      *testing.T
	mover  string
	guest  driver.Instance
	region *memory.Region

	isStalled      atomic.Bool
	stalledCount   atomic.Int64
	discardedBytes atomic.Int64

	mu   sync.Mutex
	disk []byte
	// replyCounts counts the echo replies by sequence number.
	replyCounts map[uint16]int
}

func (m *machine) ReadAt(_ context.Context, data []byte, offset int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	copy(data, m.disk[offset:])
	return nil
}

func (m *machine) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if m.isStalled.Load() {
		m.stalledCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	copy(m.disk[offset:], data)
	return nil
}

func (m *machine) DiscardRange(ctx context.Context, offset, length int64) error {
	err := m.WriteAt(ctx, make([]byte, length), offset)
	if err == nil {
		m.discardedBytes.Add(length)
	}
	return err
}

func (m *machine) receivePackets(packets [][]byte) func() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, packet := range packets {
		if packet[9] == 17 {
			m.replyCounts[binary.BigEndian.Uint16(packet[28:])]++
		}
	}
	return nil
}

// buildEchoRequest returns a UDP datagram for the dirtier. ICMP would not do: the guest drops
// replies when its ICMP socket is full.
func buildEchoRequest(sequence uint16) []byte {
	const portHigh, portLow = 7000 >> 8, 7000 & 0xff
	header := append([]byte{0x45, 0, 0, 30, 0, 0, 0, 0, 64, 17, 0, 0, 10, 101, 0, 1}, machineAddress.AsSlice()...)
	var sum uint32
	for word := range slices.Chunk(header, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(header[10:], ^uint16(sum>>16+sum&0xffff))
	return binary.BigEndian.AppendUint16(append(header, portHigh, portLow, portHigh, portLow, 0, 10, 0, 0), sequence)
}

func newDriver() driver.Driver {
	return qemu.New(qemu.Settings{BinaryPath: "qemu-system-x86_64", ImageDirectory: imageDirectory, Accelerator: qemu.AcceleratorTCG})
}

func (m *machine) getConfig() driver.Config {
	return driver.Config{
		Name: "test", Address: machineAddress, MemoryBytes: machineMemoryBytes, Disk: m, DiskBytes: int64(len(m.disk)), SendPackets: m.receivePackets,
		Options: map[string]string{"kernel": "vmlinuz", "initramfs": "initramfs", "append": "console=ttyS0 quiet guest_disk=none", "migration": m.mover},
	}
}

func (m *machine) startInstance(isMigrationTarget bool) {
	region, err := memory.NewRegion("test", machineMemoryBytes)
	requireNoError(m.t, err)
	config := m.getConfig()
	config.Memory, config.IsMigrationTarget = region.GetFile(), isMigrationTarget
	guest, err := newDriver().Start(m.t.Context(), config)
	requireNoError(m.t, err)
	m.t.Cleanup(func() { _, _ = guest.Close(), region.Close() })
	requireNoError(m.t, region.Attach(guest.GetMapping()))
	m.guest, m.region = guest, region
}

func newMachine(t *testing.T, mover string) *machine {
	return &machine{t: t, mover: mover, disk: make([]byte, 1<<20), replyCounts: map[uint16]int{}}
}

func bootMachine(t *testing.T, mover string) *machine {
	t.Parallel()
	m := newMachine(t, mover)
	m.startInstance(false)
	requireNoError(t, m.guest.Boot(t.Context(), 1))
	m.waitForConsole("/ # ")
	return m
}

func (m *machine) waitForConsole(text string) {
	m.t.Helper()
	waitUntil(m.t, "the console shows "+text, func() error {
		output, _, err := m.guest.(driver.Console).ReadConsole(m.t.Context(), 0)
		requireNoError(m.t, err)
		return expect(bytes.Contains(output, []byte(text)), "it shows %s", output)
	})
}

func (m *machine) typeLine(line string) {
	requireNoError(m.t, m.guest.(driver.Console).WriteConsole([]byte(line+"\n")))
}

// pauseAndResume moves the guest to a new instance if isMigration is set. It copies only the
// pages that dirty tracking reports.
func (m *machine) pauseAndResume(isMigration bool, whilePaused func()) {
	ctx, cancel := context.WithTimeout(m.t.Context(), waitTimeout)
	defer cancel()
	start := time.Now()
	deviceState, err := m.guest.Pause(ctx)
	requireNoError(m.t, err)
	if isMigration {
		m.t.Logf("Pause returned %d bytes after %v", len(deviceState), time.Since(start))
		sourceGuest, source := m.guest, m.region
		m.startInstance(true)
		// In an adopted copy one access maps 16 old pages, which then raise no fault in a post-copy.
		if allocatedBytes := m.region.GetAllocatedBytes(); allocatedBytes != 0 {
			m.t.Fatalf("the target has accessed %d bytes of its memory before Load, expected 0", allocatedBytes)
		}
		requireNoError(m.t, source.NewTracker().CopyWrittenPages(ctx, m.region))
		_, _ = sourceGuest.Close(), source.Close()
		requireNoError(m.t, m.guest.Load(ctx, deviceState))
	}
	whilePaused()
	requireNoError(m.t, m.guest.Resume(ctx, deviceState))
}

func TestPauseSavesStalledDiskRequests(t *testing.T) {
	m := bootMachine(t, "agent")
	m.isStalled.Store(true)
	m.typeLine("echo saved | dd of=/dev/vda bs=4k conv=sync oflag=direct; echo status-$?")
	// Each resume issues the write again.
	for index, isMigration := range []bool{false, true, true} {
		waitUntil(t, "the write stalls", func() error { return expect(m.stalledCount.Load() > int64(index), "it was not issued") })
		m.pauseAndResume(isMigration, func() { m.isStalled.Store(index < 2) })
	}
	m.waitForConsole("status-0")
	block := make([]byte, driver.BlockSize)
	if _ = m.ReadAt(t.Context(), block, 0); !bytes.HasPrefix(block, []byte("saved\n")) {
		t.Fatalf("the block starts with %q, expected \"saved\"", block[:8])
	}
}

func TestStalledDiscardCompletesOnTarget(t *testing.T) {
	m := bootMachine(t, "agent")
	m.isStalled.Store(true)
	m.typeLine("blkdiscard -o 8192 -l 65536 /dev/vda; echo status-$?")
	waitUntil(t, "the discard stalls", func() error { return expect(m.stalledCount.Load() > 0, "it was not issued") })
	m.pauseAndResume(true, func() { m.isStalled.Store(false) })
	m.waitForConsole("status-0")
	if byteCount := m.discardedBytes.Load(); byteCount != 65536 {
		t.Fatalf("%d bytes were discarded, expected 65536", byteCount)
	}
}

// The large bursts exceed the socket buffer and the guest's receive ring.
func TestPauseLosesNoPacket(t *testing.T) {
	m := bootMachine(t, "agent")
	var sentCount uint16
	sendBurst := func(size int) {
		var packets [][]byte
		for range size {
			packets, sentCount = append(packets, buildEchoRequest(sentCount)), sentCount+1
		}
		m.guest.DeliverPackets(packets)
	}
	countDuplicates := func() (duplicateCount int) {
		waitUntil(t, "every request has a reply", func() error {
			m.mu.Lock()
			defer m.mu.Unlock()
			duplicateCount = 0
			for _, count := range m.replyCounts {
				duplicateCount += count - 1
			}
			return expect(len(m.replyCounts) == int(sentCount), "%d of %d have one", len(m.replyCounts), sentCount)
		})
		return duplicateCount
	}
	m.typeLine("until netstat -lun | grep -q :7000; do sleep 0.1; done; echo listening-$?")
	m.waitForConsole("listening-0")
	// The first reply waits for ARP, for which the guest queues few packets.
	sendBurst(1)
	countDuplicates()
	const pauseCount = 40
	for index := range pauseCount {
		sendBurst([]int{1, 5, 50, 2000}[index%4])
		m.guest.SetThrottle(float64(index%3) * 0.45)
		m.pauseAndResume(index%7 == 3, func() {})
		if index%4 == 3 {
			countDuplicates()
		}
	}
	// A stop that falls between two of QEMU's reads can repeat one packet.
	if duplicateCount := countDuplicates(); duplicateCount > pauseCount/10 {
		t.Fatalf("%d pauses duplicated %d packets, expected at most %d", pauseCount, duplicateCount, pauseCount/10)
	}
}

func TestInstanceEndsWhenGuestRebootsOrStateIsInvalid(t *testing.T) {
	m := bootMachine(t, "agent")
	waitUntilEnded := func() {
		waitUntil(t, "the instance has ended", func() error { return expect(m.guest.Err() != nil, "it has no error") })
		t.Log(m.guest.Err())
	}
	deviceState, err := m.guest.Pause(t.Context())
	requireNoError(t, err)
	requireNoError(t, m.guest.Resume(t.Context(), deviceState))
	requireNoError(t, m.guest.Resume(t.Context(), nil))
	m.typeLine("reboot -f")
	waitUntilEnded()
	if errors.Is(m.guest.Err(), driver.ErrPoweredOff) {
		t.Fatal("a reboot was reported as a power-off")
	}
	if m.guest.Resume(t.Context(), nil) == nil {
		t.Fatal("an instance that has ended was resumed")
	}

	m.startInstance(true)
	if m.guest.Load(t.Context(), bytes.Replace(deviceState, []byte("QEVM"), []byte("XXXX"), 1)) == nil {
		t.Fatal("an invalid device state was loaded")
	}
	waitUntilEnded()
}

// The source must survive an abort between the start of QEMU's post-copy and the commit.
func TestStreamCanBeAbortedAtEveryStep(t *testing.T) {
	m := bootMachine(t, "qemu")
	for _, step := range slices.Repeat([]string{"precopy", "paused", "postcopy", "converged", "switching"}, 5) {
		stream, err := m.guest.(driver.StreamMigrator).OpenOutgoingStream(t.Context())
		requireNoError(t, err)
		var reader sync.WaitGroup
		var deviceState []byte
		if step == "converged" || step == "switching" {
			reader.Go(func() { _, _ = io.Copy(io.Discard, stream) })
			waitUntil(t, "the passes have become short", func() error {
				progress, err := stream.GetProgress(t.Context())
				return errors.Join(err, expect(progress.PassCount > 10, "the progress is %+v", progress))
			})
			// QEMU leaves the pause to the agent.
			m.requireShellAnswers(step + "-running")
		}
		if step != "precopy" {
			deviceState, err = m.guest.Pause(t.Context())
			requireNoError(t, err)
		}
		if step == "postcopy" {
			reader.Go(func() { discardSlowly(stream) })
			if isPostcopy, err := stream.SwitchOver(t.Context()); !isPostcopy || err != nil {
				t.Fatalf("SwitchOver returned %v and %v, expected a post-copy", isPostcopy, err)
			}
			// The connection breaks in the middle of a message from the target.
			_, err = stream.Write([]byte{0, 4, 0})
			requireNoError(t, err)
		}
		if step == "switching" {
			// Without a target, a switchover that ends a pre-copy does not finish.
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			_, _ = stream.SwitchOver(ctx)
			cancel()
		}
		stream.Close()
		reader.Wait()
		if deviceState != nil {
			requireNoError(t, m.guest.Resume(t.Context(), deviceState))
		}
		m.requireShellAnswers(step)
	}
}

func (m *machine) requireShellAnswers(step string) {
	output, _, err := m.guest.(driver.Console).ReadConsole(m.t.Context(), 0)
	requireNoError(m.t, err)
	marker := fmt.Sprint(step, len(output))
	m.typeLine("echo " + marker + "-$?")
	m.waitForConsole(marker + "-0")
}

// discardSlowly keeps a pre-copy from finishing before its switchover.
func discardSlowly(stream io.Reader) {
	for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
		_, err = io.CopyN(io.Discard, stream, 64<<10)
	}
}
