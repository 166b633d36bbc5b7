package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// In gossip a new process supersedes an older one with its ID or name, as a restart or a replacement must. A copied
// data directory or a repeated --name would thus hide a running host. So before an agent gossips, it
// claims its ID and name at its seeds and some cached members. They answer with the members and the
// recent claimants that have either, and the agent gives up if one of those is running. Agents that
// start together therefore find each other if they reach one common node. FindDuplicate covers the rest.
// Both set Member.HasTakenName once every namesake has provably ended. A silent one keeps the name until gossip reports its death.

// Errors of ClaimIdentity and FindDuplicate.
var (
	ErrDuplicateID   = errors.New("duplicate host ID")
	ErrDuplicateName = errors.New("duplicate host name")
)

const (
	// claimTimeout bounds the wait for the first answer, and claimGracePeriod that for the others.
	claimTimeout     = time.Second
	claimGracePeriod = 100 * time.Millisecond
	// claimRetention exceeds the time from a claim until gossip has spread the claimant.
	claimRetention = 5 * time.Minute
	// maxClaimTargetCount bounds the seeds, and also the cached members, that receive a claim.
	maxClaimTargetCount = 8
	probeTimeout        = 2 * time.Second
	// exitTimeout is how long the winner of two simultaneous claims waits for the exit of the other.
	exitTimeout      = 2 * time.Second
	exitPollInterval = 100 * time.Millisecond
)

var claimMethod = transport.Method[Member, []Member]{Name: "membership.claim", Class: linksched.ClassControl}

// isDuplicate reports whether a and b are different processes with one ID or one name.
func isDuplicate(a, b Member) bool {
	return a.Address != b.Address && (a.ID == b.ID || hasSameName(a, b))
}

// claimLog holds the recent claims that a node has received, oldest first.
type claimLog struct {
	mu     sync.Mutex
	claims []claim
}

type claim struct {
	member Member
	expiry time.Time
}

// addClaim returns the earlier claimants that duplicate claimant.
func (l *claimLog) addClaim(claimant Member) (duplicates []Member) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.claims = slices.DeleteFunc(l.claims, func(earlier claim) bool {
		return now.After(earlier.expiry) || earlier.member.Address == claimant.Address
	})
	for _, earlier := range l.claims {
		if isDuplicate(earlier.member, claimant) {
			duplicates = append(duplicates, earlier.member)
		}
	}
	l.claims = append(l.claims, claim{claimant, now.Add(claimRetention)})
	return duplicates
}

// ServeClaims answers the ClaimIdentity and ReportDuplicate calls of other nodes.
func (g *Gossip) ServeClaims(t *transport.Transport) {
	serveRefusals(t)
	var received claimLog
	claimMethod.Handle(t, func(_ context.Context, _ ids.HostID, claimant Member) ([]Member, error) {
		t.RecordAdmission(transport.Admission{Address: claimant.Address.Addr()})
		duplicates := received.addClaim(claimant)
		for _, member := range g.ListMembers() {
			if isDuplicate(member, claimant) {
				duplicates = append(duplicates, member)
			}
		}
		return duplicates, nil
	})
}

// ClaimIdentity returns ErrDuplicateID or ErrDuplicateName if another running process has the local
// ID or name. It precedes Join, and t must resolve hosts through g. previousAddress, if valid, is
// where the local ID last ran. If no node answers, as after a power loss of all, it returns nil.
func (g *Gossip) ClaimIdentity(ctx context.Context, t *transport.Transport, previousAddress netip.AddrPort) error {
	local := g.config.Local
	candidates := g.sendClaims(ctx, t)
	if previousAddress.IsValid() && previousAddress != local.Address {
		candidates = append(candidates, Member{ID: local.ID, Address: previousAddress})
	}
	// Two claimants may each have been first at some node. The one with the lower address stays.
	hasPrecedence := func(other Member) bool { return other.Address.Compare(local.Address) < 0 }
	for deadline := time.Now().Add(exitTimeout); ; {
		if candidates = g.probeDuplicates(ctx, candidates); len(candidates) == 0 {
			return ctx.Err()
		}
		if slices.ContainsFunc(candidates, hasPrecedence) || time.Now().After(deadline) {
			return g.describeDuplicates(candidates)
		}
		if err := workqueue.Sleep(ctx, exitPollInterval); err != nil {
			return err
		}
	}
}

