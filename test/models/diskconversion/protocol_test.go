//go:build cluster

package diskconversion

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	maxHostCount     = 4
	maxWriterCount   = 4
	maxInFlightCount = 4
	// stampsPerWriter bounds the batches of one writer, whose first one is its empty attachment.
	stampsPerWriter = 8
)

// stamp is writer*stampsPerWriter + sequence. Writers begin at 1.
type stamp uint8

func (s stamp) getWriter() stamp              { return s / stampsPerWriter }
func (s stamp) isAttachment() bool            { return s%stampsPerWriter == 0 }
func (s stamp) isSameWriter(other stamp) bool { return s.getWriter() == other.getWriter() }
func (s stamp) String() string                { return fmt.Sprintf("%d.%d", s/stampsPerWriter, s%stampsPerWriter) }

// files is a replicastore.State, the stamp of the observed block, and the last change of that block in the undo log.
type files struct {
	Progress, Acknowledged, First, Base, GapStart stamp
	IsRebuilding, IsFollowing                     bool
	Value                                         stamp
	// The batch after UndoPrevious has replaced UndoValue by UndoStamp, unless that is zero.
	UndoPrevious, UndoStamp, UndoValue stamp
}

type host struct {
	files
	// Snapshot is the target of a rollback, if HasSnapshot is set.
	Snapshot                          files
	HasSnapshot, IsMember, IsComplete bool
}

type batch struct {
	stamp, previous, acknowledged stamp
	isPipelined, isMerged         bool
}

// stored is what remains when all hosts stop, and the facts that the invariants need.
type stored struct {
	Hosts              [maxHostCount]host
	RecordAcknowledged stamp
	Writer             stamp
	// Served is the last batch that a writer has acknowledged, other than a merged one.
	Served stamp
	// Heads has the predecessor of each writer's attachment. Writes has a bit for each stamp that writes the observed block.
	Heads  [maxWriterCount + 1]stamp
	Writes uint64
}

type budget struct{ writes, takeovers, removals, additions, snapshots uint8 }

type state struct {
	stored
	budget
	// merged is the batch of an attachment that has not chosen its head finally. sent and acknowledged are zero meanwhile.
	merged             batch
	sent, acknowledged stamp
}

func newInitialState(hostCount int, limits budget) state {
	const first = stampsPerWriter
	s := state{stored: stored{Writer: 1, Served: first}, budget: limits, sent: first, acknowledged: first}
	for index := range hostCount {
		if s.Hosts[index].files = (files{IsRebuilding: true, IsFollowing: true}); index < 3 {
			s.Hosts[index] = host{files: files{Progress: first}, IsMember: true, IsComplete: true}
		}
	}
	return s
}

func (s *stored) getPrevious(batch stamp) stamp {
	if batch.isAttachment() {
		return s.Heads[batch.getWriter()]
	}
	return batch - 1
}

func (s *stored) isAncestor(ancestor, end stamp) bool {
	for end > ancestor {
		end = s.getPrevious(end)
	}
	return end == ancestor
}

// getValue returns the last batch up to end that has written the observed block.
func (s *stored) getValue(end stamp) stamp {
	for end != 0 && s.Writes>>end&1 == 0 {
		end = s.getPrevious(end)
	}
	return end
}

func (f files) hasAncestor(other stamp) bool {
	return other == f.Acknowledged || other.isSameWriter(f.Progress) && other <= f.Progress
}

// hasBatch reports whether the replica confirms b without storing it.
func (f files) hasBatch(b batch) bool {
	return f.Progress == b.stamp || f.Progress > b.stamp && (f.IsRebuilding || !b.isMerged && f.Progress.isSameWriter(b.stamp))
}

// readChanges is Replica.ReadChanges.
func (f files) readChanges() batch {
	return batch{stamp: f.Progress, previous: max(f.Acknowledged, f.Base), acknowledged: f.Acknowledged, isMerged: true}
}

func (f files) computeGapStart(base stamp) stamp {
	whole := f.GapStart
	if f.First == 0 {
		whole = f.Progress
	}
	switch {
	case whole <= base:
		return whole
	case whole.isSameWriter(base):
		return base
	case f.First == 0 && f.Acknowledged <= base:
		return f.Acknowledged
	}
	return 0
}

// appendBatch is Replica.prepareAppend. It changes nothing if the replica rejects b or has it.
func (s *stored) appendBatch(f *files, b batch) {
	previous := f.Progress
	switch isContinued := b.isMerged && previous.isSameWriter(b.stamp) && b.previous < previous && previous < b.stamp; {
	case f.hasBatch(b):
		return
	case b.previous == previous, isContinued:
		f.Acknowledged, b.previous = max(f.Acknowledged, b.acknowledged), previous
	case b.isPipelined && previous < b.previous, !f.IsRebuilding:
		return
	default:
		f.GapStart, f.First, f.Base, f.Acknowledged = f.computeGapStart(b.previous), b.stamp-b.stamp%stampsPerWriter, b.previous, b.acknowledged
		if b.previous.isSameWriter(b.stamp) {
			f.First = b.previous + 1
		}
	}
	if value := s.getValue(b.stamp); value > b.previous {
		f.UndoPrevious, f.UndoStamp, f.UndoValue, f.Value = previous, value, f.Value, value
	}
	if f.Progress = b.stamp; f.First <= f.UndoStamp && f.UndoStamp <= f.Acknowledged {
		f.dropUndoLog()
	}
}

func (f *files) dropUndoLog() { f.UndoPrevious, f.UndoStamp, f.UndoValue = 0, 0, 0 }

