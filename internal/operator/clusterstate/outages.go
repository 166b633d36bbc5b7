package clusterstate

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
)

var vmGroupKinds = []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress}

// Outage is a reason why a VM does not work that its record cannot state. The zero value is no outage.
type Outage struct {
	Reason string
	// LeaderlessGroups is empty if the VM's start waits for its disk instead.
	LeaderlessGroups []ids.GroupKind
	// IsDiskUnreachable is set if no host with a complete copy of the disk answers, neither to this agent nor to a witness.
	IsDiskUnreachable bool
	// IsDiskGone is set if those hosts are also down. A host that is only slow misses the timeout of a call too.
	IsDiskGone bool
}

// FindOutages returns the outages among entries. It calls only the hosts that they name.
func (c *Collector) FindOutages(ctx context.Context, entries ...catalog.Entry) (map[ids.VMID]Outage, error) {
	return c.FindListedOutages(ctx, nil, entries)
}

// FindListedOutages is FindOutages with a listing that the caller has started, or nil.
func (c *Collector) FindListedOutages(ctx context.Context, listing *LeaderListing, entries []catalog.Entry) (map[ids.VMID]Outage, error) {
	outages, _ := c.findOutages(ctx, listing, entries, func(owners []membership.Member) []Host {
		return c.FetchHosts(ctx, owners, hostcontrol.StatusRequest{})
	})
	return outages, ctx.Err()
}

// hostFetcher returns the reports of at least the given hosts.
type hostFetcher func([]membership.Member) []Host

func (c *Collector) findOutages(ctx context.Context, listing *LeaderListing, entries []catalog.Entry, fetchHosts hostFetcher) (outages map[ids.VMID]Outage, _ *leaderSurvey) {
	var calls sync.WaitGroup
	calls.Go(func() { outages = c.findBlockedStarts(entries, fetchHosts) })
	candidates := make(map[ids.GroupID][]ids.HostID, len(vmGroupKinds)*len(entries))
	var surveyed []*catalog.Entry
	for index := range entries {
		if entry := &entries[index]; entry.Record.Intent != vmrecord.IntentDeleted && !entry.IsPendingReplacement() {
			surveyed = append(surveyed, entry)
			hosts := slices.Concat(entry.Voters, entry.ListCompleteHosts(), c.Groups.GetHints(entry.Record.ID.GetGroup(ids.KindVM)))
			for _, kind := range vmGroupKinds {
				candidates[entry.Record.ID.GetGroup(kind)] = hosts
			}
		}
	}
	survey := c.surveyLeaders(ctx, candidates, listing)
	witnesses := c.surveyWitnesses(ctx, survey)
	calls.Wait()
	for _, entry := range surveyed {
		if outage := c.describeOutage(&entry.Summary, survey, witnesses); outage.Reason != "" {
			outages[entry.Record.ID] = outage
		}
	}
	return outages, survey
}

func (c *Collector) describeOutage(vm *catalog.Summary, survey *leaderSurvey, witnesses witnessSurvey) (outage Outage) {
	for _, kind := range vmGroupKinds {
		if group := vm.Record.ID.GetGroup(kind); !survey.getLeadership(group).HasLeader && !witnesses.hasLeader[group] {
			outage.LeaderlessGroups = append(outage.LeaderlessGroups, kind)
		}
	}
	if len(outage.LeaderlessGroups) == 0 {
		return Outage{}
	}
	holders := vm.ListCompleteHosts()
	if len(holders) > 0 && len(survey.selectSilent(holders)) == len(holders) {
		outage.IsDiskUnreachable = witnesses.confirmsSilence(holders)
		outage.IsDiskGone = outage.IsDiskUnreachable && !slices.ContainsFunc(holders, func(host ids.HostID) bool {
			return hoststate.GetGossipedState(c.Members, host).IsRunningAgent()
		})
		outage.Reason = "no host with a current disk copy answers (" + FormatHostNames(c.Members, holders) + ")"
	} else {
		kind := outage.LeaderlessGroups[0]
		voters, silent := c.selectBlockingVoters(survey, vm.Record.ID.GetGroup(kind), vm.Voters)
		outage.Reason = fmt.Sprintf("its %s group has no leader: %s", kind, DescribeMissingLeader(c.Members, voters, silent))
	}
	return outage
}

// selectBlockingVoters returns the voters of a leaderless group, and those of them that do not answer. A VM's groups change their
// voters separately, so catalogVoters applies only if no replica has reported. A joint configuration needs a majority of both of
// its voter sets, and the result is the one with the larger silent fraction.
func (c *Collector) selectBlockingVoters(survey *leaderSurvey, group ids.GroupID, catalogVoters []ids.HostID) (voters, silent []ids.HostID) {
	config, isReported := survey.configurations[group]
	if !isReported {
		return catalogVoters, survey.selectSilent(catalogVoters)
	}
	selectSilent := func(hosts []ids.HostID) []ids.HostID {
		// Gossip decides for a voter that the survey has not called.
		return slices.DeleteFunc(survey.selectSilent(hosts), func(host ids.HostID) bool {
			_, isCalled := survey.hasAnswered[host]
			member, _ := c.Members.GetMember(host)
			return !isCalled && member.Alive
		})
	}
	silent, silentOutgoing := selectSilent(config.Voters), selectSilent(config.OutgoingVoters)
	if len(silentOutgoing)*len(config.Voters) > len(silent)*len(config.OutgoingVoters) {
		return config.OutgoingVoters, silentOutgoing
	}
	return config.Voters, silent
}

// DescribeMissingLeader says why a group of voters, of which silent do not answer, has no leader.
func DescribeMissingLeader(members membership.Directory, voters, silent []ids.HostID) string {
	switch {
	case len(voters) == 0:
		return "no host with a replica answers"
	case len(silent) == 0:
		return "every voter answers, but no election succeeds"
	case 2*len(silent) < len(voters):
		return "its voters wait for " + FormatHostNames(members, silent) + ", without which too few of them can vote"
	}
	return fmt.Sprintf("%d of %d voters do not answer (%s)", len(silent), len(voters), FormatHostNames(members, silent))
}

// FormatHostNames returns the sorted names of hosts.
func FormatHostNames(members membership.Directory, hosts []ids.HostID) string {
	return strings.Join(slices.Sorted(slices.Values(membership.ListNames(members, hosts))), ", ")
}

// findBlockedStarts asks the owners of the VMs that have not booted whether they wait for their disks.
func (c *Collector) findBlockedStarts(entries []catalog.Entry, fetchHosts hostFetcher) map[ids.VMID]Outage {
	ownerIDs, owners := map[ids.VMID]ids.HostID{}, map[ids.HostID]membership.Member{}
	for index := range entries {
		if record := &entries[index].Record; record.Intent == vmrecord.IntentRunning && record.HasOwner() && !record.Booted {
			if owner, _ := c.Members.GetMember(record.Owner.Host); owner.Alive {
				ownerIDs[record.ID], owners[owner.ID] = owner.ID, owner
			}
		}
	}
	outages := map[ids.VMID]Outage{}
	for _, owner := range fetchHosts(slices.Collect(maps.Values(owners))) {
		for _, stall := range owner.Status.StalledDisks {
			if ownerIDs[stall.Disk] == owner.Member.ID {
				outages[stall.Disk] = Outage{Reason: "its start waits for a verified disk copy (copies: " + FormatHostNames(c.Members, stall.Hosts) + ")"}
			}
		}
	}
	return outages
}
