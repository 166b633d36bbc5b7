// Package problems derives the one list of what is wrong with a cluster. The API, evac status, the
// metrics, the alert rules and the dashboard all present that list.
//
// ListProblems is a function of a clusterstate.Snapshot. It advises a forced recovery only if a disk
// lacks its copies or no reachable replica of a group knows a leader, and only after gossip has given up
// on every silent agent.
//
// # Thresholds
//
//   - vm_unavailable and catalog_unavailable: no reachable replica has known a leader for 2 s, or a gateway refuses hosts
//     that have missed a recovery.
//   - checkpoints_failing: a host's uploads or fetches have failed for 10 s, a spec or a deletion does not reach the
//     bucket, a scheduled snapshot fails, a snapshot or an image has lost an object, or the store lacks conditional puts.
//   - notice_too_short ignores VMs that migrate or fill their first standby copy.
//   - join_token_expiring: the last join token has expired, or expires within 7 days or a quarter of its lifetime.
//   - join_token_expired and duplicate_host: a node was refused within 10 minutes, and its address has not joined since.
//   - host_pool_provider_failing: a call has failed for 10 s. host_pool_joins_failing: three instances in a row have not
//     joined.
//   - too_few_hosts: fewer than three hosts are ready.
package problems

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/operator/clusterstate"
)

// Problem is one thing that is wrong with one subject.
type Problem struct {
	Definition
	SubjectType SubjectType
	// Subject is empty for SubjectCluster.
	Subject, Cause string
}

type finder struct {
	*clusterstate.Snapshot
	found map[Kind][]Problem
	// isOwner is the set of the hosts that own a VM.
	isOwner map[ids.HostID]bool
}

// ListProblems returns the problems in the order of Definitions, and by subject within a kind.
func ListProblems(snapshot *clusterstate.Snapshot) (problems []Problem) {
	f := finder{Snapshot: snapshot, found: map[Kind][]Problem{}, isOwner: map[ids.HostID]bool{}}
	for vm := range f.ListVMs() {
		f.isOwner[vm.Record.Owner.Host] = true
	}
	f.checkFleet()
	f.checkAdmissions()
	f.checkAccess()
	f.checkAddressPools()
	f.checkHostPools()
	for index := range f.Hosts {
		f.checkHost(&f.Hosts[index])
	}
	f.checkCatalog()
	f.checkDiskRisk()
	for group, host := range f.ListColocatedGroups() {
		f.addProblem(KindAntiAffinityViolated, SubjectAntiAffinityGroup, group, "two of its VMs run on %s", host)
	}
	f.checkZoneSpread()
	for _, definition := range Definitions {
		found := f.found[definition.Kind]
		slices.SortFunc(found, func(a, b Problem) int { return cmp.Compare(a.Subject, b.Subject) })
		for _, problem := range found {
			problem.Severity, problem.Remedy = definition.Severity, definition.Remedy+problem.Remedy
			problems = append(problems, problem)
		}
	}
	return problems
}

func (f *finder) checkZoneSpread() {
	var records []vmrecord.Record
	for vm := range f.ListVMs() {
		if vm.Record.Spec.AntiAffinityGroup != "" {
			records = append(records, vm.Record)
		}
	}
	zones := placement.ListUsableZones(f.Members)
	for group, spread := range placement.ComputeSpreads(records, f.Members) {
		if fullest, targets := spread.FindImbalance(zones); len(targets) > 0 {
			f.addProblem(KindZonesUneven, SubjectAntiAffinityGroup, group, "%d of its VMs run in zone %s, and %d in zone %s",
				len(spread[fullest]), fullest, len(spread[targets[0]]), targets[0])
		}
	}
}

func (f *finder) addProblem(kind Kind, subjectType SubjectType, subject, causeFormat string, arguments ...any) {
	f.found[kind] = append(f.found[kind], Problem{Definition{Kind: kind}, subjectType, subject, fmt.Sprintf(causeFormat, arguments...)})
}

// addRecoverableProblem adds a problem that a forced recovery would end.
func (f *finder) addRecoverableProblem(kind Kind, subjectType SubjectType, subject, cause string) {
	problem := Problem{Definition{Kind: kind}, subjectType, subject, cause}
	if !f.HasSilentAgent {
		problem.Remedy = recoveryAdvice
	}
	f.found[kind] = append(f.found[kind], problem)
}
