package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/diskcopy"
	"evac/internal/disk/replicastore"
)

// This file chooses the copy from which a disk continues.

// maxInitialVoterCount bounds the voters of a group that is created again. The reconciler adds the rest.
const maxInitialVoterCount = 3

const noWritesDescription = "has no write, so it is the disk as it was created"

type sourceChoice struct {
	// keepsDisk is true if the disk needs no recovery. The other fields are then zero.
	keepsDisk bool
	// source, merge and isNamed are those of diskcopy.Selection.
	source       *diskcopy.Report
	merge        *diskcopy.Merge
	isNamed      bool
	acknowledged diskrecord.Stamp
	// conflict is empty, or has two copies of different histories.
	conflict []diskcopy.Report
}

// chooseSource returns ErrNoSource together with a choice that has no source.
func chooseSource(e *Evidence, request Request) (sourceChoice, error) {
	if len(request.Sources) > 0 {
		return resolveNamedSources(e, request.Sources)
	}
	if isDiskIntact(e) {
		return sourceChoice{keepsDisk: true}, nil
	}
	choice := sourceChoice{acknowledged: findAcknowledged(e), conflict: findConflict(e)}
	current := slices.DeleteFunc(listCandidates(e), func(c sourceChoice) bool { return c.isPartial() || c.getEnd().IsBefore(choice.acknowledged) })
	index := slices.IndexFunc(current, func(c sourceChoice) bool { return findDoubt(e, *c.source) == "" })
	if index < 0 && request.AllowsStaleCopy {
		index = slices.IndexFunc(current, func(c sourceChoice) bool { return mayBeOutdated(e, *c.source) && !c.source.IsForked })
		choice.isNamed = index >= 0
	}
	if index >= 0 {
		choice.source, choice.merge = current[index].source, current[index].merge
		return choice, nil
	}
	if isDiskUnused(e) && e.Disk.HasRecord && !e.isDiskRecordOutdated() {
		return choice, nil
	}
	return choice, describeLostDisk(e, choice.acknowledged)
}

// isDiskIntact reports whether the disk's own group proves a replica current.
func isDiskIntact(e *Evidence) bool {
	return e.Disk.IsUsable && !e.lacksMajority(ids.KindDisk) && !e.NeedsDisk
}

// isDiskUnused reports whether no evidence shows a writer, so that a new replica is as good as a lost one.
func isDiskUnused(e *Evidence) bool {
	isNeverImported := e.Record.ImportState == vmrecord.ImportNone || e.Record.ImportState == vmrecord.ImportAwaited
	isWritten := slices.ContainsFunc(e.listCopies(), diskcopy.Report.IsWritten) || diskrecord.OriginStamp.IsBefore(e.Bucket.Acknowledged)
	return e.Record.BootID == 0 && isNeverImported && !isWritten
}

// listCurrentHistory omits the quarantined forks and all but the latest checkpoint, which earlier recoveries may have left.
func listCurrentHistory(e *Evidence) []diskcopy.Report {
	replicas := slices.DeleteFunc(slices.Clone(e.Disk.Replicas), func(report diskcopy.Report) bool { return report.IsForked })
	return append(replicas, e.Bucket.Checkpoints[:min(1, len(e.Bucket.Checkpoints))]...)
}

// findAcknowledged returns the latest write that any evidence shows to be acknowledged.
func findAcknowledged(e *Evidence) diskrecord.Stamp {
	acknowledged := replicastore.GetLaterStamp(e.Disk.Acknowledged, e.Bucket.Acknowledged)
	for _, report := range listCurrentHistory(e) {
		acknowledged = replicastore.GetLaterStamp(acknowledged, report.Acknowledged)
	}
	return acknowledged
}

// findConflict returns the copy with the highest stamp and one that has a write which it lacks, or nil.
func findConflict(e *Evidence) []diskcopy.Report {
	copies := listCurrentHistory(e)
	if len(copies) == 0 {
		return nil
	}
	latest := slices.MaxFunc(copies, func(a, b diskcopy.Report) int { return a.Last.Compare(b.Last) })
	if index := slices.IndexFunc(copies, func(other diskcopy.Report) bool { return other.HasWritesMissingFrom(latest) }); index >= 0 {
		return []diskcopy.Report{latest, copies[index]}
	}
	return nil
}

