package simulation

import (
	"slices"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/vmrecord"
)

// Isolate blocks all traffic of the host until Cluster.Heal. To the other hosts this is a freeze.
func (h *Host) Isolate() {
	h.AllowRestarts()
	h.IsolateBriefly()
}

// IsolateBriefly is Isolate for an outage that is too short to permit the restart of any VM.
func (h *Host) IsolateBriefly() {
	c, id := h.cluster, h.GetID()
	c.Logf("isolate %s", h.Name)
	c.network.Isolate(id)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isolated[id] = true
}

// EndIsolation undoes Isolate, and no other fault.
func (h *Host) EndIsolation() {
	c, id := h.cluster, h.GetID()
	c.Logf("end the isolation of %s", h.Name)
	c.network.EndIsolation(id)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.isolated, id)
}

// BlockInput makes the host one that can send but not receive, until Cluster.Heal.
func (h *Host) BlockInput() {
	h.cluster.Logf("block the input of %s", h.Name)
	h.AllowRestarts()
	h.cluster.blockTraffic(h.cluster.listOtherIDs(h.GetID()), []ids.HostID{h.GetID()})
}

// BlockOutput makes the host one that can receive but not send, until Cluster.Heal.
func (h *Host) BlockOutput() {
	h.cluster.Logf("block the output of %s", h.Name)
	h.AllowRestarts()
	h.cluster.blockTraffic([]ids.HostID{h.GetID()}, h.cluster.listOtherIDs(h.GetID()))
}

// AllowRestarts permits the restart of each VM that has a guest on the host from now until the
// cluster has converged. The faults that justify a restart call it. They follow the ID of a stopped host to
// one that runs on its former directory.
func (h *Host) AllowRestarts() {
	h.cluster.oracle.recordOrphanFault(h, false)
	if p := h.cluster.findProcess(h.GetID()); p != nil {
		h.cluster.oracle.recordFault(p)
	}
}

// BlockLink blocks both directions between two hosts until Heal. It permits no restart.
func (c *Cluster) BlockLink(first, second *Host) {
	c.Logf("block the link between %s and %s", first.Name, second.Name)
	pair := []ids.HostID{first.GetID(), second.GetID()}
	c.blockTraffic(pair[:1], pair[1:])
	c.blockTraffic(pair[1:], pair[:1])
}

// BlockConnections blocks TCP between each of first and each of second until Heal. UDP still passes. It permits no restart.
func (c *Cluster) BlockConnections(first, second []*Host) {
	for _, from := range first {
		for _, to := range second {
			c.Logf("block the connections between %s and %s", from.Name, to.Name)
			c.network.BlockConnectionsBetween(from.GetID(), to.GetID())
		}
	}
}

// ExhaustDescriptors lets the agent neither open nor accept a connection until Cluster.Heal.
func (h *Host) ExhaustDescriptors() {
	h.cluster.Logf("exhaust the descriptors of %s", h.Name)
	h.AllowRestarts()
	h.cluster.network.ExhaustDescriptors(h.GetID())
}

// DisableRelays makes each blocked link a fault that no relay hides, as if the search for one failed. It must precede the faults.
func (c *Cluster) DisableRelays() {
	c.areRelaysDisabled.Store(true)
	for _, host := range c.ListRunningHosts() {
		host.GetNode().API.Transport.EnableRelays(listNoRelays)
	}
}

func listNoRelays(ids.HostID) []ids.HostID { return nil }

// BlockZonePair blocks every link between two zones until Heal. It permits no restart.
func (c *Cluster) BlockZonePair(firstZone, secondZone string) {
	for _, first := range c.ListHosts() {
		for _, second := range c.ListHosts() {
			if first.Zone == firstZone && second.Zone == secondZone {
				c.BlockLink(first, second)
			}
		}
	}
}

// Partition separates hosts and the first gateway from all others until Heal.
func (c *Cluster) Partition(hosts ...*Host) {
	side := []ids.HostID{c.gateways[0].id}
	for _, host := range hosts {
		c.Logf("partition %s from the majority", host.Name)
		side = append(side, host.GetID())
	}
	c.recordPartition(side, hosts)
	others := c.listOtherIDs(side...)
	c.blockTraffic(side, others)
	c.blockTraffic(others, side)
}

// recordPartition permits the restarts that follow from separating side, which has hosts, from all others.
func (c *Cluster) recordPartition(side []ids.HostID, hosts []*Host) {
	for _, host := range hosts {
		host.AllowRestarts()
	}
	c.mu.Lock()
	c.partitionSides = append(c.partitionSides, side)
	c.mu.Unlock()
	c.allowEvictionsBy(side)
}

