package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/testing/drill/scenario"
)

// selectionTimeout is how long a role may stay without a holder, for example during an election or
// between a notice and its first migration.
const selectionTimeout = 3 * time.Second

var errNoMatchingHost = errors.New("no host matches")

func (s *step) selectsHosts() bool { return s.Hosts.Role != "" }

func (s *step) selectsByMigration() bool {
	return s.Hosts.Role == scenario.RoleMigrationSource || s.Hosts.Role == scenario.RoleMigrationTarget
}

// isEligible applies all conditions of the selector but the role of a host. The caller must hold
// runner.mu, and the referenced step must be done.
func (s *step) isEligible(n *node) bool {
	selector := s.Hosts
	switch {
	case n.isGone, !n.isRunning && s.Action != scenario.ActionRestart:
		return false
	case selector.Zone != "" && n.zone != selector.Zone:
		return false
	case s.referenced != nil && !slices.Contains(s.referenced.picked, n):
		return false
	case s.Action == scenario.ActionRevoke && (n.isGateway || n.notice != nil && selector.VM == ""):
		return false
	case s.referenced != nil && selector.Role == scenario.RoleAny:
		return true
	default:
		return n.hasKindOf(selector.Role)
	}
}

// getMigrationHost returns the host of migration that has the selector's role, or "".
func getMigrationHost(selector scenario.Selector, migration *evacv1.Migration) string {
	switch {
	case selector.VM != "" && migration.Vm != selector.VM:
		return ""
	case selector.Role == scenario.RoleMigrationSource:
		return migration.Source
	default:
		return migration.Target
	}
}

// hasRole reports whether a host's status shows the selector's role. It ignores selector.VM except
// for the migration roles.
func hasRole(selector scenario.Selector, status *evacv1.GetHostResponse) bool {
	switch selector.Role {
	case scenario.RoleVMOwner:
		return slices.ContainsFunc(status.GetDetail().GetInstances(), (*evacv1.Instance).GetRunning)
	case scenario.RoleMigrationSource, scenario.RoleMigrationTarget:
		return slices.ContainsFunc(status.GetHost().GetMigrations(), func(migration *evacv1.Migration) bool {
			return getMigrationHost(selector, migration) == status.Host.Name
		})
	case scenario.RoleRaftLeader:
		return status.GetHost().GetRaftLeaderCount() > 0
	case scenario.RoleDiskReplica:
		return len(status.GetDetail().GetDiskReplicas()) > 0
	case scenario.RoleStandbyHolder:
		return len(status.GetDetail().GetStandbyCopies()) > 0
	case scenario.RoleSpotHost:
		return status.GetHost().GetLifecycle() == "spot"
	default:
		return true
	}
}

// listRoleHolders returns the hosts that have role for vm. raft_leader means the VM group's leader.
func listRoleHolders(role scenario.Role, vm *evacv1.VM) []string {
	var names []string
	switch role {
	case scenario.RoleVMOwner:
		names = append(names, vm.GetHost())
	case scenario.RoleStandbyHolder:
		names = append(names, vm.GetStandbyHolder())
	case scenario.RoleDiskReplica:
		for _, replica := range vm.GetDiskReplicas() {
			names = append(names, replica.Host)
		}
	case scenario.RoleRaftLeader:
		for _, group := range vm.GetGroups() {
			if group.Kind == "vm" {
				names = append(names, group.Leader)
			}
		}
	}
	return names
}

// listCandidates returns the nodes that match the step's selector now, before its count is applied.
func (r *runner) listCandidates(ctx context.Context, s *step) (candidates []*node, err error) {
	if !s.selectsHosts() {
		return nil, nil
	}
	selector := s.Hosts
	matches := func(n *node) bool { return hasRole(selector, n.status) }
	err = retryCall(ctx, selectionTimeout, func() error {
		if selector.VM != "" && !s.selectsByMigration() {
			response, err := callCluster(ctx, r, callTimeout, (*client.Client).GetVM, &evacv1.GetVMRequest{Name: selector.VM})
			if err != nil {
				return fmt.Errorf("get VM %s: %w", selector.VM, err)
			}
			holders := listRoleHolders(selector.Role, response.Vm)
			matches = func(n *node) bool { return slices.Contains(holders, n.name) }
		} else if selector.Role != scenario.RoleAny && !selector.Role.IsStableNode() {
			r.refreshStatuses(ctx, r.listNodes(s.isEligible), time.Second)
		}
		candidates = r.listNodes(func(n *node) bool { return s.isEligible(n) && matches(n) })
		if len(candidates) == 0 {
			return errNoMatchingHost
		}
		return nil
	})
	if s.Action == scenario.ActionRestart && s.referenced == nil {
		// A restart reboots running hosts only if no stopped host matches.
		if stopped := r.listNodes(func(n *node) bool { return !n.isRunning && slices.Contains(candidates, n) }); len(stopped) > 0 {
			candidates = stopped
		}
	}
	return candidates, err
}

// pickNodes draws the selector's count from candidates, the hosts of migration first if it is not nil.
func pickNodes(s *step, candidates []*node, migration *evacv1.Migration) []*node {
	if s.Hosts.Count == 0 || s.Hosts.Count >= len(candidates) {
		return candidates
	}
	var involved, others []*node
	for _, index := range s.random.Perm(len(candidates)) {
		if n := candidates[index]; isInvolved(n, migration) {
			involved = append(involved, n)
		} else {
			others = append(others, n)
		}
	}
	return append(involved, others...)[:s.Hosts.Count]
}

func isInvolved(n *node, migration *evacv1.Migration) bool {
	return n.name == migration.GetSource() || n.name == migration.GetTarget()
}