// findDoubt returns why only an operator may choose report, as the predicate of a sentence, or "".
func findDoubt(e *Evidence, report diskcopy.Report) string {
	switch {
	case lacksProvenCheckpoint(e, report):
		return "reads its older blocks from a checkpoint, and nothing proves from which; name that as a second --source"
	case report.Defect != "":
		return report.Defect
	case report.IsForked:
		return "has writes that an earlier recovery has discarded"
	case report.IsStale:
		return "had left the replica set, so acknowledged writes may have bypassed it"
	case report.IsCheckpoint() && report.IsImporting:
		return "has only a part of an import"
	case report.IsCheckpoint() && !canAdvanceReplica(e, report):
		return "lacks the writes since its upload"
	case report.IsCheckpoint():
		return ""
	case hasMissedLastStart(e, report):
		return "has missed the last start of the VM, so acknowledged writes may have bypassed it"
	case e.isDiskRecordOutdated():
		return "has missed a change of the disk's replicas, so acknowledged writes may have bypassed it"
	case report.IsUnproven && (e.Disk.HasRecord || !isDiskUnused(e)): // Without a survivor of the groups, the catalog vouches for an unused disk.
		return "may have been rolled back or bypassed, because no second replica and no record proves that it has the last write"
	}
	return ""
}

func hasMissedLastStart(e *Evidence, replica diskcopy.Report) bool {
	return !e.Disk.IsRecordCurrent && replica.FenceEpoch < e.getAttachedEpoch()
}

// mayBeOutdated reports whether report is a replica that later writes may have bypassed.
func mayBeOutdated(e *Evidence, report diskcopy.Report) bool {
	return !report.IsCheckpoint() && (report.IsStale || report.IsUnproven || e.isDiskRecordOutdated() || hasMissedLastStart(e, report))
}

// canAdvanceReplica reports whether checkpoint is the latest, and better than a replica that would otherwise be chosen.
// One with a write that the record lacks instead proves that writes have bypassed that replica.
func canAdvanceReplica(e *Evidence, checkpoint diskcopy.Report) bool {
	return e.getCopyName(checkpoint) == LatestCheckpointName && !e.Disk.Acknowledged.IsBefore(checkpoint.Last) && slices.ContainsFunc(e.Disk.Replicas, func(replica diskcopy.Report) bool {
		return replica.Last.IsBefore(checkpoint.Last) && findDoubt(e, replica) == ""
	})
}

// lacksProvenCheckpoint is true only for data of format version 2, which has no lineage.
func lacksProvenCheckpoint(e *Evidence, replica diskcopy.Report) bool {
	if !replica.NeedsCheckpoint || len(e.Bucket.Checkpoints) == 0 || e.Disk.Checkpoints.Latest.Version > 0 {
		return false
	}
	return !slices.ContainsFunc(e.listCopies(), func(other diskcopy.Report) bool {
		_, isProven := other.FindCommonStamp(replica)
		return isProven && !other.NeedsCheckpoint
	})
}

func (c sourceChoice) getEnd() diskrecord.Stamp { return c.merge.End }

// isPartial reports whether the choice yields a state that the disk may never have had.
func (c sourceChoice) isPartial() bool { return c.merge != nil && !c.merge.IsExact() }

// listDonors returns the copies that may complete another one. The record's checkpoint stands in for a store that is silent.
func listDonors(e *Evidence) []diskcopy.Report {
	if e.Bucket.Failure != "" {
		return slices.Concat(e.Disk.Replicas, e.Disk.RecordedCheckpoint)
	}
	return slices.Concat(e.listCopies(), e.Bucket.Origins)
}

