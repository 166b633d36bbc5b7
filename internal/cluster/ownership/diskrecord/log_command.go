package diskrecord

import (
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// The operations on a record with Log.IsEnabled. The values are part of the disk and wire formats.
const (
	operationAttachWriter Operation = iota + 140
	operationSuspendWriter
	operationOpenLog
	operationSetLog
	operationCloseLog
	operationTrimEnds
	operationDeleteReplicas
	operationReportReplicas
	operationReportLagging
	operationSetImporting
	operationRaiseCommitLimit
	operationAddAnswers
)

// Handoff is the last state of a writer that has stopped for good.
type Handoff struct {
	Writer Writer `cbor:"1,keyasint"`
	// Final is its commit point.
	Final Stamp `cbor:"2,keyasint"`
}

// CopyReport is the evidence that the replica on Host has applied every write up to CompleteThrough. It must have been
// obtained after the record that the command expects.
type CopyReport struct {
	Host            ids.HostID `cbor:"1,keyasint"`
	CompleteThrough Stamp      `cbor:"2,keyasint"`
	// IncludesDeleted reports that it has applied every write of the replicas that the command deletes.
	IncludesDeleted bool `cbor:"3,keyasint,omitempty"`
	// Backing, unless zero, reports that it has applied every write up to Log.Start that is after this stamp, and that the
	// store has confirmed a checkpoint with the others.
	Backing Stamp `cbor:"50,keyasint,omitzero"`
}

// LogArguments are the fields of a Command that only the operations of this file use.
type LogArguments struct {
	Members []Member `cbor:"1,keyasint,omitempty"`
	// Committed is the commit point of SetLog, or the end that OpenLog and CloseLog record.
	Committed    Stamp        `cbor:"2,keyasint,omitzero"`
	Handoff      Handoff      `cbor:"3,keyasint,omitzero"`
	Copies       []CopyReport `cbor:"4,keyasint,omitempty"`
	LeavingHosts []ids.HostID `cbor:"5,keyasint,omitempty"`
	IsImporting  bool         `cbor:"6,keyasint,omitempty"`
	// HasCommitLimit is the value of Log.HasCommitLimit after OpenLog and SetLog.
	HasCommitLimit bool         `cbor:"15,keyasint,omitempty"`
	BackedHosts    []ids.HostID `cbor:"50,keyasint,omitempty"`
	Answers        []Answer     `cbor:"16,keyasint,omitempty"`
	Summary        WriteSummary `cbor:"18,keyasint,omitzero"`
	// IsAtFullStrength makes ReportReplicas and DeleteReplicas clear FormerHosts.
	IsAtFullStrength bool `cbor:"51,keyasint,omitempty"`
}

// AttachWriter registers the device attachID as the only writer, and so freezes the members until it opens the log. It
// is rejected like Attach. If handoff is that of the writer of the open log and nobody has attached since, the command
// also ends that log and opens the new one with the same members.
func AttachWriter(owner ids.HostID, epoch ids.Epoch, attachID, attachCount uint64, handoff Handoff) Command {
	return Command{
		Operation: operationAttachWriter, Owner: owner, Epoch: epoch, AttachID: attachID, AttachCount: attachCount,
		Log: LogArguments{Handoff: handoff},
	}
}

// SuspendWriter is the attachment of a leader that is about to close the log; see Log.IsSuspended.
func SuspendWriter(expected Version) Command {
	return Command{Operation: operationSuspendWriter, Expected: expected}
}

// OpenLog completes a takeover: it ends the previous log at end, and opens that of the latest attachment. Each of
// members must have stored the entries up to end that were not known to be committed.
func OpenLog(expected Version, end Stamp, members []Member) Command {
	return Command{Operation: operationOpenLog, Expected: expected, Log: LogArguments{Members: members, Committed: end}}
}

// SetLog replaces the members of the open log. committed is the writer's commit point. From the proposal until it has
// seen a later version of the record, the writer commits only what both the old and the new members have.
func SetLog(expected Version, committed Stamp, members []Member) Command {
	return Command{Operation: operationSetLog, Expected: expected, Log: LogArguments{Members: members, Committed: committed}}
}

// WithCommitLimit makes a result of OpenLog or SetLog set Log.HasCommitLimit, which they otherwise clear. The writer keeps
// the limit from the proposal on.
func (c Command) WithCommitLimit(hasCommitLimit bool) Command {
	c.Log.HasCommitLimit = hasCommitLimit
	return c
}

// RaiseCommitLimit raises Log.CommitLimit to the stamp of an entry that all members have. It is rejected with ErrStaleEpoch
// unless the writer of that entry is the latest attachment and its log is open.
func RaiseCommitLimit(limit Stamp) Command {
	return Command{Operation: operationRaiseCommitLimit, Log: LogArguments{Committed: limit}}
}

// WithSummary makes a result of RaiseCommitLimit also extend Log.Summaries, if it raises the limit.
func (c Command) WithSummary(summary WriteSummary) Command {
	c.Log.Summary = summary
	return c
}

// AddAnswers extends Log.Answers. The members must have answered after the record that the command expects.
func AddAnswers(expected Version, answers []Answer) Command {
	return Command{Operation: operationAddAnswers, Expected: expected, Log: LogArguments{Answers: answers}}
}

// CloseLog ends the open log at end, which is the commit point of a stopped writer or the result of a takeover.
func CloseLog(expected Version, end Stamp) Command {
	return Command{Operation: operationCloseLog, Expected: expected, Log: LogArguments{Committed: end}}
}

// TrimEnds removes the elements of Record.Ends that two of copies have reached.
func TrimEnds(expected Version, copies []CopyReport) Command {
	return Command{Operation: operationTrimEnds, Expected: expected, Log: LogArguments{Copies: copies}}
}

// DeleteReplicas removes the replicas on hosts, which then delete their files. It is rejected with ErrTooFewCopies if
// one of them is a member, or unless copies shows that two other replicas have every write up to Log.Start, alone or
// with the latest checkpoint, or every write of the deleted ones.
func DeleteReplicas(expected Version, copies []CopyReport, hosts ...ids.HostID) Command {
	return Command{Operation: operationDeleteReplicas, Expected: expected, Hosts: hosts, Log: LogArguments{Copies: copies}}
}

// ReportReplicas sets Replica.Complete on exactly completeHosts, Replica.IsLeaving on exactly leavingHosts, and Replica.Backing
// on exactly backedHosts.
func ReportReplicas(expected Version, completeHosts, leavingHosts []ids.HostID, backedHosts ...ids.HostID) Command {
	return Command{
		Operation: operationReportReplicas, Expected: expected, Hosts: completeHosts, Log: LogArguments{LeavingHosts: leavingHosts, BackedHosts: backedHosts},
	}
}

// ReportLagging sets Replica.IsLagging on exactly hosts.
func ReportLagging(expected Version, hosts []ids.HostID) Command {
	return Command{Operation: operationReportLagging, Expected: expected, Hosts: hosts}
}

// SetImporting sets Log.IsImporting.
func SetImporting(expected Version, isImporting bool) Command {
	return Command{Operation: operationSetImporting, Expected: expected, Log: LogArguments{IsImporting: isImporting}}
}

// applyLogCommand applies command to a record with Log.IsEnabled. Every change but those of Checkpoints and of RaiseCommitLimit
// increments the version, so a compare-and-swap that has been rejected once is rejected for good.
func (r *Record) applyLogCommand(command Command) error {
	switch {
	case command.Operation == operationMarkDeleted:
		r.markDeleted()
		return nil
	case command.Operation == operationApplyRecovery:
		return r.applyRecovery(command.Recovery)
	case r.Deleted:
		return ErrDeleted
	case command.Operation.isAboutCheckpoints():
		return r.applyCheckpointCommand(command)
	case command.Operation == operationAttachWriter:
		return r.attachWriter(command)
	case command.Operation == operationRaiseCommitLimit:
		return r.raiseCommitLimit(command.Log.Committed, command.Log.Summary)
	case command.Expected != r.GetVersion():
		return fmt.Errorf("expected version %s, record has %s: %w", command.Expected, r.GetVersion(), ErrVersionMismatch)
	}
	r.SetVersion++
	switch arguments := command.Log; command.Operation {
	case operationSuspendWriter:
		r.Log.IsSuspended = true
		return r.advanceAttachCount()
	case operationOpenLog:
		return r.openLog(arguments)
	case operationSetLog:
		return r.setLog(arguments)
	case operationCloseLog:
		r.setLaggingHosts(nil)
		return r.closeLog(arguments.Committed)
	case operationAddAnswers:
		return r.addAnswers(arguments.Answers)
	case operationTrimEnds:
		r.Ends = slices.DeleteFunc(slices.Clone(r.Ends), func(end Stamp) bool { return r.HasCopiesThrough(end, arguments.Copies) })
	case operationAddReplicas:
		return r.addReplicas(command.Hosts)
	case operationDeleteReplicas:
		defer r.clearFormerHosts(arguments)
		return r.deleteReplicas(command.Hosts, arguments.Copies)
	case operationOrderReplicas:
		return r.orderReplicas(command.Hosts)
	case operationForgetReplica:
		return r.unlistReplicas(command.Hosts)
	case operationReportReplicas:
		r.reportReplicas(command.Hosts, arguments)
		r.clearFormerHosts(arguments)
	case operationReportLagging:
		r.setLaggingHosts(command.Hosts)
	case operationSetImporting:
		r.Log.IsImporting = arguments.IsImporting
	case operationGrow:
		r.SizeBytes = max(r.SizeBytes, command.SizeBytes)
	case operationSetLost:
		r.Lost = command.Lost || r.Log.History.IsUndecided
	case operationSetForked:
		return r.setForkedInLog(command.Hosts, command.IsForked)
	default:
		return fmt.Errorf("operation %d is not defined for a disk with a log: %w", command.Operation, ErrInvalidCommand)
	}
	return nil
}

func (r *Record) clearFormerHosts(arguments LogArguments) {
	if arguments.IsAtFullStrength {
		r.FormerHosts = nil
	}
}

func (r *Record) reportReplicas(completeHosts []ids.HostID, arguments LogArguments) {
	for index := range r.Replicas {
		replica := &r.Replicas[index]
		replica.Complete, replica.IsLeaving = slices.Contains(completeHosts, replica.Host), slices.Contains(arguments.LeavingHosts, replica.Host)
		if replica.Backing = (Stamp{}); slices.Contains(arguments.BackedHosts, replica.Host) {
			replica.Backing = r.Checkpoints.Latest.Stamp
		}
	}
}

func (r *Record) setLaggingHosts(hosts []ids.HostID) {
	for index, replica := range r.Replicas {
		r.Replicas[index].IsLagging = slices.Contains(hosts, replica.Host)
	}
}

func (r *Record) attachWriter(command Command) error {
	handoff, previous := command.Log.Handoff, r.Log
	isHandoffCurrent := r.IsLogWritable() && r.Log.Writer == handoff.Writer
	if err := r.setOwner(command.Owner, command.Epoch); err != nil {
		return err
	}
	switch {
	case command.AttachID == 0:
		return fmt.Errorf("attach ID is 0: %w", ErrInvalidCommand)
	case command.AttachID == r.AttachID && !r.Log.IsSuspended:
		return nil
	case command.AttachCount != r.AttachCount:
		return fmt.Errorf("expected attach count %d, record has %d: %w", command.AttachCount, r.AttachCount, ErrVersionMismatch)
	}
	r.AttachID, r.Log.IsSuspended = command.AttachID, false
	r.SetVersion++
	if err := r.advanceAttachCount(); err != nil || !isHandoffCurrent {
		return err
	}
	if err := r.closeLog(handoff.Final); err != nil {
		return err
	}
	r.Log.Writer, r.Log.Members, r.Log.HasCommitLimit = r.GetWriter(), previous.Members, previous.HasCommitLimit
	return nil
}

func (r *Record) raiseCommitLimit(limit Stamp, summary WriteSummary) error {
	if !r.IsLogWritable() || limit.GetWriter() != r.Log.Writer {
		return fmt.Errorf("entry %s is not in an open log of the latest attachment %s: %w", limit, r.GetWriter(), ErrStaleEpoch)
	}
	if r.Log.CommitLimit.IsBefore(limit) {
		r.Log.CommitLimit = limit
		r.Log.addSummary(summary)
	}
	return nil
}

func (r *Record) addAnswers(answers []Answer) error {
	for _, answer := range answers {
		if _, isRepeated := r.Log.GetAnswer(answer.Host); isRepeated || !r.Log.HasMember(answer.Host) || answer.IsFinal && r.IsLogWritable() {
			return fmt.Errorf("answer %+v is repeated, is not from a member, or is final in a writable log: %w", answer, ErrInvalidCommand)
		}
		r.Log.Answers = append(slices.Clip(r.Log.Answers), answer)
	}
	return nil
}

func (r *Record) advanceAttachCount() error {
	if r.AttachCount >= MaxAttachCount {
		return fmt.Errorf("epoch %d has reached the limit of %d attachments: %w", r.Epoch, MaxAttachCount, ErrStaleEpoch)
	}
	r.AttachCount++
	return nil
}

func (r *Record) openLog(arguments LogArguments) error {
	if r.Log.IsSuspended || r.Log.Writer.Compare(r.GetWriter()) >= 0 {
		return fmt.Errorf("attachment %s is suspended or has opened the log before: %w", r.GetWriter(), ErrInvalidCommand)
	}
	if err := r.closeLog(arguments.Committed); err != nil {
		return err
	}
	r.Log.Writer = r.GetWriter()
	return r.setMembers(arguments.Members, arguments.HasCommitLimit)
}

func (r *Record) setLog(arguments LogArguments) error {
	if !r.IsLogWritable() {
		return fmt.Errorf("attachment %s has no open log: %w", r.GetWriter(), ErrInvalidCommand)
	}
	if err := r.advanceStart(arguments.Committed); err != nil {
		return err
	}
	return r.setMembers(arguments.Members, arguments.HasCommitLimit)
}

func (r *Record) closeLog(end Stamp) error {
	if err := r.advanceStart(end); err != nil {
		return err
	}
	// A writer that has committed nothing needs no end: the entries of an unlisted writer are discarded.
	if r.Log.IsOpen() && end.GetWriter() == r.Log.Writer {
		r.Ends = append(slices.Clip(r.Ends), end)
	}
	r.Log.Members, r.Log.Answers, r.Log.HasCommitLimit, r.Log.CommitLimit = nil, nil, false, Stamp{}
	return nil
}

func (r *Record) advanceStart(committed Stamp) error {
	isLaterEntry := r.Log.IsOpen() && committed.GetWriter() == r.Log.Writer && r.Log.Start.IsBefore(committed)
	if committed != r.Log.Start && !isLaterEntry {
		return fmt.Errorf("stamp %s is neither the start %s nor a later entry of an open log of writer %s: %w",
			committed, r.Log.Start, r.Log.Writer, ErrInvalidCommand)
	}
	r.Log.Start = committed
	return nil
}

func (r *Record) setMembers(members []Member, hasCommitLimit bool) error {
	if minCount := max(r.GetMinMemberCount(), 1); len(members) < minCount {
		return fmt.Errorf("member count %d is less than %d: %w", len(members), minCount, ErrTooFewCopies)
	}
	r.Log.Members, r.Log.Answers, r.Log.HasCommitLimit = nil, nil, hasCommitLimit
	for _, member := range members {
		if !r.HasReplica(member.Host) || r.Log.HasMember(member.Host) || member.Incarnation == 0 {
			return fmt.Errorf("member %s has no replica, is listed twice or has incarnation 0: %w", member.Host, ErrInvalidCommand)
		}
		r.Log.Members = append(r.Log.Members, member)
	}
	return nil
}

func (r *Record) deleteReplicas(hosts []ids.HostID, copies []CopyReport) error {
	if err := r.unlistReplicas(hosts); err != nil {
		return err
	}
	if !r.hasTwoCopies(copies, func(report CopyReport) bool {
		return report.IncludesDeleted || !report.CompleteThrough.IsBefore(r.Log.Start) || r.Checkpoints.CanReplaceWritesThrough(report.Backing)
	}) {
		return fmt.Errorf("fewer than %d replicas beside %v have every write up to %s: %w", MinCopyCount, hosts, r.Log.Start, ErrTooFewCopies)
	}
	return nil
}

// HasCopiesThrough reports whether copies shows that two replicas of r have applied every write up to stamp.
func (r Record) HasCopiesThrough(stamp Stamp, copies []CopyReport) bool {
	return r.hasTwoCopies(copies, func(report CopyReport) bool { return !report.CompleteThrough.IsBefore(stamp) })
}

// ReachesReplica reports whether the replica on host, in the given incarnation, has stored every committed entry after Start.
func (l Log) ReachesReplica(host ids.HostID, incarnation ids.Incarnation) bool {
	return !l.IsOpen() || slices.Contains(l.Members, Member{Host: host, Incarnation: incarnation})
}

func (r Record) hasTwoCopies(copies []CopyReport, isSufficient func(CopyReport) bool) bool {
	copyCount := 0
	for _, replica := range r.Replicas {
		if slices.ContainsFunc(copies, func(report CopyReport) bool { return report.Host == replica.Host && isSufficient(report) }) {
			copyCount++
		}
	}
	return copyCount >= MinCopyCount
}
