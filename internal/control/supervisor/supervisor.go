// Package supervisor runs the guests of one host and hands them over to other hosts.
//
// An instance is one guest process under one epoch. It gets to run in exactly one of three ways:
// by a committed vmrecord.Boot, vmrecord.CommitMigration or vmrecord.Resume. It can outlive the agent; see adoption.go. Package lifecycle decides
// each step of a migration, and effects.go executes it. Safety rests on that package's rules, and on these:
//   - Release is proposed only after the guest process has ended.
//   - An instance stays registered until its guest has ended, so an owner without a registered
//     instance for the current epoch may release that epoch.
//
// Stopping an instance that has lost ownership only frees resources. Disk replicas and gateways
// fence it whether or not it learns of the loss.
//
// # Timeouts of a migration
//
// A transfer without progress for 0.5 s may only be waiting for the link, so the source then sends an unpaced probe of 9 KiB
// in each direction. A migration that has not committed aborts after:
//
//   - 1.5 s without the target's heartbeats;
//   - 3 s without an answer to a probe, before the pause;
//   - 10 s in which the target does not start the guest or reach the VM's group, or that guest does not answer;
//   - 10 s without progress of a pre-copy, although the link is idle and the target has granted its own; or
//   - 2 s, plus the link time of the device state, without progress while the guest is parked.
//
// A post-copy whose probe has no answer for 0.5 s uses a relay, or changes it. Each retry of a target and each change of the
// path doubles the progress timeouts and the relay timeout, up to four times their values.
//
// Just before the pause, the source times a request through the target to the VM's group. From 20 ms, both hosts suspend
// their other bulk traffic, and the pre-copy continues up to twice. From 40 ms, the pause is postponed by up to 1.5 s or a
// twentieth of the time to the deadline, whichever is less. A member of an anti-affinity group waits for the cutovers of
// other members for at most 5 s and 5% of the time to its deadline. A migrating guest keeps its raised CPU weight for 1 s
// afterwards.
//
// # Stops and restarts
//
//   - A stop presses the power button every 2 s. A migration restarts the shutdown timeout. A guest that is killed at the
//     timeout has a message in its stopped event. The stop and restart commands also warn if a crash or a deadline has ended
//     the guest.
//   - During a restart, a start changes nothing and waits for the next guest, and a stop cancels the restart.
//   - A restart reserves memory for the next guest for as long as its caller waits; cordoned and draining hosts do not
//     count. If the pending resources then fit nowhere, the VM boots with its former ones, and the change stays pending. A
//     failover uses the pending resources only after the former ones have failed to start three times.
//   - A power-off until a minute after the restart time of a warning causes a restart, even if the warning was withdrawn,
//     the guest has moved or the agent has restarted.
//   - A failure within a minute after a boot, plus the probe's longer timeout, delays the restart by 0.25 s, doubling
//     to 30 s. Three such failures in a row are a crash loop.
//
// # Suspended VMs
//
//   - A suspended VM searches for a host every second, and waits 1.5 s for higher priorities. It spares a VM that cannot be
//     suspended. The new host checks every page against its hash, and commits the resumption before the guest runs.
//   - A start has no effect, a snapshot copies the disk, and an update of the resources stays pending until a restart. A
//     recovery discards the saved state if it rebuilds a group or the disk.
//   - The saved state is lost with its host's keeper, after three failed resumptions, or when its host is silent for the
//     failover timeout and another has capacity. A leaving host gives its saved states away before its release.
package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/lifecycle"
	"evac/internal/format/wire"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/memory/streammigration"
	"evac/internal/network/transport"
	"evac/internal/route/directory"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/cpuweight"
)

// The classes of errors that other hosts test for.
var (
	ErrNoInstance       = wire.NewError("no_instance", "the host does not run the VM")
	ErrOtherIncarnation = wire.NewError("other_incarnation", "the agent has restarted")
	ErrBusy             = wire.NewError("instance_busy", "the VM is starting or already migrating")
	ErrStartFailed      = wire.NewError("start_failed", "the host cannot start the guest")
	errCutFromVoters    = wire.NewError("cut_from_voters", "a majority of the VM's voters has no contact with the host")
	ErrAborted          = lifecycle.ErrAborted
)

