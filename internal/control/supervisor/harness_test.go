package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/addressrecord"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/transport/simnet"
	"evac/internal/vm/driver"
)

const testVM ids.VMID = 7

// fixture has two supervisors with real consensus and migrations, and one VM that source owns. Guests,
// ports and disks are fakes, and no reconciler runs.
type fixture struct {
	t              *testing.T
	source, target *Supervisor
	// hooks maps the name of a driver call to a hook, which runs first and can fail the call.
	hooks        sync.Map
	runningCount atomic.Int32
}

type hook func(ctx context.Context, guest *fakeGuest) error

func waitForCancellation(ctx context.Context, _ *fakeGuest) error {
	<-ctx.Done()
	return context.Cause(ctx)
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f, network, members := &fixture{t: t}, simnet.New(1), membership.NewStatic()
		t.Cleanup(func() {
			network.Close()
			time.Sleep(time.Minute) // Handlers may still wait for timeouts.
		})
		f.source, f.target = f.startHost(network, members, "source"), f.startHost(network, members, "target")
		voters := []ids.HostID{f.source.Local.Host}
		spec := vmrecord.Spec{Name: "vm", MemoryBytes: 1 << 20, Driver: "fake"}
		record := vmrecord.NewRecord(testVM, spec, netip.MustParseAddr("10.200.0.9"), f.source.Local, time.Now())
		f.requireNoError(vmrecord.Type.Create(t.Context(), f.source.Groups, testVM, voters, record))
		f.requireNoError(addressrecord.Type.Create(t.Context(), f.source.Groups, testVM, voters, addressrecord.Record{}))
		test(t, f)
	})
}

func (f *fixture) startHost(network *simnet.Network, members *membership.Static, name string) *Supervisor {
	files := vfs.NewMem()
	host, err := multiraft.LoadHostID(files, "raft")
	f.requireNoError(err)
	local, logger := vmrecord.Owner{Host: host, Incarnation: 1, Name: name}, slog.New(slog.DiscardHandler)
	peers, err := network.NewTransport(host)
	f.requireNoError(err)
	monitor, directory := liveness.NewStopped(peers, local.Incarnation), members.Join(membership.Member{ID: host, Name: local.Name})
	monitor.Start()
	f.t.Cleanup(monitor.Close)
	groups, err := multiraft.Open(multiraft.Config{
		FS: files, Directory: "raft", Transport: peers, Liveness: monitor, Logger: logger,
		Machines: map[ids.GroupKind]multiraft.Machine{ids.KindVM: vmrecord.Type.GetMachine(), ids.KindAddress: addressrecord.Type.GetMachine()},
	})
	f.requireNoError(err)
	f.t.Cleanup(func() { f.requireNoError(groups.Close()) })
	ledger := placement.NewLedger(8<<20, 0)
	copies, err := standby.Start(standby.Config{
		Options: standby.Options{Disabled: true}, FS: files, Directory: "standby", Transport: peers, Members: directory, Ledger: ledger, Logger: logger,
		NewRegion: func(_ string, sizeBytes int64) (*memory.Region, error) {
			return memory.NewSimulatedRegion(sizeBytes), nil
		},
	})
	f.requireNoError(err)
	f.t.Cleanup(copies.Close)
	s := Start(Config{
		Local: local, Transport: peers, Groups: groups, Members: directory, Liveness: monitor, Ledger: ledger, Standby: copies, Logger: logger,
		Migrations: migration.NewEngine(migration.Config{Transport: peers}), Drivers: map[string]driver.Driver{"fake": f}, OnChange: func() {},
		AttachDisk: func(ids.VMID, int64, ids.Epoch, diskrecord.Handoff) Disk { return fakeDisk{} },
		OpenPort:   func(ids.VMID, netip.Addr, ids.Epoch) Port { return fakePort{} },
	})
	f.t.Cleanup(s.Close)
	return s
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) setHook(call string, run hook) { f.hooks.Store(call, run) }

// readRecord first lets a second pass.
func (f *fixture) readRecord() vmrecord.Record {
	f.t.Helper()
	time.Sleep(time.Second)
	record, err := vmrecord.Type.Read(f.t.Context(), f.source.Groups, testVM)
	f.requireNoError(err)
	return record
}

// syncOwner does what the reconciler does after a change, and returns the resulting record.
func (f *fixture) syncOwner() vmrecord.Record {
	f.t.Helper()
	record := f.readRecord()
	f.requireNoError(SyncHost(f.t.Context(), f.source.Transport, record.Owner.Host, record, nil))
	return f.readRecord()
}

func (f *fixture) setIntent(intent vmrecord.Intent, shutdownTimeout time.Duration) vmrecord.Record {
	f.t.Helper()
	command := vmrecord.SetIntent(f.readRecord().Revision, intent)
	command.ShutdownTimeout = shutdownTimeout
	_, err := vmrecord.Type.Propose(f.t.Context(), f.source.Groups, testVM, command)
	f.requireNoError(err)
	return f.syncOwner()
}

