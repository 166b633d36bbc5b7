package problems

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/network/transport"
	"evac/internal/operator/clusterstate"
)

// minCheckpointFailureDuration spans several attempts, and the failure of a host, which delays a checkpoint too.
const minCheckpointFailureDuration = 10 * time.Second

// checkFleet finds the problems that concern the number of hosts.
func (f *finder) checkFleet() {
	var agentCount, answerCount, gatewayCount int
	for _, host := range f.Hosts {
		switch {
		case host.Member.Role == membership.RoleGateway:
			if host.IsReachable && host.Gateway.ForwardingFailure == "" {
				gatewayCount++
			}
		case host.IsReachable:
			agentCount++
			answerCount++
		case isUnexpectedlySilent(&host):
			agentCount++
		}
	}
	if 2*answerCount <= agentCount {
		f.addProblem(KindMinorityView, SubjectHost, f.Observer, "it made this list and reaches only %d of %d agents", answerCount, agentCount)
	}
	if gatewayCount == 0 {
		f.addProblem(KindNoGateway, SubjectCluster, "", "no gateway answers and forwards packets, so clients cannot reach VMs")
	}
	if f.ReadyCount < placement.DiskReplicaCount {
		f.addProblem(KindTooFewHosts, SubjectCluster, "", "ready hosts: %d, but the copies of a disk need %d", f.ReadyCount, placement.DiskReplicaCount)
	}
	// Outdated hosts are no problem, because a rolling upgrade waits for an empty list between hosts.
	for _, member := range f.Members.ListRefusedMembers() {
		f.addProblem(KindVersionRefused, SubjectHost, member.Name, "it is refused because it does not support the cluster version")
	}
}

// isUnexpectedlySilent is false for a host that has announced its end. What it still held has problems of its own.
func isUnexpectedlySilent(host *clusterstate.Host) bool {
	return !host.IsReachable && host.DownTime.IsZero() && !hoststate.FromGossip(host.Member).WillEnd()
}

// checkAdmissions reports each address whose latest attempt, at any node, was refused.
func (f *finder) checkAdmissions() {
	latest := map[netip.Addr]transport.Admission{}
	for _, host := range f.Hosts {
		for _, admission := range host.Admissions {
			if known, isKnown := latest[admission.Address]; !isKnown || admission.Age < known.Age {
				latest[admission.Address] = admission
			}
		}
	}
	for address, admission := range latest {
		kind := KindJoinTokenExpired
		if admission.IsDuplicate {
			kind = KindDuplicateHost
		}
		if admission.Refusal != "" {
			f.addProblem(kind, SubjectAddress, address.String(), "a node was refused %v ago: %s", admission.Age.Round(time.Second), admission.Refusal)
		}
	}
}

