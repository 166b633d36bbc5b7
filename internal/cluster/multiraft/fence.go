package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// Generation orders the forced recoveries of one group. It is 0 before the first, and is not consecutive.
type Generation uint32

const (
	// generationShift makes the generation the high part of log indexes and replica IDs. Members of
	// an earlier generation therefore see a newer configuration that has removed them.
	generationShift = 40
	// generationRandomBits low bits of a generation are random, so that two recoveries that know
	// nothing of each other are ordered too.
	generationRandomBits = 12
	maxGeneration        = Generation(commitHintSender>>generationShift - 1)

	// retirementDuration exceeds the timeout of any step that a host takes as the leader of a group.
	retirementDuration = 10 * time.Second
)

// GetGeneration returns the generation of a GroupInfo.ConfigIndex, a log index or a replica ID.
func GetGeneration(index uint64) Generation { return Generation(index >> generationShift) }

// getFirstIndex returns the first log index and the first replica ID of g.
func (g Generation) getFirstIndex() uint64 { return uint64(g)<<generationShift + initialIndex }

func (g Generation) drawSuccessor() (Generation, error) {
	successor := (g>>generationRandomBits+1)<<generationRandomBits + rand.N[Generation](1<<generationRandomBits)
	if successor > maxGeneration {
		return 0, fmt.Errorf("the limit of %d recoveries is reached: %w", maxGeneration>>generationRandomBits, ErrInvalidRequest)
	}
	return successor, nil
}

// fence states that every earlier generation of a group has ended.
type fence struct {
	Group      ids.GroupID `cbor:"1,keyasint"`
	Generation Generation  `cbor:"2,keyasint,omitempty"`
}

func (f fence) computeHash() uint64 {
	if f.Generation == 0 {
		return 0
	}
	return xxh3.HashSeed(encodeGroupKey(prefixFence, f.Group), uint64(f.Generation))
}

// fenceCursor identifies a prefix of one host's fenceTable.changes.
type fenceCursor struct {
	Boot  bootID `cbor:"1,keyasint,omitempty"`
	Count uint   `cbor:"2,keyasint,omitempty"`
}

// fenceKnowledge tells a host which of its fences the sender has: all if Digest equals its own, and
// otherwise those before Cursor.
type fenceKnowledge struct {
	Digest uint64      `cbor:"1,keyasint,omitempty"`
	Cursor fenceCursor `cbor:"2,keyasint,omitzero"`
}

// fenceUpdate holds the fences that its recipient may lack.
type fenceUpdate struct {
	Fences []fence `cbor:"1,keyasint,omitempty"`
	// Cursor is zero if Fences do not complete a prefix of the sender's changes.
	Cursor fenceCursor `cbor:"2,keyasint,omitzero"`
}

var (
	fetchFencesMethod = transport.Method[fenceKnowledge, *fenceUpdate]{Name: "multiraft.fetch-fences", Class: linksched.ClassControl}
	addFencesMethod   = transport.Method[fenceUpdate, struct{}]{Name: "multiraft.add-fences", Class: linksched.ClassControl}
)

// fenceTable holds the newest generation of every group in the cluster that has been recovered. Only
// the event loop adds fences.
type fenceTable struct {
	boot    bootID
	changed chan struct{}

	mu          sync.Mutex
	generations map[ids.GroupID]Generation
	// changes lists the fences in the order of their addition in this boot.
	changes []fence
	// digest is the XOR of the hashes of the current fences.
	digest uint64
	// cursors holds what has been merged from each peer.
	cursors map[ids.HostID]fenceCursor
	// retirementTimes holds when a fence removed a local leader of each group.
	retirementTimes map[ids.GroupID]time.Time
}

func newFenceTable(boot bootID) *fenceTable {
	return &fenceTable{
		boot: boot, changed: make(chan struct{}, 1), generations: map[ids.GroupID]Generation{},
		cursors: map[ids.HostID]fenceCursor{}, retirementTimes: map[ids.GroupID]time.Time{},
	}
}

func (t *fenceTable) getGeneration(group ids.GroupID) Generation {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.generations[group]
}

func (t *fenceTable) insertFence(added fence, retiresLeader bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.digest ^= fence{added.Group, t.generations[added.Group]}.computeHash() ^ added.computeHash()
	t.generations[added.Group], t.changes = added.Generation, append(t.changes, added)
	if retiresLeader {
		t.retirementTimes[added.Group] = time.Now()
	}
	workqueue.Notify(t.changed)
}

