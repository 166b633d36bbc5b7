package drill

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
)

const (
	// probeFailpoint delays the cutover of a VM until the drill has exempted it. The cluster starts some migrations by
	// itself, and a short one would otherwise end between two polls, without a probe.
	probeFailpoint = "unprobed"
	// maxProbeHold lets a host that the drill or the clients cannot reach move its VMs. maxFinalHold outlasts the final checks.
	maxProbeHold, maxFinalHold = 30 * time.Second, time.Hour
	// cutoverTimeout is the time from the end of a pre-copy to the end of its pause sample.
	cutoverTimeout = 3 * time.Second
)

// probeState describes one period in which a VM's probe runs. runner.mu guards it.
type probeState struct{ isAwaited, hasReply bool }

// hasAllVMsProbed reports whether the drill has done something to the host that makes it probe all of its VMs.
func (n *node) hasAllVMsProbed() bool { return n.notice != nil || n.partialFaultCount > 0 }

// listMovingVMs returns the VMs that are migrating or about to, by the node's latest status.
func (n *node) listMovingVMs() []string {
	names := slices.Clone(n.status.GetHost().GetAnnouncedMoves())
	for _, migration := range n.status.GetHost().GetMigrations() {
		names = append(names, migration.Vm)
	}
	return names
}

// updateProbes probes the VMs that are moving, or on a host with a notice or a partial fault, and stops the other probes.
// It must not run concurrently with itself.
func (r *runner) updateProbes(ctx context.Context) {
	required := map[string]*probeState{}
	r.mu.Lock()
	for _, n := range r.nodes {
		for _, name := range n.listMovingVMs() {
			required[name] = r.probedVMs[name]
		}
		if n.hasAllVMsProbed() {
			for _, instance := range n.status.GetDetail().GetInstances() {
				required[instance.Vm] = r.probedVMs[instance.Vm]
			}
		}
	}
	var obsolete []string
	for name := range r.probedVMs {
		if required[name] == nil {
			obsolete = append(obsolete, name)
			delete(r.probedVMs, name)
		}
	}
	r.mu.Unlock()
	names := slices.Collect(maps.Keys(required))
	r.activateLoads(ctx, names)
	r.generator.StopProbes(obsolete...)
	// The checker reports a migration that has no probe.
	_ = r.generator.StartProbes(ctx, names...)
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, probe := range required {
		if probe == nil {
			required[name] = &probeState{}
		}
	}
	r.probedVMs = required
	for _, n := range r.nodes {
		for _, name := range n.listMovingVMs() {
			if probe := required[name]; probe != nil && !probe.isAwaited && !n.hasAllVMsProbed() {
				probe.isAwaited = true
				r.observers.Go(func() { r.awaitProbeReply(ctx, name, probe) })
			}
		}
	}
}

// awaitProbeReply makes the hosts of the VM's migration exempt it at once. After an error, updateProbes calls it again.
func (r *runner) awaitProbeReply(ctx context.Context, name string, probe *probeState) {
	hasReply := r.generator.WaitForProbeReply(ctx, name) == nil
	r.mu.Lock()
	defer r.mu.Unlock()
	probe.isAwaited, probe.hasReply = hasReply, hasReply
	for _, n := range r.nodes {
		if hasReply && slices.Contains(n.listMovingVMs(), name) {
			n.requestPoll()
		}
	}
}

// holdCutovers keeps the VMs on their hosts for the rest of the drill, unless those have a notice.
func (r *runner) holdCutovers(ctx context.Context) {
	r.mu.Lock()
	r.isHoldingCutovers = true
	r.mu.Unlock()
	_ = workqueue.RunForEach(r.listNodes(func(n *node) bool { return !n.isGateway && n.isAnswering() }), func(n *node) error {
		r.updateProbeFailpoint(ctx, n)
		return nil
	})
	if len(r.listNodes(func(n *node) bool { return n.isRunning && len(n.listMovingVMs()) > 0 })) > 0 {
		workqueue.SleepWhileActive(ctx, cutoverTimeout)
	}
}

// buildProbeRequestLocked exempts the host's VMs whose probes have had a reply.
func (r *runner) buildProbeRequestLocked(host *node) *evacv1.SetFailpointRequest {
	if r.isHoldingCutovers && host.notice == nil {
		return &evacv1.SetFailpointRequest{Name: probeFailpoint, Armed: true, MaxHold: durationpb.New(maxFinalHold)}
	} else if host.hasAllVMsProbed() {
		return &evacv1.SetFailpointRequest{Name: probeFailpoint}
	}
	exemptVMs := slices.DeleteFunc(host.listMovingVMs(), func(name string) bool { return r.probedVMs[name] == nil || !r.probedVMs[name].hasReply })
	slices.Sort(exemptVMs)
	return &evacv1.SetFailpointRequest{Name: probeFailpoint, Armed: true, MaxHold: durationpb.New(maxProbeHold), ExemptVms: exemptVMs}
}

// updateProbeFailpoint tries again at the next poll after a failed call.
func (r *runner) updateProbeFailpoint(ctx context.Context, host *node) {
	host.failpointMu.Lock()
	defer host.failpointMu.Unlock()
	r.mu.Lock()
	request := r.buildProbeRequestLocked(host)
	r.mu.Unlock()
	if proto.Equal(host.probeRequest, request) {
		return
	}
	if host.probeRequest = nil; r.setFailpoint(ctx, host, request) == nil {
		host.probeRequest = request
	}
}
