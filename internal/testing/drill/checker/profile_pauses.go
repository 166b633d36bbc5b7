package checker

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// MaxUndisturbedStolenFraction is the fraction of stolen CPU time from which a machine counts as disturbed.
const MaxUndisturbedStolenFraction = 0.1

// PauseProfile describes the longest gap between a probe's replies during one migration.
type PauseProfile struct {
	VM                string  `json:"vm"`
	Epoch             uint64  `json:"epoch"`
	PauseMS           float64 `json:"pause_ms"`
	GapStartAtSeconds float64 `json:"gap_start_at_seconds"`
	// CutoverMS is the gap that contains the cutover, or 0 if the migration was aborted.
	CutoverMS float64 `json:"cutover_ms"`
	// Step is the phase of the migration in which the gap fell, "before" or "after".
	Step string `json:"step"`
	// Kind is "notice", "rebalancing", the state of a source that was not ready, or "other".
	Kind   string    `json:"kind"`
	Source PauseNode `json:"source"`
	Target PauseNode `json:"target"`
	// Gateway served the VM's pool at the start of the gap. Without a history.PoolRoute it equals Clients, which has no name.
	Gateway PauseNode `json:"gateway"`
	Clients PauseNode `json:"clients"`
	// IsUndisturbed is true if the Stolen of all four is below MaxUndisturbedStolenFraction.
	IsUndisturbed bool `json:"is_undisturbed"`
}

// PauseNode is a node on the path of a probe.
type PauseNode struct {
	Name         string `json:"name"`
	MachineIndex int    `json:"machine_index"`
	// Stolen and StolenInGap are MachineLoad.Stolen during the migration, and during its longest gap.
	Stolen      float64 `json:"stolen"`
	StolenInGap float64 `json:"stolen_in_gap"`
}

func (c *checker) profilePauses(machines []*machineHistory) {
	p := &c.result.Profile
	var undisturbedSamples []float64
	for _, sample := range c.pauses {
		pause := c.profilePause(sample, machines)
		if p.Pauses = append(p.Pauses, pause); pause.IsUndisturbed {
			undisturbedSamples = append(undisturbedSamples, pause.PauseMS)
		}
	}
	slices.SortStableFunc(p.Pauses, func(a, b PauseProfile) int { return cmp.Compare(b.PauseMS, a.PauseMS) })
	p.UndisturbedPause = summarizeSpread("Pause", undisturbedSamples)
}

func (c *checker) profilePause(sample pauseSample, machines []*machineHistory) PauseProfile {
	m, client := sample.migration, sample.vm.client
	profileNode := func(name string, machine *machineHistory) PauseNode {
		return PauseNode{name, machine.Index, machine.measureLoad(m.getPauseWindow()).Stolen, machine.measureLoad(sample.interval).Stolen}
	}
	pause := PauseProfile{
		VM: sample.vm.name, Epoch: m.epoch, PauseMS: sample.getMilliseconds(), GapStartAtSeconds: c.convertToSeconds(sample.start),
		CutoverMS: sample.cutover.getMilliseconds(), Step: c.findGapStep(sample), Kind: c.classifyMove(sample.vm, m),
		Source: profileNode(m.source, findNodeMachine(machines, m.source)), Target: profileNode(m.target, findNodeMachine(machines, m.target)),
	}
	for _, machine := range machines {
		if machine.Index == client.MachineIndex {
			pause.Clients = profileNode("", machine)
		}
	}
	pause.Gateway = pause.Clients
	if gateway := c.findGateway(client.Address, sample.start); gateway != "" {
		pause.Gateway = profileNode(gateway, findNodeMachine(machines, gateway))
	}
	pause.IsUndisturbed = max(pause.Source.Stolen, pause.Target.Stolen, pause.Gateway.Stolen, pause.Clients.Stolen) < MaxUndisturbedStolenFraction
	return pause
}

// findGateway returns "" if no route before t covers the address of a history.Client.
func (c *checker) findGateway(clientAddress string, t history.Time) (gateway string) {
	address, _ := netip.ParseAddr(clientAddress) // No route contains an invalid address.
	for _, route := range c.history.PoolRoutes {
		if route.Time <= t && route.Destination.Contains(address) {
			gateway = route.Gateway
		}
	}
	return gateway
}

// findGapStep uses the epochs of the replies, and the source's last status before the end of the gap.
func (c *checker) findGapStep(sample pauseSample) string {
	m := sample.migration
	if sample.containsCutover(m) {
		return phaseCutover
	}
	if status, _ := c.getHost(m.source).findStatusesAround(sample.end); status != nil {
		for _, polled := range status.Migrations {
			if polled.VM == sample.vm.name && polled.Epoch == m.epoch && (sample.epochBefore < m.epoch || polled.Phase == phasePostcopy) {
				return polled.Phase
			}
		}
	}
	if sample.start < m.seen[m.source].start || sample.start < sample.cutover.start {
		return "before"
	}
	return "after"
}

func (c *checker) classifyMove(vm *vmHistory, m *migration) string {
	// announcementTime covers the delay between the announcement of a move and its start.
	const announcementTime = 5 * time.Second
	source, kind := c.getHost(m.source), "other"
	if slices.ContainsFunc(c.revocations, func(r *revocation) bool { return r.host == source && m.overlaps(interval{r.notice, r.gone}) }) {
		return "notice"
	}
	source.visitStatuses(interval{m.start.Add(-announcementTime), m.end}, func(status *history.HostStatus, _ interval) {
		if slices.Contains(status.AnnouncedMoves, vm.name) {
			kind = "rebalancing"
		} else if kind == "other" && status.State != hostStateReady {
			kind = status.State
		}
	})
	return kind
}