var sourceKey = migration.Key{VM: testVM, Epoch: 1}

func (f *fixture) migrateVM() error {
	_, err := f.source.Migrate(f.t.Context(), MigrationRequest{Key: sourceKey, Target: f.target.Local})
	return err
}

// requireSoleOwner also checks that the other host has freed the VM's memory.
func (f *fixture) requireSoleOwner(owner, other *Supervisor) {
	f.t.Helper()
	record := f.readRecord()
	if usedBytes := other.Ledger.GetMemoryLoad().UsedBytes; record.Owner != owner.Local || f.runningCount.Load() != 1 || usedBytes != 0 {
		f.t.Fatalf("%q owns the VM, %d guests run and %s uses %d bytes; expected %s, 1 and 0",
			record.Owner.Name, f.runningCount.Load(), other.Local.Name, usedBytes, owner.Local.Name)
	}
}

func (f *fixture) ValidateOptions(int64, map[string]string) error { return nil }

func (f *fixture) Start(ctx context.Context, _ driver.Config) (driver.Instance, error) {
	guest := &fakeGuest{fixture: f}
	guest.ctx, guest.exit = context.WithCancelCause(context.Background())
	if err := guest.runCall(ctx, "Start", false); err != nil {
		return nil, err
	}
	return guest, nil
}

type fakeGuest struct {
	fixture   *fixture
	ctx       context.Context
	exit      context.CancelCauseFunc
	isRunning atomic.Bool
}

func (g *fakeGuest) runHook(ctx context.Context, call string) error {
	if run, ok := g.fixture.hooks.Load(call); ok {
		return run.(hook)(ctx, g)
	}
	return nil
}

func (g *fakeGuest) runCall(ctx context.Context, call string, runsAfterwards bool) error {
	if err := g.runHook(ctx, call); err != nil {
		return err
	}
	if wasRunning := g.isRunning.Swap(runsAfterwards); runsAfterwards && !wasRunning && g.fixture.runningCount.Add(1) > 1 {
		g.fixture.t.Errorf("two guests run after %s", call)
	} else if wasRunning && !runsAfterwards {
		g.fixture.runningCount.Add(-1)
	}
	return nil
}

func (g *fakeGuest) Boot(ctx context.Context, _ ids.BootID) error {
	return g.runCall(ctx, "Boot", true)
}
func (g *fakeGuest) Load(ctx context.Context, _ []byte) error { return g.runCall(ctx, "Load", false) }
func (g *fakeGuest) Resume(ctx context.Context, _ []byte) error {
	return g.runCall(ctx, "Resume", true)
}
func (g *fakeGuest) Pause(ctx context.Context) ([]byte, error) {
	return nil, g.runCall(ctx, "Pause", false)
}
func (g *fakeGuest) PressPowerButton(ctx context.Context) error {
	return g.runHook(ctx, "PressPowerButton")
}
func (g *fakeGuest) CheckHealth(ctx context.Context) error {
	return g.runHook(ctx, "CheckHealth")
}
func (g *fakeGuest) GetMapping() driver.Mapping { return driver.Mapping{PID: math.MaxInt32} }
func (g *fakeGuest) DeliverPackets([][]byte)    {}
func (g *fakeGuest) SetThrottle(float64)        {}
func (g *fakeGuest) Done() <-chan struct{}      { return g.ctx.Done() }
func (g *fakeGuest) Err() error                 { return context.Cause(g.ctx) }

func (g *fakeGuest) Close() error {
	g.exit(errors.New("closed"))
	return g.runCall(g.ctx, "Close", false)
}

type fakeDisk struct{ driver.BlockDevice }

func (fakeDisk) WaitUntilReady(context.Context) error { return nil }
func (fakeDisk) Failed() <-chan struct{}              { return nil }
func (fakeDisk) Err() error                           { return nil }
func (fakeDisk) Close()                               {}

func (fakeDisk) WriteAt(ctx context.Context, _ []byte, _ int64) error {
	return waitForCancellation(ctx, nil)
}

type fakePort struct{}

func (fakePort) SendPackets([][]byte)                                 {}
func (fakePort) Deliver(func([][]byte))                               {}
func (fakePort) ShortenPermits(context.Context) error                 { return nil }
func (fakePort) SendPublicPackets([][]byte)                           {}
func (fakePort) StartRevocation() time.Time                           { return time.Now() }
func (fakePort) RevokePermits()                                       {}
func (fakePort) Hold()                                                {}
func (fakePort) Forward(context.Context, ids.HostID, ids.Epoch) error { return nil }
func (fakePort) Stale() <-chan struct{}                               { return nil }
func (fakePort) Close()                                               {}

func (fakeDisk) Suspend() diskrecord.Handoff { return diskrecord.Handoff{} }
func (fakeDisk) Resume()                     {}
