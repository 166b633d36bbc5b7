package supervisor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/membership"
	"evac/internal/control/lifecycle"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
)

// relaySampleSize is how many hosts are probed for one change of the path.
const relaySampleSize = 3

// monitorTarget dispatches ticks, and the target's failure, until the migration ends.
func (o *outgoingMigration) monitorTarget() {
	target := o.request.Target
	defer o.Liveness.Watch(target.Host)()
	suspected := workqueue.NewSignal()
	defer o.Liveness.Subscribe(func(host ids.HostID) {
		if host == target.Host && o.Liveness.GetStatus(host).Suspect {
			suspected.Notify()
		}
	})()
	// The silence of an outage that has just ended would otherwise count until the next heartbeat. Any change of
	// the target's status notifies, so no silence counts until the probe has had one tick for its answer.
	o.Liveness.ProbeHost(target.Host)
	verdictTime := time.Now().Add(lifecycle.TickInterval)
	// A ticker drops the ticks that a frozen process has missed.
	ticker := time.NewTicker(lifecycle.TickInterval)
	defer ticker.Stop()
	link, isSuspected := o.Transport.GetScheduler(), false
	for sentBytes := link.SumSentBytes(linksched.ClassMigration); ; {
		select {
		case <-o.migrationCtx.Done():
			return
		case <-suspected:
			isSuspected = true
		case <-ticker.C:
			previousBytes := sentBytes
			sentBytes = link.SumSentBytes(linksched.ClassMigration)
			o.dispatchTick(float64(sentBytes-previousBytes) > float64(link.GetRate())*lifecycle.TickInterval.Seconds()/2)
		}
		isSuspected = isSuspected && o.Liveness.GetStatus(target.Host).Suspect
		if isSuspected && !time.Now().Before(verdictTime) && o.Liveness.IsSilent(target.Host) {
			o.cancelMigration(fmt.Errorf("host %s has been silent for %v", target.Name, liveness.SuspectTimeout))
		}
	}
}

func (o *outgoingMigration) dispatchTick(isLinkBusy bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	observation := lifecycle.Observation{IsYielding: isLinkBusy || o.options.IsAwaitingGrant, IsHeld: o.isHeld, DelayFactor: o.Transport.GetCongestion().DelayFactor}
	if o.isSuspension() && o.state.Outgoing.Step == lifecycle.OutgoingHandingOver {
		// Its guest stays paused after the commit too, so it keeps its rank, and waits for the link as a pre-copy does.
		observation.IsHeld = observation.IsHeld || observation.IsYielding
	}
	if o.sender != nil {
		progressTime := o.sender.GetProgress().LastProgress
		observation.HasProgressed, o.progressTime = progressTime.After(o.progressTime), progressTime
	}
	o.dispatchEventLocked(lifecycle.Event{Kind: lifecycle.Tick, Epoch: o.targetKey.Epoch, Observation: observation})
}

// getPath also returns the sender, if there is one yet.
func (o *outgoingMigration) getPath() (migration.Path, memorySender) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sender != nil {
		return o.sender.GetPath(), o.sender
	}
	return migration.Path{Target: o.request.Target.Host}, nil
}

func (o *outgoingMigration) probePath() {
	if path, _ := o.getPath(); o.Migrations.ProbePath(o.migrationCtx, path) == nil {
		o.dispatchEvent(lifecycle.Event{Kind: lifecycle.PathAnswered, Epoch: o.targetKey.Epoch})
	}
}

// changePath moves the sender to the first other path that answers a probe, unless the sender has
// progressed or been moved by then.
func (o *outgoingMigration) changePath() {
	current, sender := o.getPath()
	if sender == nil {
		return
	}
	startTime := time.Now()
	ctx, cancel := context.WithCancel(o.migrationCtx)
	defer cancel()
	var probes sync.WaitGroup
	var selection sync.Once
	for _, relay := range sampleRelays(o.Members.ListMembers(), o.Local.Host, current) {
		probes.Go(func() {
			if o.Migrations.ProbePath(ctx, migration.Path{Target: current.Target, Relay: relay.ID}) != nil {
				return
			}
			selection.Do(func() {
				if cancel(); sender.GetPath() == current && sender.GetProgress().LastProgress.Before(startTime) {
					o.logger.Warn("post-copy has stalled and changes its path", "target", o.request.Target.Name, "relay", relay.Name)
					sender.SetRelay(relay.ID)
				}
			})
		})
	}
	probes.Wait()
}

// sampleRelays returns random agents, staying ones if there are enough, through which source may reach the
// target of current. If current has a relay, it adds the zero member, which stands for the direct path.
func sampleRelays(members []membership.Member, source ids.HostID, current migration.Path) []membership.Member {
	relays := slices.DeleteFunc(slices.Clone(members), func(member membership.Member) bool {
		return member.Role != membership.RoleAgent || member.ID == source || member.ID == current.Target || member.ID == current.Relay
	})
	if staying := slices.DeleteFunc(slices.Clone(relays), func(member membership.Member) bool { return hoststate.FromGossip(member).IsLeaving() }); len(staying) >= relaySampleSize {
		relays = staying
	}
	rand.Shuffle(len(relays), func(a, b int) { relays[a], relays[b] = relays[b], relays[a] })
	if relays = relays[:min(len(relays), relaySampleSize)]; current.Relay != 0 {
		relays = append(relays, membership.Member{})
	}
	return relays
}
