package checker

import (
	"fmt"
	"maps"
	"slices"
	"sort"

	"evac/internal/testing/drill/history"
)

// HostProfile describes one host of a Wave. Its times count from its own notice, and none exceeds ReleasedSeconds.
type HostProfile struct {
	Host string `json:"host"`

	NoticeSeenSeconds float64 `json:"notice_seen_seconds"`
	// FirstTransferSeconds is nil if no poll showed one.
	FirstTransferSeconds *float64 `json:"first_transfer_seconds"`
	MovedSeconds         float64  `json:"moved_seconds"`
	DisksSeconds         float64  `json:"disks_seconds"`
	VotesSeconds         float64  `json:"votes_seconds"`
	ReleasedSeconds      float64  `json:"released_seconds"`

	// Shares ends with the host's release or with the window of the Profile. MovingShares ends at MovedSeconds.
	Shares       Shares `json:"shares"`
	MovingShares Shares `json:"moving_shares"`

	VMCount          int `json:"vm_count"`
	DiskReplicaCount int `json:"disk_replica_count"`
	RaftReplicaCount int `json:"raft_replica_count"`
	// MigrationLinkSeconds is the time that the link needed for the VMs' memory, and LinkSeconds for that and the disks.
	MigrationLinkSeconds float64 `json:"migration_link_seconds"`
	LinkSeconds          float64 `json:"link_seconds"`
	// Faults are those of the host and its targets, and its aborted migrations.
	Faults []string `json:"faults"`
	// MachineLoad covers the time from the notice to the release.
	MachineIndex int         `json:"machine_index"`
	MachineLoad  MachineLoad `json:"machine_load"`
}

// Shares divides the wall-clock time of a host, in seconds. The activities overlap, so each interval between two samples
// goes to them in the order of these fields, until it is used up.
type Shares struct {
	// Sending is the bytes of the interface over the link rate.
	Sending float64 `json:"sending"`
	// Computing and WaitingForCPU are the agent's CPU time and run-queue time.
	Computing     float64 `json:"computing"`
	WaitingForCPU float64 `json:"waiting_for_cpu"`
	// Disk is the rest of an interval at whose end a thread of the agent was in uninterruptible sleep.
	Disk float64 `json:"disk"`
	// Waiting is the rest of the others, by the result of describeWait.
	Waiting map[string]float64 `json:"waiting"`
}

// GetTotal returns the sum of all shares.
func (s Shares) GetTotal() float64 {
	total := s.Sending + s.Computing + s.WaitingForCPU + s.Disk
	for _, reason := range slices.Sorted(maps.Keys(s.Waiting)) {
		total += s.Waiting[reason]
	}
	return total
}

// describeWait names what keeps a revoked host from its release. Of several reasons it prefers those that concern VMs.
func describeWait(status *history.HostStatus) string {
	hasPhase := func(phases ...string) bool {
		return slices.ContainsFunc(status.Migrations, func(m history.Migration) bool { return m.Source == status.Host && slices.Contains(phases, m.Phase) })
	}
	switch {
	case !status.UnderNotice:
		return "the notice"
	case hasPhase(phasePrecopy, phasePostcopy):
		return "transfers that leave the link idle"
	case hasPhase(phaseCutover):
		return "cutovers"
	case hasPhase(phasePreparing):
		return "targets to prepare"
	case hasPhase(phaseForwarding):
		return "gateways to redirect"
	case !status.VMsEvacuated:
		return "a migration to start"
	case len(status.DiskReplicas) > 0:
		return "disk replicas to leave"
	case status.RaftReplicaCount > 0:
		return "votes to leave"
	}
	return "the end of forwarding"
}

// visitStatuses passes each status with the part of period in which it was the latest.
func (h *hostHistory) visitStatuses(period interval, visit func(*history.HostStatus, interval)) {
	first := sort.Search(len(h.statuses), func(index int) bool { return h.statuses[index].Time > period.start })
	for index := max(first-1, 0); index < len(h.statuses) && h.statuses[index].Time < period.end; index++ {
		part := interval{max(h.statuses[index].Time, period.start), period.end}
		if index+1 < len(h.statuses) {
			part.end = min(part.end, h.statuses[index+1].Time)
		}
		visit(h.statuses[index], part)
	}
}

