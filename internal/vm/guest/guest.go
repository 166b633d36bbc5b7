// Package guest is the process that stands in for a VM: a TCP stack, a RESP service and a workload
// that dirties pages, over a memfd that the agent owns.
//
// Guest memory holds, in this order: a header, the disk requests in flight, the TCP stack, the
// sessions, the key-value store, the workload's state and version table, and the workload's pages.
// All offsets follow from the memory size. The part before the workload's pages is about 45% of
// 1 MiB, 13% of 4 MiB, 8% of 16 MiB to 2 GiB and 3% of 16 GiB. It stays zero until it is used.
//
// Any access to guest memory can block on a post-copy fault. Therefore:
//   - No system call refers to guest memory, because a user-mode-only userfaultfd makes it fail.
//   - The process keeps its userfaultfd open; closing the last reference would release a blocked
//     access onto a stale page.
//   - The network loop and the workload's worker run on two Ps and do not allocate, and the garbage
//     collector is off, because a stop-the-world phase waits for a goroutine in a fault.
package guest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"evac/internal/vm/guest/arena"
	"evac/internal/vm/guest/protocol"
	"evac/internal/vm/guest/service"
	"evac/internal/vm/guest/workload"
)

// Config describes one instance.
type Config struct {
	Name, HostName string
	Epoch          uint64
	Address        [4]byte
	MemoryBytes    int64
	DiskBytes      int64
}

// header is the first structure in guest memory.
type header struct {
	deviceState protocol.DeviceState
	// runTime is the guest's monotonic clock at the last pause. It excludes pauses, so that a
	// migration causes no retransmission timeout.
	runTime time.Duration
	// pausedAtUnixNanoseconds only serves to count the page writes that a pause prevented.
	pausedAtUnixNanoseconds int64
}

type machine struct {
	link        *link
	header      *header
	service     *service.Service
	memoryBytes uint64
	clockOrigin time.Time
	isRunning   bool
	hasRun      bool
}