func (t *fenceTable) getKnowledge(peer ids.HostID) fenceKnowledge {
	t.mu.Lock()
	defer t.mu.Unlock()
	return fenceKnowledge{Digest: t.digest, Cursor: t.cursors[peer]}
}

// createUpdate returns nil if known covers every fence.
func (t *fenceTable) createUpdate(known fenceKnowledge) *fenceUpdate {
	t.mu.Lock()
	defer t.mu.Unlock()
	missing := t.changes
	if known.Cursor.Boot == t.boot {
		missing = missing[min(known.Cursor.Count, uint(len(missing))):]
	}
	if len(missing) == 0 || known.Digest == t.digest {
		return nil
	}
	return &fenceUpdate{Fences: slices.Clip(missing), Cursor: fenceCursor{Boot: t.boot, Count: uint(len(t.changes))}}
}

// validateMutation returns ErrFenced while a change to group may be the rest of a step that this
// host began as the leader of an ended generation. Such a step changes the groups of the same VM and
// the catalog.
func (t *fenceTable) validateMutation(group ids.GroupID) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for retired, retirementTime := range t.retirementTimes {
		if time.Since(retirementTime) >= retirementDuration {
			delete(t.retirementTimes, retired)
		} else if group.Kind == ids.KindCatalog || getHintKey(group) == getHintKey(retired) {
			return fmt.Errorf("this host led group %s less than %v ago: %w", retired, retirementDuration, ErrFenced)
		}
	}
	return nil
}

// addFence stores added and ends what the host has of earlier generations. Afterwards a replica, or a
// tombstone that says Destroyed, is always of the generation in the table.
func (n *Node) addFence(added fence) {
	group := added.Group
	if added.Generation == 0 || added.Generation > maxGeneration || added.Generation <= n.fences.getGeneration(group) {
		return
	}
	r := n.replicas[group]
	n.fences.insertFence(added, r != nil && r.isLeader())
	n.pending.setValue(encodeGroupKey(prefixFence, group), wire.Encode(added.Generation))
	n.pending.mustSync = true
	if r != nil {
		n.logger.Warn("a forced recovery has replaced the local replica", "group", group, "generation", added.Generation)
		n.announceRemoval(group, r.storage.Config.listAllHosts())
		r.runGuarded(func() { r.removeSuperseded(added.Generation.getFirstIndex()) })
	} else if removed := n.tombstones[group]; removed.Destroyed && GetGeneration(removed.MinReplicaID) < added.Generation {
		removed.Destroyed = false
		n.setTombstone(group, removed)
	}
}

// mergeFences returns when the fences of update, which host has sent, are in effect.
func (n *Node) mergeFences(ctx context.Context, host ids.HostID, update fenceUpdate) (struct{}, error) {
	return callOnLoop(ctx, n, func(respond func(struct{})) {
		for _, added := range update.Fences {
			n.addFence(added)
		}
		if update.Cursor.Boot != 0 {
			n.fences.mu.Lock()
			n.fences.cursors[host] = update.Cursor
			n.fences.mu.Unlock()
		}
		respond(struct{}{})
	})
}

func (n *Node) serveFetchFences(_ context.Context, _ ids.HostID, known fenceKnowledge) (*fenceUpdate, error) {
	return n.fences.createUpdate(known), nil
}

// FetchFences adds the fences of host to the local ones.
func (n *Node) FetchFences(ctx context.Context, host ids.HostID) error {
	update, err := fetchFencesMethod.Call(ctx, n.config.Transport, host, n.fences.getKnowledge(host))
	if err == nil && update != nil {
		_, err = n.mergeFences(ctx, host, *update)
	}
	if err != nil {
		return fmt.Errorf("fetch the recovery fences of host %s: %w", host, err)
	}
	return nil
}

// GetNewestGeneration returns the newest generation of group that this host has heard of.
func (n *Node) GetNewestGeneration(group ids.GroupID) Generation {
	return n.fences.getGeneration(group)
}

// GetFenceDigest returns a value that is equal on hosts with equal fences, and 0 without any.
func (n *Node) GetFenceDigest() uint64 { return n.fences.getKnowledge(0).Digest }

// GetFenceSignal returns a channel that receives a value after GetFenceDigest has changed. It serves
// one receiver.
func (n *Node) GetFenceSignal() <-chan struct{} { return n.fences.changed }
