// Package driver is the boundary between the agent and a guest. The agent sees a guest only as
// pages, packets and blocks.
package driver

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
)

// BlockSize is the unit of disk I/O in bytes.
const BlockSize = 4096

// MTU is the size limit in bytes of an IP packet to or from a guest. With the overlay's headers
// it fits a 1,460-byte link.
const MTU = 1340

// HostError is a failure of Driver.ValidateOptions that is due to the local host, so that another may accept the options.
type HostError struct{ Err error }

func (e HostError) Error() string { return e.Err.Error() }
func (e HostError) Unwrap() error { return e.Err }

// ErrPoweredOff is the Instance.Err of a guest that has shut itself down.
var ErrPoweredOff = errors.New("the guest powered off")

// Driver starts guests of one type.
type Driver interface {
	// ValidateOptions reports whether Start would accept options for a guest of memoryBytes.
	ValidateOptions(memoryBytes int64, options map[string]string) error
	// Start returns a paused instance that has mapped Config.Memory without accessing it.
	// The guest process ends when the calling process does, unless the instance is Adoptable.
	Start(ctx context.Context, config Config) (Instance, error)
}

// HostChecker is implemented by a Driver that depends on files or devices of the host.
type HostChecker interface {
	// CheckHost returns why no guest would start now, or nil. It is cheap once it has succeeded.
	CheckHost() error
}

// PlatformProvider is implemented by a Driver whose guests depend on the host's hardware.
type PlatformProvider interface {
	// GetPlatform does not block. It returns nil until a CheckHost or a Start has succeeded.
	GetPlatform() *vmrecord.HostPlatform
}

// Config describes one instance.
type Config struct {
	VM       ids.VMID
	Name     string
	HostName string
	Address  netip.Addr
	// Epoch is the epoch under which the instance runs. It is constant for one instance.
	Epoch ids.Epoch
	// Memory is a memfd of MemoryBytes that the caller owns. That of a migration target may hold old pages.
	Memory      *os.File
	MemoryBytes int64
	Disk        BlockDevice
	DiskBytes   int64
	// SendPackets receives the guest's IPv4 packets, and does not block. If they must wait, it returns finish, which blocks
	// until they are sent. The driver calls that before it reuses their memory or passes on more of the guest's output.
	SendPackets func(packets [][]byte) (finish func())
	Options     map[string]string
	// HardwareRevision is equal for all instances of one boot.
	HardwareRevision vmrecord.HardwareRevision
	// Boot is for a guest that configures itself. It gets a cloud-init drive if InstanceID is not empty.
	Boot       vmrecord.BootData
	InstanceID string
	// NeedsOwnSession makes the guest process lead a session, and so get a scheduling group of its own.
	NeedsOwnSession bool
	// IsMigrationTarget is true if the instance will be resumed, and false if it will be booted.
	IsMigrationTarget bool
	// IsResumption is true if that guest has been suspended, and so has been paused for any length of time.
	IsResumption bool
}

// BlockDevice is the guest's disk. Calls may be concurrent, and offsets and lengths are
// multiples of BlockSize. A call blocks while the disk is unavailable. It fails only when the
// instance has lost the disk for good, the data is lost, or ctx ends.
type BlockDevice interface {
	ReadAt(ctx context.Context, data []byte, offset int64) error
	// WriteAt returns nil only when data is durable. It does not retain data.
	WriteAt(ctx context.Context, data []byte, offset int64) error
	// DiscardRange is a WriteAt of length zero bytes that also frees their storage.
	DiscardRange(ctx context.Context, offset, length int64) error
}

// Mapping locates the guest's mapping of its memory, for dirty tracking and post-copy.
type Mapping struct {
	PID     int
	Address uintptr
	// Userfaultfd was created by the guest process, which keeps its own reference. Only an earlier
	// agent may have made a UFFDIO_API call on it. The instance owns the file.
	Userfaultfd *os.File
	// HasSecondaryMMU is set if a hypervisor such as KVM may map the memory too. It loses its entries
	// for every range that is write-protected, so only written pages must be protected again.
	HasSecondaryMMU bool
}

// Instance is one guest process.
type Instance interface {
	GetMapping() Mapping
	// Boot starts the guest on zeroed memory.
	Boot(ctx context.Context, bootID ids.BootID) error
	// Pause returns when the guest has parked at a consistent point and every packet that it
	// sent has been passed to SendPackets. The guest then writes no memory. Memory and
	// deviceState together hold all of its state, including incomplete disk requests, which
	// it issues again after Resume, and packets that DeliverPackets accepted before the call.
	// Pause does not wait for the disk. After an error the guest has ended or still runs; Resume
	// without deviceState succeeds only in the second case.
	Pause(ctx context.Context) (deviceState []byte, err error)
	// Load gives a migration target the deviceState of another instance's Pause, and returns nil only
	// if Resume can continue from it. It may wait for pages of memory. The guest neither runs, sends
	// nor accesses the disk before Resume.
	Load(ctx context.Context, deviceState []byte) error
	// Resume continues from the memory and the deviceState of this instance's Pause or Load. It does
	// not wait for the guest to access memory.
	Resume(ctx context.Context, deviceState []byte) error
	// DeliverPackets queues IPv4 packets for a guest that is not paused. It neither blocks nor
	// retains packets; it drops them only when megabytes are already queued.
	DeliverPackets(packets [][]byte)
	// SetThrottle keeps the guest from running for the given fraction of time, from 0 to 0.99.
	SetThrottle(fraction float64)
	// Done is closed when the guest process has ended. Err then returns the cause.
	Done() <-chan struct{}
	Err() error
	// Close kills the guest and returns when it can no longer send packets or disk requests.
	Close() error
}

// CPUClock is implemented by an Instance whose guest is a process of its own.
type CPUClock interface {
	// ReadCPUTime returns the CPU time of all threads of the process, or zero after its end.
	ReadCPUTime() time.Duration
}

// PowerButton is implemented by an Instance whose guest has state to save before it ends.
type PowerButton interface {
	// PressPowerButton asks a running guest to shut down, and does not wait for that. The guest may
	// ignore the request, for example while it boots.
	PressPowerButton(ctx context.Context) error
}

// Console is implemented by an Instance whose guest has a serial console.
type Console interface {
	// ReadConsole waits for output after the first offset bytes of this boot, and returns what
	// is still stored of it, with the offset of its end. Offsets stay valid across a migration.
	ReadConsole(ctx context.Context, offset int64) (output []byte, endOffset int64, err error)
	WriteConsole(input []byte) error
}