// allowEvictionsAcrossPartitions repeats allowEvictionsBy for the current voters. A host that starts during a
// partition reaches both sides, so a group can move its majority.
func (c *Cluster) allowEvictionsAcrossPartitions() {
	c.mu.Lock()
	sides := c.partitionSides
	c.mu.Unlock()
	for _, side := range sides {
		c.allowEvictionsBy(side)
	}
}

// allowEvictionsBy permits the restart of the VMs that have a majority of their voters on side.
func (c *Cluster) allowEvictionsBy(side []ids.HostID) {
	latest := map[string]multiraft.GroupInfo{}
	for _, host := range c.ListHosts() {
		p := host.process.Load()
		if p == nil {
			continue
		}
		for _, group := range p.node.Groups.ListLocalGroups() {
			record, info, ok := vmrecord.Type.GetLocal(p.node.Groups, ids.VMID(group.Group.Key))
			if ok && info.ConfigIndex >= latest[record.Spec.Name].ConfigIndex {
				latest[record.Spec.Name] = info
			}
		}
	}
	for name, info := range latest {
		outside := slices.DeleteFunc(slices.Clone(info.Voters), func(voter ids.HostID) bool { return slices.Contains(side, voter) })
		if 2*len(outside) < len(info.Voters) {
			c.AllowRestart(name)
		}
	}
}

// Heal ends all network faults.
func (c *Cluster) Heal() {
	c.Logf("heal the network")
	c.allowEvictionsAcrossPartitions()
	c.network.Heal()
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.blocked)
	clear(c.isolated)
	c.partitionSides = nil
}

func (c *Cluster) listOtherIDs(excluded ...ids.HostID) (others []ids.HostID) {
	for _, host := range c.ListHosts() {
		others = append(others, host.GetID())
	}
	for _, g := range c.gateways {
		others = append(others, g.id)
	}
	return slices.DeleteFunc(others, func(id ids.HostID) bool { return slices.Contains(excluded, id) })
}

func (c *Cluster) blockTraffic(senders, receivers []ids.HostID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, from := range senders {
		for _, to := range receivers {
			c.network.SetBlocked(from, to, true)
			c.blocked[[2]ids.HostID{from, to}] = true
		}
	}
}

func (c *Cluster) canDeliver(from, to ids.HostID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.isolated[from] && !c.isolated[to] && !c.blocked[[2]ids.HostID{from, to}]
}

// Trigger runs an action immediately before one step of the cluster. A step is a sync of a Raft
// log, the creation or removal of replica files, or a call that starts, boots, pauses, resumes,
// attaches or closes a guest, on any host. An idle cluster takes no steps.
type Trigger struct {
	cluster   *Cluster
	stepIndex int64
	action    func()
	stepCount atomic.Int64
}

// SetTrigger arms a trigger for the step with stepIndex, counted from 0. The action runs on the
// goroutine that takes the step, so it must not wait for the clock.
func (c *Cluster) SetTrigger(stepIndex int, action func()) *Trigger {
	trigger := &Trigger{cluster: c, stepIndex: int64(stepIndex), action: action}
	c.trigger.Store(trigger)
	return trigger
}

// HasFired reports whether the trigger's step has been reached.
func (t *Trigger) HasFired() bool { return t.stepCount.Load() > t.stepIndex }

// Disarm stops the counting of steps.
func (t *Trigger) Disarm() { t.cluster.trigger.CompareAndSwap(t, nil) }

// maxSimultaneousSteps is far above what one host does without waiting for the network.
const maxSimultaneousSteps = 3000

// checkClockProgress crashes a host whose loop never waits, and would therefore stop the clock.
func (p *process) checkClockProgress() {
	if now := time.Now().UnixNano(); p.lastStepTime.Swap(now) != now {
		p.simultaneousStepCount.Store(0)
	}
	if p.simultaneousStepCount.Add(1) == maxSimultaneousSteps && p.host.process.Load() == p {
		p.cluster.reportViolation("livelock: %s took %d steps at one instant", p.host.Name, maxSimultaneousSteps)
		p.cluster.tasks.Go(func() {
			p.cluster.logState()
			p.host.Crash()
		})
	}
}

func (p *process) recordStep(description string) {
	p.cluster.stepCount.Add(1)
	p.checkClockProgress()
	trigger := p.cluster.trigger.Load()
	if trigger != nil && p.host.process.Load() == p && trigger.stepCount.Add(1)-1 == trigger.stepIndex {
		p.cluster.Logf("step %d is %s on %s", trigger.stepIndex, description, p.host.Name)
		trigger.action()
	}
}
