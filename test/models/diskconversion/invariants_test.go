//go:build cluster

package diskconversion

import (
	"errors"
	"fmt"
	"slices"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/conversion"
	"evac/internal/disk/coverage"
	"evac/internal/disk/replicastore"
)

type mutation string

const (
	trustOneAnswer        mutation = "trust-one-answer"
	countEveryRebuild     mutation = "count-every-rebuild"
	trustProgress         mutation = "trust-progress"
	trustHeadOfAttachment mutation = "trust-head-of-attachment"
	trustGapStart         mutation = "trust-gap-start"
	ignoreGap             mutation = "ignore-gap"
	keepBlocksInGap       mutation = "keep-blocks-in-gap"
	eraseWithoutHole      mutation = "erase-without-hole"
)

func (s stamp) expand() diskrecord.Stamp {
	if s == 0 {
		return diskrecord.Stamp{}
	}
	return diskrecord.Stamp{Epoch: ids.Epoch(s.getWriter()), Sequence: 1<<replicastore.WriterShift + uint64(s%stampsPerWriter)}
}

func abbreviateStamp(full diskrecord.Stamp) stamp {
	return stamp(full.Epoch)*stampsPerWriter + stamp(full.Sequence%stampsPerWriter)
}

func (f files) getState() replicastore.State {
	return replicastore.State{
		Progress: f.Progress.expand(), Acknowledged: f.Acknowledged.expand(), First: f.First.expand(), Base: f.Base.expand(),
		GapStart: replicastore.OptionalStamp{Stamp: f.GapStart.expand()}, Rebuilding: f.IsRebuilding, IsFollowingChain: f.IsFollowing,
	}
}

// checkStoredState returns the first violation of a conversion that begins in s.
func (m model) checkStoredState(s stored) error {
	rolledBack := slices.IndexFunc(s.Hosts[:], func(h host) bool { return h.HasSnapshot })
	if rolledBack >= 0 {
		s.Hosts[rolledBack].files = s.Hosts[rolledBack].Snapshot
	}
	for answers := 1; answers < 1<<m.hostCount; answers++ {
		if err := m.checkConversion(&s, answers, rolledBack); err != nil {
			return fmt.Errorf("%w\nthe mask of the answers is %b, and the stored state is %+v", err, answers, s)
		}
	}
	return nil
}

// checkConversion takes a bit for each host that answers, and the index of the host that was rolled back, or -1.
func (m model) checkConversion(s *stored, answers, rolledBack int) error {
	record := diskrecord.Record{Epoch: ids.Epoch(s.Writer), AttachCount: 1, Acknowledged: s.RecordAcknowledged.expand()}
	reports, completeAnswerCount, hasSecondOpinion := map[ids.HostID]conversion.Report{}, 0, false
	for index, h := range s.Hosts[:m.hostCount] {
		id, hasAnswered := ids.HostID(index+1), answers>>index&1 == 1
		if h.IsMember && (hasAnswered || m.mutation != trustOneAnswer) {
			record.Replicas = append(record.Replicas, diskrecord.Replica{Host: id, Complete: h.IsComplete})
		}
		hasSecondOpinion = hasSecondOpinion || index != rolledBack && h.IsMember && (h.IsComplete || h.IsFollowing && h.Progress != 0)
		if h.IsFollowing = h.IsFollowing || m.mutation == countEveryRebuild; hasAnswered {
			reports[id] = conversion.Report{State: h.getState()}
		}
		if hasAnswered && h.IsComplete {
			completeAnswerCount++
		}
	}
	if rolledBack >= 0 && !hasSecondOpinion {
		return nil // Nothing can expose a rollback of the only replica that has the acknowledged batches.
	}
	mustBeAvailable := m.mutation == "" && rolledBack < 0 && (len(reports) == m.hostCount || completeAnswerCount >= diskrecord.MinCopyCount)
	decision, err := conversion.Decide(record, reports)
	if err != nil && !mustBeAvailable {
		return nil
	} else if err != nil {
		return err
	}
	if end := abbreviateStamp(decision.Conversion.End); !s.isAncestor(s.Served, end) {
		return fmt.Errorf("the history that ends at %s lacks the acknowledged batch %s", end, s.Served)
	}
	return errors.Join(m.checkCopies(s, decision, answers, mustBeAvailable, true), m.checkCopies(s, decision, answers, mustBeAvailable, false))
}

func (m model) checkCopies(s *stored, decision conversion.Decision, answers int, mustBeAvailable, hasUndoLog bool) error {
	var merged coverage.Coverage
	end, mergedValue := abbreviateStamp(decision.Conversion.End), stamp(0)
	for index, h := range s.Hosts[:m.hostCount] {
		if !hasUndoLog {
			h.dropUndoLog()
		}
		plan, isConvertible := conversion.PlanReplica(decision.Conversion, h.getState(), h.IsMember)
		if !isConvertible {
			return fmt.Errorf("host %d is not convertible under %+v", index, decision)
		}
		value, held := m.convertBlock(h.files, plan, decision.Conversion.End)
		if !s.isAncestor(value, end) || !s.isAncestor(abbreviateStamp(held.Applied), end) {
			return fmt.Errorf("host %d has the value %s and has applied %s, outside the history that ends at %s", index, value, held.Applied, end)
		}
		for written := s.getValue(end); written > value; written = s.getValue(s.getPrevious(written)) {
			if held.GetCovered().GetStamps(0).HasStamp(written.expand()) {
				return fmt.Errorf("host %d has the value %s, but claims the write %s", index, value, written)
			}
		}
		if answers>>index&1 == 1 {
			merged, mergedValue = merged.Merge(held), max(mergedValue, value)
		}
	}
	if mustBeAvailable && !merged.HasProof(0, mergedValue.expand(), end.expand()) {
		return fmt.Errorf("the value %s with the coverage %v has no proof up to %s; undo log: %t", mergedValue, merged, end, hasUndoLog)
	}
	return nil
}

// convertBlock is replicastore.Replica.ConvertToCopy for the observed block.
func (m model) convertBlock(f files, plan replicastore.ConversionPlan, end diskrecord.Stamp) (stamp, coverage.Coverage) {
	state := f.getState()
	switch {
	case m.mutation == trustProgress && f.First == 0 && !end.IsBefore(state.Progress):
		plan.PrefixEnd, plan.Applied = state.Progress, state.Progress
	case m.mutation == trustHeadOfAttachment && f.First == 0 && plan.Applied.IsBefore(state.Acknowledged):
		plan.PrefixEnd, plan.Applied = state.Acknowledged, state.Acknowledged
	case m.mutation == trustGapStart && f.First != 0 && !plan.Applied.IsBefore(state.GapStart.Stamp):
		plan.PrefixEnd = state.GapStart.Stamp
	}
	value, held := f.Value, plan.GetCoverage(state)
	if m.mutation == ignoreGap {
		held.Holes = nil
	}
	replaceValue := func(previous, replacement stamp) {
		held.Holes = held.Holes.Union(coverage.NewSet(0, 1, plan.ComputeLostStamps(state, previous.expand(), value.expand())))
		value = replacement
	}
	if plan.IsCommitted(state, value.expand()) || m.mutation == keepBlocksInGap && value < f.First {
		return value, held
	}
	if m.mutation == eraseWithoutHole {
		return 0, held
	}
	if f.UndoStamp == value {
		replaceValue(f.UndoPrevious, f.UndoValue)
	}
	if !plan.IsCommitted(state, value.expand()) {
		replaceValue(0, 0)
	}
	return value, held
}