// checkHost finds the problems in a host's own report. They show even while the catalog is unavailable.
func (f *finder) checkHost(host *clusterstate.Host) {
	name, status := host.Member.Name, &host.Status
	if isUnexpectedlySilent(host) || !host.IsReachable && host.DownTime.IsZero() && f.isOwner[host.Member.ID] {
		f.addProblem(KindHostUnreachable, SubjectHost, name, "the %s does not answer %s", host.Member.Role, f.Observer)
	}
	for _, condition := range host.ListConditions() {
		f.addProblem(convertKind(condition.Kind), SubjectHost, name, "the host %s, and is %s", condition.FormatMessage(), condition.Severity)
	}
	if status.HaltedReplicaCount > 0 {
		f.addProblem(KindReplicasHalted, SubjectHost, name, "%d Raft replicas wait at an entry that they cannot apply", status.HaltedReplicaCount)
	}
	if status.ReplicaWriteFailure != "" {
		f.addProblem(KindDisksReadOnly, SubjectHost, name, "its disk replicas accept no writes: %s", status.ReplicaWriteFailure)
	}
	if status.DamagedExtentCount > 0 {
		f.addProblem(KindDiskDamaged, SubjectHost, name, "%d extents of its disk replicas are damaged", status.DamagedExtentCount)
	}
	if checkpoints := status.Checkpoints; checkpoints.FailureDuration >= minCheckpointFailureDuration {
		tasks := "backups"
		if diskCount := len(checkpoints.FailingDisks); diskCount > 0 {
			tasks = fmt.Sprintf("uploads or fetches of %d disks", diskCount)
		}
		f.addProblem(KindCheckpointsFailing, SubjectHost, name, "%s have failed for up to %v: %s", tasks, checkpoints.FailureDuration.Round(time.Second), checkpoints.Failure)
	}
	if failure := host.Gateway.ForwardingFailure; failure != "" {
		f.addProblem(KindGatewayNotForwarding, SubjectHost, name, "%s", failure)
	} else if reason := host.Gateway.Pools.Degradation; reason != "" {
		f.addProblem(KindGatewayDegraded, SubjectHost, name, "%s", reason)
	}
	if count := host.Gateway.FenceBlockedAgentCount; count > 0 {
		f.addProblem(KindFencePortBlocked, SubjectHost, name, "%d agents reach the gateway's packet port but not its fence port", count)
	}
	if failure := host.Gateway.ExpiryFilterFailure; failure != "" {
		f.addProblem(KindExpiryFilterMissing, SubjectHost, name, "the gateway can pass a packet of a VM's former host after a freeze, because it lacks its BPF filter: %s", failure)
	}
	if count := host.Gateway.SupersededRouteCount; count > 0 {
		f.addProblem(KindVMUnavailable, SubjectHost, name, "the gateway refuses %d VMs whose hosts have missed a recovery; start a host that took part in it; evac recover names the VMs", count)
	}
	if count := host.Gateway.BlockedRouteCount; count > 0 {
		f.addProblem(KindVMUnavailable, SubjectHost, name, "the gateway drops the packets of %d VMs, because it cannot reach most of their voters by TCP", count)
	}
	for _, stall := range status.StalledDisks {
		if stall.IsBooted {
			f.addProblem(KindDiskStalled, SubjectVM, stall.VM, "its disk writes do not complete (copies: %s)", clusterstate.FormatHostNames(f.Members, stall.Hosts))
		}
	}
	for _, guest := range status.UnreadyGuests {
		if guest.BootFailure != "" {
			f.addProblem(KindVMNotBooted, SubjectVM, guest.VM, "%s", guest.BootFailure)
		} else {
			f.addProblem(KindProbeNotPassed, SubjectVM, guest.VM, "%s", guest.UnpassedProbe)
		}
	}
	if cpu := status.Load.Memory.CPU; status.IsInCloud && cpu.UsedCount > 0 && cpu.Host != nil && cpu.Host.Platform.Accelerator == vmrecord.AcceleratorTCG {
		f.addProblem(KindGuestsEmulated, SubjectHost, name, "this cloud host runs its QEMU guests by software emulation, which is many times slower than the instance")
	}
	if cloud := host.Member.UnpolledCloud; cloud != "" && host.IsReachable {
		f.addProblem(KindNoticeSourceMissing, SubjectHost, name, "this spot host on %s has no --notice-source, so its revocation is a crash", cloud)
	}
	if atRisk := status.VMsAtExpectedRisk; len(atRisk) > 0 {
		f.addProblem(KindNoticeTooShort, SubjectHost, name, "a notice of %v would restart %s", host.Member.ExpectedNotice, strings.Join(slices.Sorted(slices.Values(atRisk)), ", "))
	}
	for vm := range status.UnplacedVMs {
		f.addProblem(KindCapacityNeeded, SubjectVM, vm, "it must leave %s and fits on no other host", name)
	}
	for _, vm := range status.VMsAtRisk {
		if _, isUnplaced := status.UnplacedVMs[vm]; !isUnplaced {
			outcome := "restarted"
			if status.IsSuspendable(vm) {
				outcome = "suspended"
			}
			f.addProblem(KindDeadlineAtRisk, SubjectVM, vm, "it will not leave %s before the deadline, and will be %s", name, outcome)
		}
	}
}
