package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

// This file tells the operator what no recovery can know. docs/guarantees.md has the arguments.

const (
	viewTimeout = 2 * time.Second

	oldDirectoryWarning = "The running hosts cannot prove that they have the latest state: hosts that have missed changes, " +
		"or that were all started from old copies of their data directories, look the same as current ones."
	noStoreWarning = "Without an object store, a VM that was created while the surviving hosts were down is not noticed, " +
		"and one that was deleted in that time may be listed again. Compare evac vm list with the VMs that you expect."
)

// listDownNodes returns the names of the run's members, and of the gateways, that gossip does not list as alive.
func (r *run) listDownNodes(ctx context.Context) (hosts, gateways []string) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	isDown := func(host ids.HostID) bool {
		member, _ := r.Placer.Members.GetMember(host)
		return !member.Alive
	}
	// Gossip has never known a node that ended before this agent started.
	names := map[ids.HostID]string{}
	for _, entry := range r.Catalog.ViewHosts(ctx) {
		if names[entry.ID] = entry.Name; entry.Role == membership.RoleGateway && isDown(entry.ID) {
			gateways = append(gateways, entry.Name)
		}
	}
	for _, host := range r.members {
		if isDown(host) {
			hosts = append(hosts, cmp.Or(names[host], membership.GetName(r.Placer.Members, host)))
		}
	}
	slices.Sort(hosts)
	slices.Sort(gateways)
	return slices.Compact(hosts), slices.Compact(gateways)
}

func describeDownNodes(hosts, gateways []string) (warnings []string) {
	if len(hosts) > 0 {
		warnings = append(warnings, fmt.Sprintf("The hosts %v do not answer. evac cannot tell whether they are off or only partitioned from this agent. "+
			"If they still run, their guests run too, and the recovery discards what they commit.", hosts))
	}
	if len(gateways) > 0 {
		warnings = append(warnings, fmt.Sprintf("The gateways %v do not answer. If they still run, they keep forwarding to the old guests, "+
			"and may know of an earlier recovery that this one cannot see.", gateways))
	}
	return append(warnings, oldDirectoryWarning)
}