// mergeSource returns the latest state of the disk that report yields together with donors.
func mergeSource(e *Evidence, report diskcopy.Report, donors []diskcopy.Report) (_ sourceChoice, isUsable bool) {
	merge := diskcopy.ComputeMerge(report, donors)
	if !merge.IsExact() {
		report.Defect = fmt.Sprintf("lacks writes after %s that no copy has, and yields the newest surviving value of each block, "+
			"which is no crash-consistent image", merge.Lost.GetBounds().After)
	}
	// A copy without a write is a state of the disk only if it has been in the replica set while no write is known.
	mayBeWholeDisk := merge.End == report.Last && !report.IsStale && !diskrecord.OriginStamp.IsBefore(findAcknowledged(e))
	hasContent := diskrecord.OriginStamp.IsBefore(merge.End) || mayBeWholeDisk
	return sourceChoice{source: &report, merge: &merge}, hasContent && !report.IsUnreadable
}

// isImporting reports whether the disk will have only a part of an import. One that is kept continues from its latest replica.
func (c sourceChoice) isImporting(e *Evidence) bool {
	source := c.source
	for _, replica := range e.Disk.Replicas {
		if c.keepsDisk && !replica.IsForked && !replica.IsStale && (source == nil || source.Last.IsBefore(replica.Last)) {
			source = &replica
		}
	}
	return source != nil && source.IsImporting
}

// listCandidates returns the usable copies, exact states first, and then the latest. Among equals, those come first that need no other copy.
func listCandidates(e *Evidence) (candidates []sourceChoice) {
	for _, report := range e.listCopies() {
		if candidate, isUsable := mergeSource(e, report, listDonors(e)); isUsable {
			candidates = append(candidates, candidate)
		}
	}
	getCost := func(c sourceChoice) int {
		return slices.Index([]bool{c.source.IsCheckpoint(), len(c.source.Coverage.Holes) > 0, c.source.NeedsCheckpoint, true}, true)
	}
	slices.SortStableFunc(candidates, func(a, b sourceChoice) int { return cmp.Or(b.getEnd().Compare(a.getEnd()), getCost(b)-getCost(a)) })
	exact := slices.DeleteFunc(slices.Clone(candidates), sourceChoice.isPartial)
	return append(exact, slices.DeleteFunc(candidates, func(c sourceChoice) bool { return !c.isPartial() })...)
}

func resolveNamedSources(e *Evidence, names []string) (sourceChoice, error) {
	var replicas, checkpoints []diskcopy.Report
	for _, name := range names {
		switch report, err := findCopy(e, name); {
		case err != nil:
			return sourceChoice{}, err
		case report.IsCheckpoint():
			checkpoints = append(checkpoints, report)
		default:
			replicas = append(replicas, report)
		}
	}
	if len(replicas) > 1 || len(checkpoints) > 1 {
		return sourceChoice{}, fmt.Errorf("%w: %v names more than one host or more than one checkpoint", ErrInvalidSource, names)
	}
	named := slices.Concat(replicas, checkpoints)
	choice, isUsable := mergeSource(e, named[0], listDonors(e))
	if len(named) == 2 {
		base := named[1]
		base.Defect = "" // The operator vouches for its history.
		choice, isUsable = mergeSource(e, named[0], append(slices.Clone(e.Disk.Replicas), base))
	}
	choice.isNamed = true
	switch {
	case !isUsable:
		return sourceChoice{}, fmt.Errorf("%w: %s has no whole image of the disk", ErrInvalidSource, e.getCopyName(named[0]))
	case len(named) == 2:
		if !choice.usesCheckpoint() {
			return sourceChoice{}, fmt.Errorf("%w: %s does not read its older blocks from %s; name only one of them", ErrInvalidSource, e.getCopyName(named[0]), e.getCopyName(named[1]))
		}
	case isDiskIntact(e) && !named[0].IsStale && !named[0].IsForked && !named[0].IsCheckpoint():
		return sourceChoice{keepsDisk: true}, nil
	case isDiskIntact(e):
		return sourceChoice{}, fmt.Errorf("%w: the disk has a current replica, and %s is none; a recovery never replaces current data", ErrInvalidSource, e.getCopyName(named[0]))
	}
	return choice, nil
}

// usesCheckpoint reports whether the source reads its older blocks from a checkpoint of the merge.
func (c sourceChoice) usesCheckpoint() bool {
	return (c.source.NeedsCheckpoint || len(c.source.Coverage.Holes) > 0) && c.merge.GetCheckpoint().Manifest != ""
}