// FindDuplicate returns ErrDuplicateID or ErrDuplicateName if gossip knows an older process with the
// local ID or name, and that process is running.
func (g *Gossip) FindDuplicate(ctx context.Context) error {
	return g.describeDuplicates(g.probeDuplicates(ctx, g.table.listOlderDuplicates()))
}

func (g *Gossip) describeDuplicates(duplicates []Member) error {
	for _, other := range duplicates {
		if other.ID == g.config.Local.ID {
			return fmt.Errorf("%w: data directory %s is a copy of that of the running agent at %s; choose an empty --data-dir and join with a token",
				ErrDuplicateID, g.config.DataDirectory, other.Address)
		}
	}
	if len(duplicates) > 0 {
		return fmt.Errorf("%w: the running agent at %s is also named %s; choose another --name", ErrDuplicateName, duplicates[0].Address, duplicates[0].Name)
	}
	return nil
}

func (g *Gossip) listClaimTargets() []string {
	var cached []string
	for _, address := range g.table.listDeadAddresses(RecentDeathAge) {
		cached = append(cached, address.String())
	}
	// Copies of one directory select the same members.
	slices.Sort(cached)
	rand.New(rand.NewPCG(uint64(g.config.Local.ID), 0)).Shuffle(len(cached), func(i, j int) { cached[i], cached[j] = cached[j], cached[i] })
	seeds := g.config.Seeds
	targets := slices.Concat(seeds[:min(len(seeds), maxClaimTargetCount)], cached[:min(len(cached), maxClaimTargetCount)])
	slices.Sort(targets)
	return slices.Compact(targets)
}

// sendClaims returns the duplicates that the targets report. They may have ended long ago.
func (g *Gossip) sendClaims(ctx context.Context, t *transport.Transport) []Member {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	targets := g.listClaimTargets()
	answers := make([][]Member, len(targets))
	g.callTargets(ctx, targets, func(index int, host ids.HostID) {
		var err error
		if answers[index], err = claimMethod.Call(ctx, t, host, g.config.Local); err == nil {
			time.AfterFunc(claimGracePeriod, cancel)
		}
	})
	return slices.Concat(answers...)
}

// probeResult is what a connection to the address of a process shows.
type probeResult uint8

const (
	probeSilent probeResult = iota
	probeRunning
	probeEnded
)

// probeDuplicates returns those of candidates that run. If all have ended, the local process takes the name over from them.
// Gossip alone takes 10 s to report the crash of a host that the local one replaces.
func (g *Gossip) probeDuplicates(ctx context.Context, candidates []Member) (running []Member) {
	results := make([]probeResult, len(candidates))
	var probes sync.WaitGroup
	for index, candidate := range candidates {
		probes.Go(func() { results[index] = g.probeProcess(ctx, candidate) })
	}
	probes.Wait()
	var namesakeResults []probeResult
	for index, candidate := range candidates {
		if results[index] == probeRunning {
			running = append(running, candidate)
		}
		if candidate.ID != g.config.Local.ID {
			namesakeResults = append(namesakeResults, results[index])
		}
	}
	if len(running) == 0 && len(namesakeResults) > 0 && !slices.Contains(namesakeResults, probeSilent) {
		g.UpdateLocal(func(member *Member) { member.HasTakenName = true })
	}
	return running
}

func (g *Gossip) probeProcess(ctx context.Context, candidate Member) probeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	switch host, _, err := g.config.Authority.IdentifyNode(ctx, g.config.Local.Address.Addr(), candidate.Address.String()); {
	case err == nil && host == candidate.ID:
		return probeRunning
	case err == nil, errors.Is(err, syscall.ECONNREFUSED):
		return probeEnded
	}
	return probeSilent
}
