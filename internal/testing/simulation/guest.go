package simulation

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/memory"
	"evac/internal/vm/driver"
)

// Workload describes a guest. Every Interval it checks and rewrites DirtyPageCount random pages,
// sends one packet, and independently reads or writes one disk block.
type Workload struct {
	Interval       time.Duration
	DirtyPageCount int
	// PacketBytes is the size of the packet, which counts on the host's link.
	PacketBytes int
	// DiskInterval, unless it is zero, replaces Interval for the disk.
	DiskInterval time.Duration
	Pattern      WritePattern
}

// With the default sizes, the first two workloads move by pre-copy and HotWorkload by post-copy.
var (
	IdleWorkload = Workload{Interval: 200 * time.Millisecond, DirtyPageCount: 2}
	BusyWorkload = Workload{Interval: 5 * time.Millisecond, DirtyPageCount: 1}
	HotWorkload  = Workload{Interval: 5 * time.Millisecond, DirtyPageCount: 20}
)

var errGuestEnded = errors.New("the simulated guest has ended")

// guestDriver implements driver.Driver.
type guestDriver struct{ process *process }

func (guestDriver) ValidateOptions(_ int64, options map[string]string) error {
	if len(options) > 0 && !maps.Equal(options, slowShutdownOptions) {
		return fmt.Errorf("driver %s accepts no options but %v, got %v", driverName, slowShutdownOptions, options)
	}
	return nil
}

func (d guestDriver) Start(_ context.Context, config driver.Config) (driver.Instance, error) {
	p, o := d.process, d.process.cluster.oracle
	g := &guest{oracle: o, process: p, config: config, region: <-p.newRegions}
	id, err := p.findVM(config.Address, config.Epoch)
	if err != nil {
		return nil, err
	}
	p.recordStep("Driver.Start")
	p.cluster.allowEvictionsAcrossPartitions()
	o.mu.Lock()
	defer o.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, errGuestEnded
	}
	if o.vms[id] == nil {
		o.vms[id] = &vmModel{id: id, name: config.Name, guests: map[*guest]struct{}{}}
	}
	g.vm = o.vms[id]
	g.vm.disk.blocks = append(g.vm.disk.blocks, make([]blockModel, max(g.getBlockCount()-len(g.vm.disk.blocks), 0))...)
	g.vm.guests[g] = struct{}{}
	g.vm.mayRestart = g.vm.mayRestart || o.faulty[p]
	g.ctx, g.cancel = context.WithCancel(context.Background())
	if maps.Equal(config.Options, slowShutdownOptions) {
		return slowShutdownGuest{g}, nil
	}
	return g, nil
}

// slowShutdownOptions select a slowShutdownGuest.
var slowShutdownOptions = map[string]string{"shutdown": "slow"}

// slowShutdownGuest ignores its power button, so a stop takes the whole shutdown timeout.
type slowShutdownGuest struct{ *guest }

func (slowShutdownGuest) PressPowerButton(context.Context) error { return nil }

// guest implements driver.Instance. The oracle's mutex guards its mutable fields.
type guest struct {
	oracle  *oracle
	process *process
	vm      *vmModel
	config  driver.Config
	region  *memory.Region
	// ctx ends with the guest process.
	ctx    context.Context
	cancel context.CancelFunc

	// boot is nil until the guest first runs.
	boot     *bootModel
	throttle float64
	// lastDiskTime is when the latest disk request succeeded.
	lastDiskTime time.Time
	// writeCount numbers the guest's disk writes.
	writeCount uint64
	// deviceState is that of the latest Pause or Load, from which an adopted guest continues.
	deviceState []byte
	isAdopted   bool
}

// getGuest unwraps a slowShutdownGuest.
func (g *guest) getGuest() *guest { return g }

func (g *guest) isRunningLocked() bool { return g.boot != nil && g.boot.running == g }

func (g *guest) reportViolation(format string, arguments ...any) {
	g.oracle.cluster.reportViolation("VM %s, epoch %d on %s: %s", g.vm.name, g.config.Epoch, g.process.host.Name, fmt.Sprintf(format, arguments...))
}

