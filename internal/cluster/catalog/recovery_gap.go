package catalog

import (
	"context"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
)

var recoveryGapSetting = Setting[RecoveryGap]{Name: "recovery-gap"}

// RecoveryGap says which hosts may have a VM that a recovered catalog lacks, and that no object store reports as missing.
type RecoveryGap struct {
	// IsOpen is true if the catalog was recovered without a comparison with an object store.
	IsOpen bool `cbor:"1,keyasint,omitempty"`
	// DownHosts has the known agents that have not run since then.
	DownHosts []ids.HostID `cbor:"2,keyasint,omitempty"`
}

// MayHideVM reports whether host may have such a VM. isKnown is false if the cluster has no record of that host.
func (g RecoveryGap) MayHideVM(host ids.HostID, isKnown bool) bool {
	return g.IsOpen && (!isKnown || slices.Contains(g.DownHosts, host))
}

// ReadRecoveryGap returns the committed gap.
func (c *Client) ReadRecoveryGap(ctx context.Context) (RecoveryGap, error) {
	return recoveryGapSetting.Read(ctx, c)
}

// OpenRecoveryGap adds the agents that are down to the gap.
func (c *Client) OpenRecoveryGap(ctx context.Context) error {
	var agents []ids.HostID
	for _, member := range c.Members.ListDeadMembers(membership.DeadMemberRetention) {
		if member.Role == membership.RoleAgent {
			agents = append(agents, member.ID)
		}
	}
	for _, entry := range c.ViewHosts(ctx) {
		if entry.Role == membership.RoleAgent {
			agents = append(agents, entry.ID)
		}
	}
	return c.updateRecoveryGap(ctx, agents)
}

// DropReturnedHosts removes the running agents from the gap, because they report their VMs. Only the leader of the settings acts.
func (c *Client) DropReturnedHosts(ctx context.Context) error {
	if gap, _ := recoveryGapSetting.GetCached(c); !c.IsSettingsLeader() || !slices.ContainsFunc(gap.DownHosts, c.isHostAlive) {
		return nil
	}
	return c.updateRecoveryGap(ctx, nil)
}

func (c *Client) updateRecoveryGap(ctx context.Context, addedHosts []ids.HostID) error {
	_, err := recoveryGapSetting.Update(ctx, c, func(current RecoveryGap) (RecoveryGap, error) {
		hosts := slices.DeleteFunc(slices.Concat(current.DownHosts, addedHosts), c.isHostAlive)
		slices.Sort(hosts)
		return RecoveryGap{IsOpen: true, DownHosts: slices.Compact(hosts)}, nil
	})
	return err
}

func (c *Client) isHostAlive(host ids.HostID) bool {
	member, _ := c.Members.GetMember(host)
	return member.Alive
}
