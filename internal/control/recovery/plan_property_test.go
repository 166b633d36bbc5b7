package recovery

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

// modelWrite identifies one write. Two branches can use the same stamp.
type modelWrite struct {
	branchID uint64
	stamp    diskrecord.Stamp
}

// modelHistory is one path in the tree of a disk's writes.
type modelHistory struct {
	lineage replicastore.Lineage
	writes  []modelWrite
}

// modelCopy lists its writes one by one, so the checks use none of the arithmetic on stamps and lineages that they test.
type modelCopy struct {
	history, stored, acknowledged []modelWrite
}

// drawHistories returns the first branch, and those of up to two recoveries that continue from any write of an earlier one.
func drawHistories(random *rand.Rand) []modelHistory {
	var histories []modelHistory
	for branchID := range uint64(1 + random.IntN(4)*random.IntN(2)*2/3) {
		history, epoch := modelHistory{}, ids.Epoch(1)
		if branchID > 0 {
			parent := histories[random.IntN(len(histories))]
			history.writes = slices.Clone(parent.writes[:1+random.IntN(len(parent.writes))])
			end := history.writes[len(history.writes)-1].stamp
			epoch = end.Epoch + epochGap + ids.Epoch(random.IntN(2))
			history.lineage = replicastore.NewLineage(getLineage(histories, history.writes).BeginBranch(branchID, end, end))
		}
		for sequence := range uint64(2 + random.IntN(5)) {
			history.writes = append(history.writes, modelWrite{branchID, diskrecord.Stamp{Epoch: epoch, Sequence: sequence + 1}})
		}
		histories = append(histories, history)
	}
	return histories
}

func getLineage(histories []modelHistory, writes []modelWrite) replicastore.Lineage {
	return histories[writes[len(writes)-1].branchID].lineage
}

func drawCopy(random *rand.Rand, histories []modelHistory, isCheckpoint bool) (diskcopy.Report, modelCopy) {
	writes := histories[random.IntN(len(histories))].writes
	writes = writes[:len(writes)-random.IntN(len(writes))*random.IntN(2)]
	model := modelCopy{history: writes, stored: writes, acknowledged: writes}
	report := diskcopy.Report{Lineage: getLineage(histories, writes), Last: writes[len(writes)-1].stamp, SizeBytes: int64(1+random.IntN(3)) * testDiskBytes}
	report.LastValue, report.Coverage.Applied = report.Last, report.Last
	if !isCheckpoint {
		model.acknowledged = writes[:max(1, len(writes)-random.IntN(2))]
		report.FenceEpoch, report.IsStale = report.Last.Epoch, random.IntN(5) == 0
	}
	if !isCheckpoint && random.IntN(4) == 0 {
		end := 1 + random.IntN(len(writes))
		start := random.IntN(end)
		hole := coverage.Interval{Through: writes[end-1].stamp}
		if start > 0 {
			hole.After = writes[start-1].stamp
		}
		model.stored, report.Coverage.Holes = slices.Concat(writes[:start], writes[end:]), coverage.NewDiskSet(hole)
	}
	report.Acknowledged = model.acknowledged[len(model.acknowledged)-1].stamp
	return report, model
}

// drawCase returns the model of each copy under its name.
func drawCase(random *rand.Rand) (*Evidence, Request, map[string]modelCopy) {
	e, histories, models := makeEvidence(), drawHistories(random), map[string]modelCopy{}
	e.Disk.Replicas, e.Bucket.Settings = nil, vmrecord.Settings{Revision: uint64(random.IntN(6)), Spec: e.Record.Spec}
	for _, host := range e.LiveAgents {
		if report, model := drawCopy(random, histories, false); random.IntN(12) == 0 {
			e.Disk.SilentHosts = append(e.Disk.SilentHosts, host)
		} else if random.IntN(2) == 0 {
			report.Host = host
			e.Disk.Replicas, models[e.HostNames[host]] = append(e.Disk.Replicas, report), model
		}
	}
	if report, model := drawCopy(random, histories, true); random.IntN(10) == 0 {
		e.Bucket = BucketEvidence{Failure: "timeout"}
	} else if random.IntN(2) == 0 {
		report.Checkpoint = diskrecord.Checkpoint{Version: 1, Manifest: "1"}
		e.Bucket.Checkpoints, models[LatestCheckpointName] = []diskcopy.Report{report}, model
	}
	request := Request{IsForOneVM: random.IntN(2) == 0}
	if copies := e.listCopies(); request.IsForOneVM && len(copies) > 0 && random.IntN(2) == 0 {
		if request.Sources = []string{e.getCopyName(copies[random.IntN(len(copies))])}; random.IntN(10) == 0 {
			request.Sources[0] = "unknown"
		}
	}
	return e, request, models
}