func (g *guest) Boot(ctx context.Context, bootID ids.BootID) error {
	if g.isAdopted && g.deviceState != nil {
		return g.Resume(ctx, nil)
	}
	g.process.recordStep("Instance.Boot")
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	if g.ctx.Err() != nil {
		return errGuestEnded
	}
	if len(g.vm.boots) > 0 && !g.vm.mayRestart && !g.oracle.mayLoseSavedStateLocked(g.vm) {
		g.reportViolation("the VM restarted although no fault affected its hosts")
	}
	if g.vm.findBoot(bootID) != nil {
		g.reportViolation("boot ID %s booted twice", bootID)
	}
	boot := &bootModel{id: bootID, epoch: g.config.Epoch, pageVersions: make([]uint32, g.config.MemoryBytes/memory.PageSize)}
	boot.pattern, boot.startTime = g.oracle.workloads[g.vm.name].Pattern, time.Now()
	g.vm.boots = append(g.vm.boots, boot)
	g.runLocked(boot)
	for page := range boot.pattern.countInitialPages(len(boot.pageVersions)) {
		g.writePageLocked(page)
	}
	return nil
}

func (vm *vmModel) findBoot(id ids.BootID) *bootModel {
	for _, boot := range vm.boots {
		if boot.id == id {
			return boot
		}
	}
	return nil
}

func (g *guest) runLocked(boot *bootModel) {
	if g.boot == nil {
		g.oracle.cluster.tasks.Go(func() { g.runMemoryWorkload(boot) })
		g.oracle.cluster.tasks.Go(g.runDiskWorkload)
	}
	g.boot, boot.running, boot.isSaved = boot, g, false
	g.checkIdentityLocked()
}

func (g *guest) Pause(ctx context.Context) ([]byte, error) {
	g.process.recordStep("Instance.Pause")
	if g.vm.ignoresPause.Load() {
		<-ctx.Done()
		return nil, context.Cause(ctx)
	}
	g.verifyMemory()
	isSuspension := g.process.isSuspending(g.config.VM)
	g.oracle.packetMu.Lock()
	defer g.oracle.packetMu.Unlock()
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	if !g.isRunningLocked() {
		return nil, errGuestEnded
	}
	g.pauseLocked()
	g.boot.isSaved, g.boot.savedCopies = isSuspension, map[*[]byte]*savedCopyModel{}
	return g.deviceState, nil
}

func (g *guest) pauseLocked() {
	g.boot.running = nil
	g.boot.pauseCount++
	g.deviceState = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(g.boot.id)), g.boot.pauseCount)
}

func (g *guest) Load(_ context.Context, deviceState []byte) error {
	g.process.recordStep("Instance.Load")
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	if g.ctx.Err() != nil {
		return errGuestEnded
	}
	g.deviceState = deviceState
	return nil
}

func (g *guest) Resume(_ context.Context, deviceState []byte) error {
	g.process.recordStep("Instance.Resume")
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	if g.ctx.Err() != nil {
		return errGuestEnded
	}
	if deviceState == nil && g.isRunningLocked() {
		return nil
	}
	if g.isAdopted && g.boot == nil {
		deviceState = g.deviceState
	}
	var boot *bootModel
	if len(deviceState) == 16 {
		boot = g.vm.findBoot(ids.BootID(binary.BigEndian.Uint64(deviceState)))
	}
	switch {
	case boot == nil:
		g.reportViolation("device state %x belongs to no boot of the VM", deviceState)
	case boot.running != nil:
		g.reportViolation("boot %s was resumed while it runs on %s", boot.id, boot.running.process.host.Name)
	case binary.BigEndian.Uint64(deviceState[8:]) != boot.pauseCount:
		g.reportViolation("boot %s was resumed from a state that it has already continued from", boot.id)
	case slices.ContainsFunc(g.vm.boots, func(other *bootModel) bool { return other.epoch > boot.epoch && other.epoch < g.config.Epoch }):
		g.reportViolation("boot %s was resumed after a later boot has had the disk", boot.id)
	default:
		boot.pauseCount++
		g.runLocked(boot)
		return nil
	}
	return errGuestEnded
}

func (g *guest) terminateLocked() {
	if g.isRunningLocked() {
		g.boot.running = nil
	}
	g.cancel()
	delete(g.vm.guests, g)
}

