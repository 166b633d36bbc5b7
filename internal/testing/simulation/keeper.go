package simulation

import (
	"context"
	"slices"
	"sync/atomic"

	"evac/internal/control/supervisor"
	"evac/internal/memory"
	"evac/internal/memory/standby"
	"evac/internal/vm/driver"
)

// KillAgent ends the host's agent, but neither its guests nor its unsynced writes. It permits no restart, so an
// outage beyond the failure timeout needs AllowRestarts.
func (h *Host) KillAgent() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.process.Swap(nil); p != nil {
		h.cluster.Logf("kill the agent of %s", h.Name)
		h.stopProcessLocked(p, 100, h.cluster.oracle.recordAgentKill)
	}
}

// keptGuest implements supervisor.Orphan for one process. The oracle's mutex guards its mutable fields.
type keptGuest struct {
	process     *process
	description []byte
	words       []uint64
	// guest is that of an earlier process until AdoptGuest. hasEnded is set if it had ended before that process.
	guest    *guest
	region   *memory.Region
	hasEnded bool
	// discarded is closed when process no longer writes words. previous is the same channel of the earlier process.
	discarded, previous chan struct{}
}

// recordAgentKill ends p, and passes its kept guests to its host in one step.
func (o *oracle) recordAgentKill(p *process, captureFiles func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// The process runs on for a moment, so the next one gets a copy.
	p.host.keptWords = make([]uint64, len(p.keptWords))
	for index := range p.keptWords {
		p.host.keptWords[index] = atomic.LoadUint64(&p.keptWords[index])
	}
	captureFiles()
	p.crash()
	p.host.keptData = p.keptData
	for _, kept := range p.keptGuests {
		g := kept.guest
		orphan := &keptGuest{description: kept.description, words: kept.words, guest: g, discarded: make(chan struct{}), previous: kept.discarded}
		orphan.hasEnded = kept.hasEnded || g.process == p && g.ctx.Err() != nil
		if g.isRunningLocked() {
			g.pauseLocked()
		}
		var err error
		if orphan.region, err = kept.region.Detach(); err != nil {
			g.reportViolation("keep the memory: %v", err)
			continue
		}
		p.host.orphans = append(p.host.orphans, orphan)
	}
	for _, g := range o.listGuestsLocked(func(g *guest) bool { return g.process == p }) {
		g.terminateLocked()
	}
}

func (o *oracle) listOrphans(h *Host) []*keptGuest {
	o.mu.Lock()
	defer o.mu.Unlock()
	return h.orphans
}

// recordOrphanFault permits the restart of the VMs whose guests wait for an agent on h, and ends those if isFatal.
func (o *oracle) recordOrphanFault(h *Host, isFatal bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, orphan := range h.orphans {
		orphan.guest.vm.mayRestart = true
	}
	if isFatal {
		h.orphans, h.keptData, h.keptWords = nil, nil, nil
		o.recordKeeperLossLocked(h)
	}
}

// waitForKilledAgent returns when no earlier process accesses the host's orphans.
func (h *Host) waitForKilledAgent() {
	for _, orphan := range h.cluster.oracle.listOrphans(h) {
		<-orphan.previous
	}
}

// guestKeeper implements supervisor.Keeper.
type guestKeeper struct {
	process *process
	orphans []supervisor.Orphan
}

func newGuestKeeper(p *process) *guestKeeper {
	k, o := &guestKeeper{process: p}, p.cluster.oracle
	o.mu.Lock()
	defer o.mu.Unlock()
	p.keptGuests, p.host.orphans = p.host.orphans, nil
	p.keptData, p.host.keptData = p.host.keptData, nil
	p.keptWords, p.host.keptWords = p.host.keptWords, nil
	for _, orphan := range p.keptGuests {
		orphan.process, k.orphans = p, append(k.orphans, orphan)
		p.regions[orphan.region.Released()] = orphan.region.GetSize()
	}
	return k
}

func (k *guestKeeper) ListOrphans() []supervisor.Orphan { return k.orphans }
func (*guestKeeper) ClaimOrphans()                      {}

func (k *guestKeeper) GetHostWords(wordCount int) ([]uint64, error) {
	p := k.process
	p.cluster.oracle.mu.Lock()
	defer p.cluster.oracle.mu.Unlock()
	if len(p.keptWords) != wordCount {
		p.keptWords = make([]uint64, wordCount)
	}
	return p.keptWords, nil
}

func (k *guestKeeper) KeepGuest(description []byte, wordCount int, instance driver.Instance, region *memory.Region) (supervisor.KeptGuest, error) {
	p := k.process
	kept := &keptGuest{process: p, description: description, words: make([]uint64, wordCount), guest: instance.(interface{ getGuest() *guest }).getGuest(), region: region, discarded: make(chan struct{})}
	p.cluster.oracle.mu.Lock()
	defer p.cluster.oracle.mu.Unlock()
	p.keptGuests = append(p.keptGuests, kept)
	return kept, nil
}

func (k *guestKeeper) KeepData(data []byte) (discard func(), err error) {
	p := k.process
	p.cluster.oracle.mu.Lock()
	defer p.cluster.oracle.mu.Unlock()
	p.keptData = append(slices.Clip(p.keptData), &data)
	if p.ctx.Err() == nil {
		p.cluster.oracle.addSavedCopyLocked(p.host, &data)
	}
	return k.newDiscard(&data), nil
}

// newDiscard never changes the slice that a kill has passed to the host.
func (k *guestKeeper) newDiscard(data *[]byte) func() {
	return func() {
		p := k.process
		p.cluster.oracle.mu.Lock()
		defer p.cluster.oracle.mu.Unlock()
		p.keptData = slices.DeleteFunc(slices.Clone(p.keptData), func(other *[]byte) bool { return other == data })
		if p.ctx.Err() == nil {
			p.cluster.oracle.removeSavedCopyLocked(data)
		}
	}
}

func (k *guestKeeper) TakeKeptData() (taken []standby.KeptData) {
	p := k.process
	p.cluster.oracle.mu.Lock()
	defer p.cluster.oracle.mu.Unlock()
	for _, data := range p.keptData {
		taken = append(taken, standby.KeptData{Data: *data, Discard: k.newDiscard(data)})
	}
	return taken
}

func (k *keptGuest) GetDescription() []byte { return k.description }
func (k *keptGuest) GetWords() []uint64     { return k.words }

func (k *keptGuest) Discard() {
	p := k.process
	p.cluster.oracle.mu.Lock()
	defer p.cluster.oracle.mu.Unlock()
	p.keptGuests = slices.DeleteFunc(p.keptGuests, func(other *keptGuest) bool { return other == k })
	if k.guest.process != p {
		_ = k.region.Close()
	}
	close(k.discarded)
}

func (k *keptGuest) AdoptGuest(_ driver.Driver, config driver.Config) (driver.Instance, *memory.Region, error) {
	p, o := k.process, k.process.cluster.oracle
	p.recordStep("Driver.AdoptInstance")
	o.mu.Lock()
	defer o.mu.Unlock()
	if p.ctx.Err() != nil || k.hasEnded {
		return nil, nil, errGuestEnded
	}
	// The earlier guest's disk workload may still take one number.
	g := &guest{oracle: o, process: p, vm: k.guest.vm, config: config, region: k.region, deviceState: k.guest.deviceState, writeCount: k.guest.writeCount + 1, isAdopted: true}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	k.guest, g.vm.guests[g], g.vm.mayRestart = g, struct{}{}, g.vm.mayRestart || o.faulty[p]
	return g, k.region, nil
}