// Port is a guest's attachment to the overlay; see overlay.Port.
type Port interface {
	SendPackets(packets [][]byte)
	SendPublicPackets(packets [][]byte)
	Deliver(deliver func(packets [][]byte))
	Hold()
	ShortenPermits(ctx context.Context) error
	StartRevocation() (lastExpiry time.Time)
	RevokePermits()
	Forward(ctx context.Context, target ids.HostID, epoch ids.Epoch) error
	Stale() <-chan struct{}
	Close()
}

// Config holds the supervisor's dependencies.
type Config struct {
	Local      vmrecord.Owner
	Transport  *transport.Transport
	Groups     *multiraft.Node
	Members    membership.Directory
	Liveness   *liveness.Monitor
	Ledger     *placement.Ledger
	Migrations *migration.Engine
	Standby    *standby.Manager
	Drivers    map[string]driver.Driver
	AttachDisk func(vm ids.VMID, sizeBytes int64, epoch ids.Epoch, handoff diskrecord.Handoff) Disk
	// VMNetwork holds the addresses of the VMs and of the gateways' DNS server.
	VMNetwork netip.Prefix
	OpenPort  func(vm ids.VMID, address netip.Addr, epoch ids.Epoch) Port
	// TakeoverDelay is how long route leases can outlast a commit in the address group.
	TakeoverDelay time.Duration
	// Keeper is nil if guests end with the agent. Local must be the result of SelectOwner.
	Keeper     Keeper
	Failpoints *failpoint.Set
	// GuestWeights is nil if guests get no scheduling groups.
	GuestWeights cpuweight.Controller
	// OnChange is called when an instance appears, becomes movable, gets another spec or ends. It must not block.
	OnChange func()
	// OnGuestMemory, unless it is nil, receives the region of each driver.Driver.Start before that call.
	OnGuestMemory func(*memory.Region)
	// OnGuestStart, unless it is nil, receives the result of each driver.Driver.Start that was not canceled.
	OnGuestStart func(driverName string, vm ids.VMID, err error)
	// OnMigrationEnd, unless it is nil, receives the outcome of each outgoing migration.
	OnMigrationEnd func(MigrationResult, error)
	Logger         *slog.Logger
}

// Supervisor is safe for concurrent use.
type Supervisor struct {
	Config
	// pools is nil before SetAddressPools.
	pools     atomic.Pointer[catalog.PoolCopy]
	ctx       context.Context
	cancel    context.CancelCauseFunc
	group     sync.WaitGroup
	streams   *streammigration.Engine
	directory *directory.Follower
	// started is closed by AdoptOrphans.
	started chan struct{}
	// adoptionErrors says why orphans were discarded. It does not change after Start.
	adoptionErrors map[migration.Key]error

	deadlineShutdownCount atomic.Int64

	// mu guards instances, and is held from the admission of an instance to its registration. A
	// host whose ledger is closed and that has no instances therefore stays empty.
	mu        sync.Mutex
	instances map[migration.Key]*instance
}

var errShutdown = errors.New("the agent is shutting down")

// Start registers the supervisor's methods with the transport.
func Start(config Config) *Supervisor {
	s := &Supervisor{Config: config, streams: streammigration.NewEngine(config.Transport, config.Migrations), instances: map[migration.Key]*instance{}}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.directory = directory.NewFollower(s.Transport, s.Members)
	if s.started, s.adoptionErrors = make(chan struct{}), map[migration.Key]error{}; s.Keeper != nil {
		s.registerOrphans()
	}
	syncMethod.Handle(s.Transport, s.handleSync)
	ActivityMethod.Handle(s.Transport, s.handleActivity)
	prepareMethod.Handle(s.Transport, s.handlePrepare)
	awaitLoadMethod.Handle(s.Transport, s.handleAwaitLoad)
	confirmMethod.Handle(s.Transport, s.handleConfirm)
	awaitCommitMethod.Handle(s.Transport, s.handleAwaitCommit)
	findLeaderMethod.Handle(s.Transport, s.handleFindLeader)
	preemptMethod.Handle(s.Transport, s.handlePreempt)
	abandonMethod.Handle(s.Transport, s.handleAbandon)
	ConsoleMethod.Handle(s.Transport, s.handleConsole)
	ReadinessMethod.Handle(s.Transport, s.handleReadiness)
	probeSourceMethod.Handle(s.Transport, s.handleProbeSource)
	networkStateMethod.Handle(s.Transport, s.handleNetworkState)
	serveTurns(s.Transport)
	s.group.Go(s.auditOwnership)
	return s
}