func (g *guest) Close() error {
	g.process.recordStep("Instance.Close")
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	g.terminateLocked()
	g.vm.mayRestart = g.vm.mayRestart || g.vm.mayLoseDisk && g.oracle.cluster.isDiskReportedLost(g.vm.id)
	return nil
}

func (c *Cluster) isDiskReportedLost(disk ids.VMID) bool {
	for _, host := range c.ListHosts() {
		if p := host.process.Load(); p != nil {
			if record, _, _ := diskrecord.Type.GetLocal(p.node.Groups, disk); record.Lost {
				return true
			}
		}
	}
	return false
}

func (g *guest) SetThrottle(fraction float64) {
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	g.throttle = fraction
}

func (g *guest) getBlockCount() int { return int(g.config.DiskBytes / driver.BlockSize) }

func (g *guest) GetMapping() driver.Mapping { return driver.Mapping{PID: 1} }
func (g *guest) DeliverPackets([][]byte)    {}
func (g *guest) Done() <-chan struct{}      { return g.ctx.Done() }
func (g *guest) Err() error                 { return errGuestEnded }

// getWorkload returns the throttled workload, and whether the guest is executing.
func (g *guest) getWorkload() (Workload, bool) {
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	workload := cmp.Or(g.oracle.workloads[g.vm.name], g.oracle.cluster.options.Workload)
	workload.Interval = time.Duration(float64(workload.Interval) / (1 - g.throttle))
	return workload, g.isRunningLocked()
}

func (g *guest) runMemoryWorkload(boot *bootModel) {
	random := g.oracle.cluster.NewRandom(uint64(g.config.Epoch))
	pageCount := int(g.config.MemoryBytes / memory.PageSize)
	for {
		workload, isRunning := g.getWorkload()
		if isRunning {
			if finish := g.config.SendPackets([][]byte{make([]byte, workload.PacketBytes)}); finish != nil {
				finish()
			}
			for range workload.DirtyPageCount {
				page := boot.pattern.drawPage(random, pageCount, time.Since(boot.startTime))
				if g.verifyPage(page) {
					g.writePageIfRunning(page)
				}
			}
		}
		if workqueue.Sleep(g.ctx, addJitter(workload.Interval, random)) != nil {
			return
		}
	}
}

func addJitter(interval time.Duration, random *rand.Rand) time.Duration {
	return interval*3/4 + time.Duration(random.Int64N(int64(interval/2)))
}

// buildPageLocked returns the expected content of page.
func (g *guest) buildPageLocked(page int) []byte {
	content := make([]byte, memory.PageSize)
	if version := g.boot.pageVersions[page]; version > 0 {
		g.boot.pattern.fillPage(content, g.oracle.noise, uint64(g.boot.id), page, version)
	}
	return content
}

func (g *guest) writePageIfRunning(page int) {
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	if g.isRunningLocked() {
		g.writePageLocked(page)
	}
}

// writePageLocked requires that page is present.
func (g *guest) writePageLocked(page int) {
	g.boot.pageVersions[page]++
	if err := g.region.WriteAsGuest(int64(page)*memory.PageSize, g.buildPageLocked(page)); err != nil {
		g.reportViolation("write page %d: %v", page, err)
	}
}

// verifyPage blocks while page is missing. It returns false if the guest no longer executes.
func (g *guest) verifyPage(page int) bool {
	// The first read takes the page fault, which must not happen under the mutex.
	content, offset := make([]byte, memory.PageSize), int64(page)*memory.PageSize
	err := g.region.ReadAsGuest(offset, content[:1])
	g.oracle.mu.Lock()
	defer g.oracle.mu.Unlock()
	if !g.isRunningLocked() {
		return false
	}
	if err == nil {
		err = g.region.ReadAsGuest(offset, content)
	}
	if expected := g.buildPageLocked(page); err != nil || !bytes.Equal(content, expected) {
		g.reportViolation("page %d starts with %x (error %v), expected %x", page, content[:16], err, expected[:16])
		return false
	}
	return true
}

func (g *guest) verifyMemory() {
	for page := range int(g.config.MemoryBytes / memory.PageSize) {
		if !g.verifyPage(page) {
			return
		}
	}
}