// listRecoveredWrites returns the history that plan yields, or an error if the selected copies lack one of its writes.
func listRecoveredWrites(e *Evidence, plan Plan, models map[string]modelCopy) ([]modelWrite, error) {
	source := models[getSourceName(e, plan)]
	var available []modelWrite
	for _, report := range plan.Disk.Merge.Copies {
		available = append(available, models[e.getCopyName(report)].stored...)
	}
	end := slices.IndexFunc(source.history, func(write modelWrite) bool { return write.stamp == plan.Disk.GetEnd() })
	if recovered := source.history[:end+1]; end >= 0 && hasAllWrites(available, recovered) {
		return recovered, nil
	} else if end >= 0 && plan.Disk.IsNamed && !plan.Disk.Merge.IsExact() && len(plan.Losses) > 0 {
		return nil, nil // The operator has accepted the newest surviving values.
	}
	return nil, fmt.Errorf("the copies have the writes %v, which are not all of %v up to %s", available, source.history, plan.Disk.GetEnd())
}

func hasAllWrites(writes, expected []modelWrite) bool {
	return !slices.ContainsFunc(expected, func(write modelWrite) bool { return !slices.Contains(writes, write) })
}

func validatePlan(e *Evidence, request Request, models map[string]modelCopy, plan Plan) error {
	isNamed, hasSilence := len(request.Sources) > 0, len(e.Disk.SilentHosts) > 0 || e.Bucket.Failure != ""
	hasTwoHistories := false
	for _, first := range models {
		for _, second := range models {
			hasTwoHistories = hasTwoHistories || !hasAllWrites(first.history, second.history) && !hasAllWrites(second.history, first.history)
		}
	}
	switch {
	case (plan.Action == ActionBlock) != (!isNamed && (hasSilence || hasTwoHistories)):
		return fmt.Errorf("the action is %s with hasSilence=%t and hasTwoHistories=%t", plan.Action, hasSilence, hasTwoHistories)
	case (plan.Err == nil) != (plan.Action == ActionRecover):
		return fmt.Errorf("the action %s has the error %w", plan.Action, plan.Err)
	case plan.Action == ActionBlock && (plan.Disk != nil || slices.Contains(plan.Groups, ids.KindDisk)):
		return fmt.Errorf("a block changes the disk: %+v", plan)
	case plan.Action == ActionRefuse:
		return nil
	case plan.Outcome.Settings.Revision != max(e.Record.ChangeCount, e.Bucket.Settings.Revision):
		return fmt.Errorf("the revision is %d, expected the highest", plan.Outcome.Settings.Revision)
	}
	for _, report := range e.listCopies() {
		if plan.Epoch < report.Last.Epoch+epochGap || plan.Outcome.DiskBytes < report.SizeBytes {
			return fmt.Errorf("the epoch %d or the size %d is too low for %+v", plan.Epoch, plan.Outcome.DiskBytes, report)
		}
	}
	if plan.Action != ActionRecover {
		return nil
	}
	recovered, err := listRecoveredWrites(e, plan, models)
	if err != nil || isNamed && getSourceName(e, plan) != request.Sources[0] || !isNamed && plan.Disk.Source.IsStale {
		return errors.Join(err, fmt.Errorf("the source is %+v", plan.Disk.Source))
	}
	for name, model := range models {
		if !hasAllWrites(recovered, model.acknowledged) && (!isNamed || len(plan.Losses) == 0) {
			return fmt.Errorf("the disk gets %v and no loss is reported, but %s knows that %v were acknowledged", recovered, name, model.acknowledged)
		}
	}
	return nil
}

func TestRandomPlansLoseNoAcknowledgedWriteWithoutConsent(t *testing.T) {
	actionCounts := map[Action]int{}
	for seed := range uint64(10_000) {
		e, request, models := drawCase(rand.New(rand.NewPCG(seed, 0)))
		unchanged, _, _ := drawCase(rand.New(rand.NewPCG(seed, 0)))
		plan := ComputePlan(e, request)
		if err := validatePlan(e, request, models, plan); err != nil {
			t.Fatalf("seed %d: %v; the request is %+v, and the copies are %+v", seed, err, request, models)
		}
		if !reflect.DeepEqual(e, unchanged) || !reflect.DeepEqual(plan, ComputePlan(e, request)) {
			t.Fatalf("seed %d: the plan is no pure function of the evidence", seed)
		}
		if actionCounts[plan.Action]++; plan.Action == ActionBlock {
			requireLastingBlock(t, seed, e, request, plan)
		}
	}
	for _, action := range []Action{ActionRecover, ActionBlock, ActionAwaitDisk, ActionRefuse} {
		if actionCounts[action] < 100 {
			t.Errorf("the counts of the actions are %v, expected at least 100 of %s", actionCounts, action)
		}
	}
}

// requireLastingBlock commits plan, lets the silent hosts die, and repeats the request.
func requireLastingBlock(t *testing.T, seed uint64, e *Evidence, request Request, plan Plan) {
	t.Helper()
	if err := vmrecord.Apply(&e.Record, vmrecord.ApplyRecovery(plan.Epoch, plan.Outcome)); err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	e.LiveAgents = slices.DeleteFunc(e.LiveAgents, func(host ids.HostID) bool { return slices.Contains(e.Disk.SilentHosts, host) })
	e.Disk.SilentHosts, e.UnavailableGroups = nil, []ids.GroupKind{ids.KindDisk, ids.KindAddress}
	if repeated := ComputePlan(e, request); repeated.Action != ActionBlock || !repeated.Outcome.Block.IsEqual(plan.Outcome.Block) {
		t.Fatalf("seed %d: the repetition of the block %+v has the plan %+v", seed, plan.Outcome.Block, repeated)
	}
}