// Close kills every guest without releasing its epoch, as a power loss would.
func (s *Supervisor) Close() {
	s.mu.Lock()
	s.cancel(errShutdown)
	s.mu.Unlock()
	s.group.Wait()
}

// addInstance registers an instance for epoch and runs it in the background. If the host has no
// room, it returns an error and registers nothing. arrival is nil for an instance that boots.
func (s *Supervisor) addInstance(record vmrecord.Record, epoch ids.Epoch, arrival *prepareRequest) (*instance, error) {
	key := migration.Key{VM: record.ID, Epoch: epoch}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil, errShutdown
	}
	if existing, ok := s.instances[key]; ok {
		return existing, nil
	}
	releaseMemory, err := s.Ledger.Acquire(GetDemand(record, record.BootID != 0 && (arrival != nil || record.RestartCause != "")))
	if err != nil {
		return nil, err
	}
	added := newInstance(s, key, record, arrival)
	s.instances[key] = added
	s.group.Go(func() { added.run(releaseMemory) })
	s.OnChange()
	return added, nil
}

// GetDemand returns what the VM of record needs from a host.
func GetDemand(record vmrecord.Record, displaced bool) placement.Demand {
	return placement.Demand{
		VM: record.ID, MemoryBytes: record.Spec.MemoryBytes, Priority: record.Spec.Priority,
		AntiAffinityGroup: record.Spec.AntiAffinityGroup, Displaced: displaced, Driver: record.Spec.Driver,
		LastHost: cmp.Or(record.Owner.Name, record.PreviousHost), CPU: placement.GetCPUDemand(record), Address: record.Address,
	}
}

func (s *Supervisor) removeInstance(key migration.Key) {
	s.mu.Lock()
	delete(s.instances, key)
	s.mu.Unlock()
	s.OnChange()
}

func (s *Supervisor) getInstance(key migration.Key) (*instance, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found, ok := s.instances[key]; ok {
		return found, nil
	}
	return nil, fmt.Errorf("host %s, VM %s, epoch %d: %w", s.Local.Name, key.VM, key.Epoch, ErrNoInstance)
}

func (s *Supervisor) listInstances() []*instance {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.instances))
}

// ListInstances returns a snapshot of every instance.
func (s *Supervisor) ListInstances() []InstanceStatus {
	instances := s.listInstances()
	statuses := make([]InstanceStatus, len(instances))
	for index, listed := range instances {
		statuses[index] = listed.getStatus()
	}
	return statuses
}

// StopInstances ends every guest and releases its epoch with cause, so that the VMs restart
// elsewhere without waiting for failure detection or route leases.
func (s *Supervisor) StopInstances(cause vmrecord.Cause, formatMessage func(migration.Key) string) {
	for _, listed := range s.listInstances() {
		listed.stop(&stopReason{cause: cause, message: formatMessage(listed.key)})
	}
}

// proposeUntilDecided returns when command has been applied or rejected, or ctx has ended.
func (s *Supervisor) proposeUntilDecided(ctx context.Context, vm ids.VMID, command vmrecord.Command) (vmrecord.Record, error) {
	return retryUntilDecided(ctx, func(ctx context.Context) (vmrecord.Record, error) {
		return vmrecord.Type.Propose(ctx, s.Groups, vm, command)
	})
}
