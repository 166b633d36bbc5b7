package drill

import (
	"context"
	"maps"
	"slices"

	evacv1 "evac/api/evac/v1"
)

// probeFailpoint delays the cutover of a VM until the drill has exempted it. The cluster starts some migrations by
// itself, and a short one would otherwise end between two polls, without a probe.
const probeFailpoint = "unprobed"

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
	required := map[string]bool{}
	r.mu.Lock()
	for _, n := range r.nodes {
		for _, name := range n.listMovingVMs() {
			required[name] = true
		}
		if n.hasAllVMsProbed() {
			for _, instance := range n.status.GetDetail().GetInstances() {
				required[instance.Vm] = true
			}
		}
	}
	obsolete := slices.DeleteFunc(slices.Collect(maps.Keys(r.probedVMs)), func(name string) bool { return required[name] })
	for _, name := range obsolete {
		delete(r.probedVMs, name)
	}
	r.mu.Unlock()
	names := slices.Collect(maps.Keys(required))
	r.activateLoads(ctx, names)
	r.generator.StopProbes(obsolete...)
	// The checker reports a migration that has no probe.
	_ = r.generator.StartProbes(ctx, names...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.probedVMs = required
}

// updateProbeFailpoint exempts the host's VMs whose probes run. After a failed call it tries again at the next poll.
func (r *runner) updateProbeFailpoint(ctx context.Context, host *node) {
	host.failpointMu.Lock()
	defer host.failpointMu.Unlock()
	r.mu.Lock()
	request := &evacv1.SetFailpointRequest{Name: probeFailpoint, Armed: !host.hasAllVMsProbed()}
	if request.Armed {
		request.ExemptVms = slices.DeleteFunc(host.listMovingVMs(), func(name string) bool { return !r.probedVMs[name] })
		slices.Sort(request.ExemptVms)
	}
	r.mu.Unlock()
	if sent := host.probeRequest; sent != nil && sent.Armed == request.Armed && slices.Equal(sent.ExemptVms, request.ExemptVms) {
		return
	}
	if host.probeRequest = nil; r.setFailpoint(ctx, host, request) == nil {
		host.probeRequest = request
	}
}