// Run serves the driver on the inherited descriptors until no driver can adopt the guest any more.
func Run(config Config) error {
	if config.MemoryBytes < protocol.MinimumMemoryBytes || config.MemoryBytes%arena.PageSize != 0 {
		return fmt.Errorf("memory size %d is not a multiple of %d from %d on", config.MemoryBytes, arena.PageSize, protocol.MinimumMemoryBytes)
	}
	if err := switchUser(); err != nil {
		return err
	}
	memory, err := mapMemory(config.MemoryBytes)
	if err != nil {
		return err
	}
	driverLink, err := openLink()
	if err != nil {
		return err
	}
	layout := arena.NewLayout(memory)
	m := &machine{link: driverLink, header: arena.Allocate[header](layout), memoryBytes: uint64(config.MemoryBytes)}
	m.service = service.New(layout, service.Config{
		Name: config.Name, HostName: config.HostName, Epoch: config.Epoch, Address: config.Address,
		DiskBlockCount: uint64(config.DiskBytes / protocol.BlockSize), AppendFrame: driverLink.appendFrame,
	})
	go m.service.GetWorkload().Run(context.Background())
	for err == nil {
		if err = m.runIteration(); errors.Is(err, errDisconnected) {
			err = m.waitForAdoption()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// waitForAdoption stops the workload until another driver connects, and then makes the guest run.
func (m *machine) waitForAdoption() error {
	if m.isRunning {
		m.stopRunning()
	}
	bootPayload, err := m.link.waitForDriver()
	if err != nil {
		return err
	}
	m.service.GetWorkload().SetThrottle(0)
	if !m.hasRun && len(bootPayload) > 8 {
		return m.handleBoot(binary.LittleEndian.Uint64(bootPayload), bootPayload[8:])
	}
	if m.header.deviceState.MemoryBytes != m.memoryBytes {
		return fmt.Errorf("memory of %d bytes has the device state %+v, so it has not booted", m.memoryBytes, m.header.deviceState)
	}
	m.service.ReissueDiskRequests()
	m.continueRunning()
	m.service.Flush()
	_ = m.link.flushOutput() // The next iteration returns the error.
	return nil
}

// runIteration waits for input or a timer, handles all frames received, and sends the output.
func (m *machine) runIteration() error {
	var deadline time.Time
	if m.isRunning {
		if runTime, ok := m.service.GetNextDeadline(); ok {
			deadline = m.clockOrigin.Add(runTime)
		}
	}
	if err := m.link.receiveBytes(deadline); err != nil {
		return err
	}
	if m.isRunning {
		m.service.SetTime(time.Since(m.clockOrigin))
	}
	for {
		kind, payload, err := m.link.decoder.DecodeFrame()
		if err != nil {
			return err
		}
		if kind == 0 {
			break
		}
		if err := m.handleFrame(kind, payload); err != nil {
			return err
		}
	}
	if m.isRunning {
		m.service.Flush()
	}
	return m.link.flushOutput()
}

func (m *machine) handleFrame(kind protocol.Kind, payload []byte) error {
	switch {
	case kind == protocol.KindPacket && m.isRunning:
		m.service.HandlePacket(payload)
	case (kind == protocol.KindDiskDone || kind == protocol.KindDiskFailed) && m.isRunning && len(payload) > 0:
		return m.service.HandleDiskResult(int(payload[0]), payload[1:], kind == protocol.KindDiskFailed)
	case kind == protocol.KindPing:
		m.link.appendFrame(protocol.KindPing, 0)
	case kind == protocol.KindThrottle && len(payload) == 8:
		m.service.GetWorkload().SetThrottle(math.Float64frombits(binary.LittleEndian.Uint64(payload)))
	case kind == protocol.KindBoot && !m.hasRun && len(payload) > 8:
		return m.handleBoot(binary.LittleEndian.Uint64(payload), payload[8:])
	case kind == protocol.KindPause && m.isRunning:
		m.handlePause()
	case kind == protocol.KindResume && !m.isRunning:
		return m.handleResume(payload)
	default:
		return fmt.Errorf("unexpected frame of kind %d with %d bytes (running: %t)", kind, len(payload), m.isRunning)
	}
	return nil
}

func (m *machine) handleBoot(bootID uint64, encodedOptions []byte) error {
	var options workload.Options
	if _, err := binary.Decode(encodedOptions, binary.LittleEndian, &options); err != nil {
		return fmt.Errorf("decode boot options: %w", err)
	}
	if *m.header != (header{}) {
		return errors.New("boot requires zeroed memory")
	}
	m.header.deviceState = protocol.DeviceState{MemoryBytes: m.memoryBytes, BootID: bootID}
	m.service.Boot(bootID, options)
	m.startRunning(0)
	return nil
}

func (m *machine) stopRunning() {
	m.service.GetWorkload().Pause()
	m.service.Flush()
	m.isRunning = false
	m.header.runTime, m.header.pausedAtUnixNanoseconds = time.Since(m.clockOrigin), time.Now().UnixNano()
}

func (m *machine) handlePause() {
	m.stopRunning()
	m.header.deviceState.PauseCount++
	m.header.deviceState.AppendTo(m.link.appendFrame(protocol.KindPaused, protocol.DeviceStateSize)[:0])
}

func (m *machine) handleResume(payload []byte) error {
	if len(payload) > 0 || !m.hasRun {
		expected, err := protocol.ParseDeviceState(payload)
		if err != nil {
			return err
		}
		if m.header.deviceState != expected {
			return fmt.Errorf("memory is from pause %+v, but the device state is from pause %+v", m.header.deviceState, expected)
		}
	}
	// The driver of this process still has its requests and delivers their results.
	if !m.hasRun {
		m.service.ReissueDiskRequests()
	}
	m.continueRunning()
	return nil
}

func (m *machine) continueRunning() {
	m.startRunning(max(time.Duration(time.Now().UnixNano()-m.header.pausedAtUnixNanoseconds), 0))
}

func (m *machine) startRunning(pauseDuration time.Duration) {
	m.clockOrigin = time.Now().Add(-m.header.runTime)
	m.isRunning, m.hasRun = true, true
	m.service.SetTime(m.header.runTime)
	m.service.GetWorkload().Resume(m.clockOrigin, pauseDuration)
}