func (h *hostHistory) measureShares(period interval) Shares {
	shares := Shares{Waiting: map[string]float64{}}
	for index := 1; index < len(h.usages); index++ {
		before, after := h.usages[index-1], h.usages[index]
		part := interval{max(before.Time, period.start), min(after.Time, period.end)}
		if part.start >= part.end {
			continue
		}
		length, remaining := after.Time.Sub(before.Time), 1.0
		assign := func(seconds *float64, fraction float64) {
			fraction = min(max(fraction, 0), remaining)
			*seconds, remaining = *seconds+fraction*part.end.Sub(part.start).Seconds(), remaining-fraction
		}
		assign(&shares.Sending, divideOrZero(float64(after.SentBytes-before.SentBytes), h.getLinkCapacity(interval{before.Time, after.Time})))
		assign(&shares.Computing, divideOrZero(after.Agent.CPUTime-before.Agent.CPUTime, length))
		assign(&shares.WaitingForCPU, divideOrZero(after.Agent.RunQueueTime-before.Agent.RunQueueTime, length))
		if after.Agent.IsBlocked {
			assign(&shares.Disk, 1)
		}
		h.visitStatuses(part, func(status *history.HostStatus, part interval) {
			shares.Waiting[describeWait(status)] += remaining * part.end.Sub(part.start).Seconds()
		})
	}
	return shares
}

func (c *checker) profileHost(r *revocation, window interval, machines []*machineHistory) HostProfile {
	host, period := r.host, interval{r.notice, r.findReleaseTime()}
	findClaim := func(claim func(*history.HostStatus) bool) float64 {
		return host.findStableClaim(period, claim).Sub(r.notice).Seconds()
	}
	profile := HostProfile{
		Host:              host.Name,
		NoticeSeenSeconds: findClaim(func(status *history.HostStatus) bool { return status.UnderNotice }),
		DisksSeconds:      findClaim(func(status *history.HostStatus) bool { return len(status.DiskReplicas) == 0 }),
		VotesSeconds:      findClaim(func(status *history.HostStatus) bool { return status.RaftReplicaCount == 0 }),
		MovedSeconds:      r.evacuated.Sub(r.notice).Seconds(), ReleasedSeconds: period.end.Sub(r.notice).Seconds(),
		Shares: host.measureShares(interval{r.notice, min(period.end, window.end)}), MovingShares: host.measureShares(interval{r.notice, r.evacuated}),
		MigrationLinkSeconds: host.computeLinkSeconds(period, getMigrationBytes), LinkSeconds: host.computeLinkSeconds(period, getEvacuationBytes),
		VMCount: r.result.VMCount, Faults: c.listEvacuationFaults(host.Name, period),
	}
	host.visitStatuses(period, func(status *history.HostStatus, part interval) {
		if part.start == period.start {
			profile.DiskReplicaCount, profile.RaftReplicaCount = len(status.DiskReplicas), status.RaftReplicaCount
		}
		if profile.FirstTransferSeconds == nil && slices.ContainsFunc(status.Migrations, func(m history.Migration) bool {
			return m.Source == host.Name && m.Phase != phasePreparing
		}) {
			profile.FirstTransferSeconds = new(part.start.Sub(r.notice).Seconds())
		}
	})
	machine := findNodeMachine(machines, host.Name)
	profile.MachineIndex, profile.MachineLoad = machine.Index, machine.measureLoad(period)
	return profile
}

func (c *checker) listEvacuationFaults(hostName string, period interval) []string {
	faults, involved, abortedCount := []string{}, map[string]bool{hostName: true}, 0
	for _, m := range c.result.Migrations {
		if m.Source == hostName && m.EndAtSeconds >= c.convertToSeconds(period.start) {
			if involved[m.Target] = true; !m.Completed {
				abortedCount++
			}
		}
	}
	for _, fault := range c.history.Faults {
		isOwnNotice := fault.Host == hostName && fault.Action == history.ActionRevoke
		if involved[fault.Host] && !isOwnNotice && fault.Time <= period.end {
			faults = append(faults, fmt.Sprintf("%s of %s at %s", fault.Action, fault.Host, c.formatTime(fault.Time)))
		}
	}
	if abortedCount > 0 {
		faults = append(faults, fmt.Sprintf("%d aborted migrations", abortedCount))
	}
	return faults
}

func summarizeHostPhases(hosts []HostProfile) []Spread {
	senders := slices.DeleteFunc(slices.Clone(hosts), func(host HostProfile) bool { return host.FirstTransferSeconds == nil })
	return []Spread{
		summarizeSpread("Host: notice seen", mapToSamples(hosts, func(host HostProfile) float64 { return host.NoticeSeenSeconds })),
		summarizeSpread("Host: first transfer", mapToSamples(senders, func(host HostProfile) float64 { return *host.FirstTransferSeconds })),
		summarizeSpread("Host: VMs moved", mapToSamples(hosts, func(host HostProfile) float64 { return host.MovedSeconds })),
		summarizeSpread("Host: disk copies safe", mapToSamples(hosts, func(host HostProfile) float64 { return host.DisksSeconds })),
		summarizeSpread("Host: votes moved", mapToSamples(hosts, func(host HostProfile) float64 { return host.VotesSeconds })),
		summarizeSpread("Host: released", mapToSamples(hosts, func(host HostProfile) float64 { return host.ReleasedSeconds })),
	}
}