func findCopy(e *Evidence, name string) (diskcopy.Report, error) {
	var found []diskcopy.Report
	var names []string
	for _, report := range e.listCopies() {
		alias := report.Host.String()
		if report.IsCheckpoint() {
			alias = formatCheckpointName(report)
		}
		if names = append(names, e.getCopyName(report)); name == e.getCopyName(report) || name == alias {
			found = append(found, report)
		}
	}
	switch {
	case len(found) == 1:
		return found[0], nil
	case len(found) > 1:
		return diskcopy.Report{}, fmt.Errorf("%w: %.80q names %d copies; use the ID of the host, or %s-VERSION", ErrInvalidSource, name, len(found), LatestCheckpointName)
	case e.Bucket.Failure != "" && strings.HasPrefix(name, LatestCheckpointName):
		return diskcopy.Report{}, fmt.Errorf("%w: the object store did not answer: %s", ErrInvalidSource, e.Bucket.Failure)
	}
	return diskcopy.Report{}, fmt.Errorf("%w: %.80q is none of the copies that have answered, which are %v", ErrInvalidSource, name, names)
}

// listVoters returns hosts with copies, that of the source first, or else any agents that have answered.
func (c sourceChoice) listVoters(e *Evidence) []ids.HostID {
	voters := listCopyHosts(e)
	if c.source != nil && !c.source.IsCheckpoint() {
		voters = slices.Insert(slices.DeleteFunc(voters, func(host ids.HostID) bool { return host == c.source.Host }), 0, c.source.Host)
	}
	if len(voters) == 0 {
		voters = slices.DeleteFunc(slices.Clone(e.LiveAgents), func(host ids.HostID) bool { return slices.Contains(e.Disk.SilentHosts, host) })
	}
	return voters[:min(len(voters), maxInitialVoterCount)]
}

// describeCandidate is the predicate of a sentence about the copy of candidate.
func describeCandidate(e *Evidence, candidate sourceChoice) string {
	description := "has the writes up to " + candidate.getEnd().String()
	if !diskrecord.OriginStamp.IsBefore(candidate.getEnd()) {
		description = noWritesDescription
	}
	if checkpoint := candidate.source.Checkpoint; !checkpoint.Time.IsZero() {
		description += ", of " + checkpoint.Time.UTC().Format("2006-01-02 15:04:05 MST")
	}
	if candidate.getEnd().IsBefore(findAcknowledged(e)) {
		description += ", and lacks acknowledged ones"
	}
	if doubt := findDoubt(e, *candidate.source); doubt != "" {
		description += "; it " + doubt
	}
	return description
}

// adviseSources returns "" if no copy is usable.
func adviseSources(e *Evidence) string {
	var names []string
	for _, candidate := range listCandidates(e) {
		names = append(names, e.getCopyName(*candidate.source))
	}
	if len(names) == 0 {
		return ""
	}
	advice := fmt.Sprintf("choose one of the copies %v with evac vm recover %s --source COPY, which --dry-run compares", names, e.Record.Spec.Name)
	if slices.ContainsFunc(e.Disk.Replicas, func(replica diskcopy.Report) bool { return lacksProvenCheckpoint(e, replica) }) {
		advice += "; name the checkpoint with a replica's older blocks as a second --source"
	}
	return advice
}

func describeLostDisk(e *Evidence, acknowledged diskrecord.Stamp) error {
	reason := "no running host has a copy"
	if candidates := listCandidates(e); len(candidates) > 0 {
		reason = fmt.Sprintf("its best copy, %s, %s", e.getCopyName(*candidates[0].source), describeCandidate(e, candidates[0]))
	} else if slices.ContainsFunc(e.listCopies(), diskcopy.Report.IsWritten) {
		reason = fmt.Sprintf("no copy has a whole image, and the writes up to %s were acknowledged", acknowledged)
	} else if len(e.listCopies()) > 0 {
		reason = "no running host has a copy with any of its writes"
	}
	remedy := "start a host that has a current copy, with its data directory"
	if advice := adviseSources(e); advice != "" {
		remedy += ", or " + advice
	}
	return fmt.Errorf("%w: %s; %s", ErrNoSource, reason, remedy)
}