// listBatchesInFlight returns the oldest first.
func (s *state) listBatchesInFlight() (batches []batch) {
	if s.sent == 0 {
		return []batch{s.merged}
	}
	for current := s.sent; current != s.acknowledged; current = s.getPrevious(current) {
		previous := s.getPrevious(current)
		batches = append(batches, batch{stamp: current, previous: previous, acknowledged: s.acknowledged, isPipelined: previous != s.acknowledged})
	}
	slices.Reverse(batches)
	return batches
}

// listSuccessors returns the states after one action, with their hosts in a canonical order.
func (s state) listSuccessors(hostCount int) (successors []state) {
	addSuccessor := func(act func(next *state)) {
		next := s
		if act(&next); next != s {
			slices.SortFunc(next.Hosts[:hostCount], compareHosts)
			successors = append(successors, next)
		}
	}
	s.listWriterActions(addSuccessor)
	for index := range hostCount {
		s.listHostActions(index, addSuccessor)
		for _, source := range s.Hosts {
			if s.Hosts[index].IsMember && source.IsComplete {
				s.listPairActions(index, source.files, addSuccessor)
			}
		}
	}
	return successors
}

func (s *state) listWriterActions(addSuccessor func(func(*state))) {
	inFlight := s.listBatchesInFlight()
	if len(inFlight) > 0 && !slices.ContainsFunc(s.Hosts[:], func(h host) bool { return h.IsMember && !h.hasBatch(inFlight[0]) }) {
		addSuccessor(func(next *state) {
			if next.acknowledged = inFlight[0].stamp; !inFlight[0].isMerged {
				next.Served = next.acknowledged
				return
			}
			next.merged, next.sent, next.Heads[s.Writer] = batch{}, s.Writer*stampsPerWriter, next.acknowledged
		})
	}
	isServing := s.Served.getWriter() == s.Writer
	if !isServing || s.writes == 0 || len(inFlight) == maxInFlightCount || (s.sent + 1).isAttachment() {
		return
	}
	for writesBlock := range uint64(2) {
		addSuccessor(func(next *state) {
			next.writes--
			next.sent++
			next.Writes |= writesBlock << next.sent
		})
	}
}

func (s *state) listHostActions(index int, addSuccessor func(func(*state))) {
	current, inFlight := s.Hosts[index], s.listBatchesInFlight()
	if s.snapshots > 0 {
		addSuccessor(func(next *state) {
			next.snapshots--
			next.Hosts[index].Snapshot, next.Hosts[index].HasSnapshot = current.files, true
		})
	}
	if !current.IsMember {
		if s.additions > 0 {
			addSuccessor(func(next *state) {
				h := &next.Hosts[index]
				h.IsMember, h.IsRebuilding, h.IsFollowing = true, true, h.IsFollowing && h.Progress == 0
				next.additions--
			})
		}
		return
	}
	for _, b := range inFlight {
		addSuccessor(func(next *state) { next.appendBatch(&next.Hosts[index].files, b) })
	}
	others := slices.Delete(slices.Clone(s.Hosts[:]), index, index+1)
	if s.removals > 0 && slices.ContainsFunc(others, func(h host) bool { return h.IsComplete && (len(inFlight) == 0 || h.hasBatch(inFlight[0])) }) {
		addSuccessor(func(next *state) {
			next.Hosts[index].IsMember, next.Hosts[index].IsComplete = false, false
			next.RecordAcknowledged = max(s.RecordAcknowledged, s.acknowledged)
			next.removals--
		})
	}
}

// listPairActions has the actions of the member at index that need the complete replica source, which may be that member.
func (s *state) listPairActions(index int, source files, addSuccessor func(func(*state))) {
	current := s.Hosts[index]
	isAfterSource := current.hasAncestor(source.Progress) && current.Base <= source.Progress
	if s.takeovers > 0 && isAfterSource {
		addSuccessor(func(next *state) {
			next.takeovers--
			next.Writer++
			next.merged, next.sent, next.acknowledged = current.readChanges(), 0, 0
		})
	}
	if current.IsComplete {
		return
	}
	addSuccessor(func(next *state) {
		f := &next.Hosts[index].files
		if f.IsFollowing = true; f.Progress < source.Progress {
			next.appendBatch(f, source.readChanges())
		}
	})
	switch isCopied := current.First == 0 || current.Value >= current.First || current.Value == s.getValue(current.Base); {
	case !isAfterSource:
	case !isCopied:
		addSuccessor(func(next *state) { next.Hosts[index].Value = s.getValue(current.Base) })
	default:
		addSuccessor(func(next *state) {
			h := &next.Hosts[index]
			if h.IsComplete, h.IsRebuilding, h.IsFollowing, h.First, h.Base, h.GapStart = true, false, false, 0, 0, 0; current.First != 0 {
				h.dropUndoLog()
			}
		})
		if current.GapStart < current.Base {
			addSuccessor(func(next *state) {
				next.Hosts[index].GapStart = current.Base
				next.Hosts[index].dropUndoLog()
			})
		}
	}
}

func packFlags(key uint64, flags ...bool) uint64 {
	for _, isSet := range flags {
		if key <<= 1; isSet {
			key++
		}
	}
	return key
}

func (f files) computeKey() (key uint64) {
	for _, field := range [...]stamp{f.Progress, f.Acknowledged, f.First, f.Base, f.GapStart, f.Value, f.UndoPrevious, f.UndoStamp, f.UndoValue} {
		key = key<<6 | uint64(field)
	}
	return packFlags(key, f.IsRebuilding, f.IsFollowing)
}

func compareHosts(a, b host) int {
	return cmp.Or(
		cmp.Compare(packFlags(a.computeKey(), a.IsMember, a.IsComplete, a.HasSnapshot), packFlags(b.computeKey(), b.IsMember, b.IsComplete, b.HasSnapshot)),
		cmp.Compare(a.Snapshot.computeKey(), b.Snapshot.computeKey()))
}
