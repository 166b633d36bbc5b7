package clusterversion

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/membership"
	"evac/internal/format/version"
)

const (
	// DefaultDowngradeWindow is how long every living node must have supported a version before it is committed.
	// Until then any node can return to its earlier release, and one that was down can still come back.
	DefaultDowngradeWindow = time.Hour
	// minLeadershipTime lets the gossip of a leader converge, as after a restart of the whole cluster,
	// before it takes the absence of older nodes for evidence.
	minLeadershipTime = time.Minute
	reviewInterval    = 2 * time.Second
	updateTimeout     = 5 * time.Second
)

// State is the committed state of upgrades.
type State struct {
	Current version.Number `cbor:"1,keyasint"`
	// Next, unless it is zero, replaces Current at RaiseTime if no node without it appears until then.
	Next      version.Number `cbor:"2,keyasint,omitempty"`
	RaiseTime time.Time      `cbor:"3,keyasint,omitzero"`
}

var setting = catalog.Setting[State]{Name: "cluster-version"}

// GetState returns the latest state that this host knows, without blocking.
func GetState(client *catalog.Client) State {
	state, _ := setting.GetCached(client)
	return state.mergeVersion(findLatestVersion(client.Members.ListMembers()))
}

// mergeVersion accounts for a version that the setting lacks: the one that evac init chose, or one
// that a forced recovery has lost.
func (s State) mergeVersion(known version.Number) State {
	if known > s.Current {
		return State{Current: known}
	}
	return s
}

// Coordinator runs on every agent, and acts while the agent leads the settings.
type Coordinator struct {
	Catalog *catalog.Client
	// DowngradeWindow overrides DefaultDowngradeWindow if it is not zero.
	DowngradeWindow time.Duration
	Logger          *slog.Logger
}

// CoordinateUpgrades returns when ctx ends.
func (c Coordinator) CoordinateUpgrades(ctx context.Context) {
	lastFollowerTime := time.Now()
	for workqueue.Sleep(ctx, workqueue.AlignDelay(reviewInterval)) == nil {
		if !c.Catalog.IsSettingsLeader() {
			lastFollowerTime = time.Now()
		} else if err := c.advanceState(ctx, time.Since(lastFollowerTime) >= minLeadershipTime); err != nil && ctx.Err() == nil {
			c.Logger.Warn("cannot update the cluster version", "error", err)
		}
	}
}

func (c Coordinator) advanceState(ctx context.Context, canRaise bool) (err error) {
	members, state := c.Catalog.Members, GetState(c.Catalog)
	if c.planUpgrade(state, members.ListMembers(), time.Now(), canRaise) != state {
		ctx, cancel := context.WithTimeout(ctx, updateTimeout)
		defer cancel()
		known := state.Current
		if state, err = setting.Update(ctx, c.Catalog, func(committed State) (State, error) {
			return c.planUpgrade(committed.mergeVersion(known), members.ListMembers(), time.Now(), canRaise), nil
		}); err != nil {
			return err
		}
		c.Logger.Info("updated the cluster version", "version", state.Current, "next_version", state.Next, "raise_time", state.RaiseTime)
	}
	if state.Current > findLatestVersion(members.ListMembers()) {
		members.UpdateLocal(func(local *membership.Member) { local.ClusterVersion = max(local.ClusterVersion, state.Current) })
	}
	return nil
}

// planUpgrade returns the state that follows s, given the living members, the local one among them.
func (c Coordinator) planUpgrade(s State, members []membership.Member, now time.Time, canRaise bool) State {
	common := members[0].Versions
	for _, member := range members {
		common.Min, common.Max = max(common.Min, member.Versions.Min), min(common.Max, member.Versions.Max)
	}
	switch {
	case s.Current < common.Min && common.Min <= common.Max:
		return State{Current: common.Min} // The members have been converted.
	case s.Current == 0 || common.Max <= s.Current:
		return State{Current: s.Current}
	case s.Next == 0 || s.Next > common.Max:
		return State{Current: s.Current, Next: common.Max, RaiseTime: now.Add(cmp.Or(c.DowngradeWindow, DefaultDowngradeWindow))}
	case canRaise && !now.Before(s.RaiseTime):
		return State{Current: s.Next}
	}
	return s
}
