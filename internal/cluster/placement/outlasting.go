package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// If too few hosts stay, a leaving host takes the copies and the votes of hosts that end before it. An operator may terminate
// a released host at any moment, so the host must first promise to delay its release. From then on, the copy or the vote delays it.
// A host that is already released promises nothing. As a last resort it gets a copy that replaces no other, and Raft replicas without votes.
// See journal/disks/last-copy-without-a-host.md and journal/disks/copies-on-released-hosts.md.

const (
	// minLifetimeGain is the least time by which a host must outlast another to take its place.
	minLifetimeGain = 10 * time.Second
	// RetentionTime spans the addition of a disk replica or a voter.
	RetentionTime = 10 * time.Second
	// outlastingSampleSize bounds the leaving hosts that one search asks.
	outlastingSampleSize = 16
)

// RetentionRequest asks a host whether it can be relied on for MinLifetime.
type RetentionRequest struct {
	MinLifetime time.Duration `cbor:"1,keyasint,omitempty"`
	// IsQuery is false if the host must also delay its release for RetentionTime.
	IsQuery bool `cbor:"2,keyasint,omitempty"`
	// AcceptsRelease is true if the caller needs no promise of a host that is already released.
	AcceptsRelease bool `cbor:"3,keyasint,omitempty"`
}

// RetentionMethod returns the remaining lifetime of the called host. That is zero if its agent is exiting, if it is retired, or if it
// is released and the request does not accept that.
// The host delays its release only if the result is at least RetentionRequest.MinLifetime.
var RetentionMethod = transport.Method[RetentionRequest, time.Duration]{Name: "placement.retention", Class: linksched.ClassControl}

// ComputeMinLifetime takes the remaining lifetimes of the hosts that a disk or a group has, of which it needs requiredCount. It returns the
// lifetime that a leaving host needs to improve on them, or zero if none can.
func ComputeMinLifetime(lifetimes []time.Duration, requiredCount int) time.Duration {
	lifetimes = slices.DeleteFunc(slices.Sorted(slices.Values(lifetimes)), func(lifetime time.Duration) bool { return lifetime <= 0 })
	if len(lifetimes) == 0 {
		return 0
	}
	switch shortest := lifetimes[max(len(lifetimes)-requiredCount, 0)]; {
	case shortest < hoststate.DrainLifetime:
		return shortest + minLifetimeGain
	case len(lifetimes) < requiredCount:
		return hoststate.DrainLifetime
	}
	return 0
}

// ErrShortLifetime is the result of RetainHost for a host that has answered.
var ErrShortLifetime = errors.New("the remaining lifetime is too short")

// RetainHost returns nil if host has the remaining lifetime of request, and will not be released for RetentionTime, unless request accepts
// that it already is.
func RetainHost(ctx context.Context, t *transport.Transport, host ids.HostID, request RetentionRequest) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	lifetime, err := RetentionMethod.Call(ctx, t, host, request)
	if err == nil && lifetime < request.MinLifetime {
		return fmt.Errorf("%w: host %s has %v, expected at least %v", ErrShortLifetime, host, lifetime, request.MinLifetime)
	}
	return err
}

// OutlastingHost is a leaving host.
type OutlastingHost struct {
	membership.Member
	Lifetime time.Duration
}

// ListOutlastingHosts returns leaving hosts that report a remaining lifetime of at least minLifetime, longest first. It asks those of preferred and
// a random sample of the others, and returns none if minLifetime is zero. None of them is released.
func (p *Placer) ListOutlastingHosts(ctx context.Context, minLifetime time.Duration, preferred, excluded []ids.HostID) []OutlastingHost {
	return p.queryLeavingHosts(ctx, RetentionRequest{MinLifetime: minLifetime, IsQuery: true}, preferred, excluded)
}

// ListLastResortHosts is ListOutlastingHosts with the released hosts.
func (p *Placer) ListLastResortHosts(ctx context.Context, minLifetime time.Duration, excluded []ids.HostID) []OutlastingHost {
	return p.queryLeavingHosts(ctx, RetentionRequest{MinLifetime: minLifetime, IsQuery: true, AcceptsRelease: true}, nil, excluded)
}

func (p *Placer) queryLeavingHosts(ctx context.Context, request RetentionRequest, preferred, excluded []ids.HostID) []OutlastingHost {
	if request.MinLifetime == 0 {
		return nil
	}
	hosts := hoststate.ListGossipedMembers(p.Members, func(state hoststate.State) bool { return state.IsRunningAgent() && state.IsLeaving() })
	hosts = slices.DeleteFunc(hosts, func(member membership.Member) bool { return slices.Contains(excluded, member.ID) })
	comparePreference := func(a, b ids.HostID) int {
		return preferTrue(slices.Contains(preferred, a), slices.Contains(preferred, b))
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	slices.SortStableFunc(hosts, func(a, b membership.Member) int { return comparePreference(a.ID, b.ID) })
	isOutlasting := func(host OutlastingHost) bool { return host.Lifetime >= request.MinLifetime }
	answers := fetchAnswers(ctx, p.Transport, hosts[:min(len(hosts), outlastingSampleSize)], func(ctx context.Context, host membership.Member) (OutlastingHost, error) {
		lifetime, err := RetentionMethod.Call(ctx, p.Transport, host.ID, request)
		return OutlastingHost{host, lifetime}, err
	}, isOutlasting)
	answers = slices.DeleteFunc(answers, func(host OutlastingHost) bool { return !isOutlasting(host) })
	slices.SortFunc(answers, func(a, b OutlastingHost) int {
		return cmp.Or(cmp.Compare(b.Lifetime, a.Lifetime), comparePreference(a.ID, b.ID))
	})
	return answers
}
