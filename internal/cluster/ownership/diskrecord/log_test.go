package diskrecord

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

var firstWriter, secondWriter = Writer{Epoch: 1, AttachCount: 1}, Writer{Epoch: 2, AttachCount: 1}

func makeStamp(writer Writer, number uint64) Stamp {
	return Stamp{Epoch: writer.Epoch, Sequence: writer.AttachCount<<attachCountShift + number}
}

func makeMembers(hosts ...ids.HostID) (members []Member) {
	for _, host := range hosts {
		members = append(members, Member{Host: host, Incarnation: 1})
	}
	return members
}

func makeCopies(completeThrough Stamp, hosts ...ids.HostID) (copies []CopyReport) {
	for _, host := range hosts {
		copies = append(copies, CopyReport{Host: host, CompleteThrough: completeThrough})
	}
	return copies
}

// logStep builds a command for the current version of a record.
type logStep func(Version) Command

func applySteps(t *testing.T, record Record, steps ...logStep) Record {
	t.Helper()
	for index, step := range steps {
		if err := Apply(&record, step(record.GetVersion())); err != nil {
			t.Fatalf("step %d: %v", index, err)
		}
	}
	return record
}

func attachSecondWriter(Version) Command { return AttachWriter(2, 2, 22, 0, Handoff{}) }

// makeOpenRecord has replicas on hosts 1 to 4, and a log of firstWriter on hosts 1 to 3 that starts at its entry 5.
func makeOpenRecord(t *testing.T) Record {
	return applySteps(t, NewLogRecord(1<<20, []ids.HostID{1, 2, 3}),
		func(Version) Command { return AttachWriter(1, 1, 11, 0, Handoff{}) },
		func(v Version) Command { return OpenLog(v, Stamp{}, makeMembers(1, 2)) },
		func(v Version) Command { return AddReplicas(v, 4) },
		func(v Version) Command { return SetLog(v, makeStamp(firstWriter, 5), makeMembers(1, 2, 3)) })
}

func TestAnswersEndWithTheMembers(t *testing.T) {
	start := makeStamp(firstWriter, 5)
	answered := applySteps(t, makeOpenRecord(t), func(v Version) Command { return AddAnswers(v, []Answer{{Host: 1, Head: start}}) })
	for _, answer := range []Answer{{Host: 1}, {Host: 4}, {Host: 2, IsFinal: true}} {
		if trial := answered; !errors.Is(Apply(&trial, AddAnswers(trial.GetVersion(), []Answer{answer})), ErrInvalidCommand) {
			t.Errorf("the record has accepted the answer %+v", answer)
		}
	}
	for name, test := range map[string]struct {
		step          logStep
		expectedCount int
	}{
		"attachment":        {attachSecondWriter, 1},
		"change of members": {func(v Version) Command { return SetLog(v, start, makeMembers(1, 2)) }, 0},
		"handoff":           {func(Version) Command { return AttachWriter(2, 2, 22, 0, Handoff{Writer: firstWriter, Final: start}) }, 0},
	} {
		if answers := applySteps(t, answered, test.step).Log.Answers; len(answers) != test.expectedCount {
			t.Errorf("%s: the answers are %+v, expected %d", name, answers, test.expectedCount)
		}
	}
}

func TestLogCommandsAreRejected(t *testing.T) {
	before, start, later := makeStamp(firstWriter, 4), makeStamp(firstWriter, 5), makeStamp(firstWriter, 9)
	closeLog := func(v Version) Command { return CloseLog(v, later) }
	setMembers := func(members []Member) logStep { return func(v Version) Command { return SetLog(v, start, members) } }
	openAt := func(end Stamp) logStep { return func(v Version) Command { return OpenLog(v, end, makeMembers(1, 2)) } }
	deleteHost := func(host ids.HostID, copies []CopyReport) logStep {
		return func(v Version) Command { return DeleteReplicas(v, copies, host) }
	}
	for name, test := range map[string]struct {
		earlier, rejected logStep
		expected          error
	}{
		"one member":                 {nil, setMembers(makeMembers(1)), ErrTooFewCopies},
		"one host twice":             {nil, setMembers(makeMembers(1, 1)), ErrInvalidCommand},
		"member without a replica":   {nil, setMembers(makeMembers(1, 5)), ErrInvalidCommand},
		"member without incarnation": {nil, setMembers([]Member{{Host: 1}, {Host: 2}}), ErrInvalidCommand},
		"start that decreases":       {nil, func(v Version) Command { return SetLog(v, before, makeMembers(1, 2)) }, ErrInvalidCommand},
		"outdated version":           {nil, func(Version) Command { return SetLog(Version{Epoch: 1, AttachCount: 1}, start, makeMembers(1, 2)) }, ErrVersionMismatch},
		"change during a takeover":   {attachSecondWriter, setMembers(makeMembers(1, 2)), ErrInvalidCommand},
		"change of a closed log":     {closeLog, func(v Version) Command { return SetLog(v, later, makeMembers(1, 2)) }, ErrInvalidCommand},
		"end before the start":       {attachSecondWriter, openAt(before), ErrInvalidCommand},
		"end of another writer":      {attachSecondWriter, openAt(makeStamp(secondWriter, 1)), ErrInvalidCommand},
		"second opening":             {closeLog, openAt(later), ErrInvalidCommand},
		"opening while suspended":    {SuspendWriter, openAt(later), ErrInvalidCommand},
		"second end":                 {closeLog, func(v Version) Command { return CloseLog(v, makeStamp(firstWriter, 10)) }, ErrInvalidCommand},
		"earlier epoch":              {attachSecondWriter, func(Version) Command { return AttachWriter(1, 1, 12, 1, Handoff{}) }, ErrStaleEpoch},
		"outdated attach count":      {nil, func(Version) Command { return AttachWriter(1, 1, 12, 0, Handoff{}) }, ErrVersionMismatch},
		"deletion of a member":       {nil, deleteHost(3, makeCopies(later, 1, 2)), ErrTooFewCopies},
		"deletion on an old version": {nil, func(v Version) Command { v.SetVersion--; return DeleteReplicas(v, makeCopies(later, 1, 2), 4) }, ErrVersionMismatch},
		"one other copy":             {nil, deleteHost(4, makeCopies(later, 1, 1)), ErrTooFewCopies},
		"the deleted copy counts":    {nil, deleteHost(4, makeCopies(later, 1, 4)), ErrTooFewCopies},
		"an unlisted copy counts":    {nil, deleteHost(4, makeCopies(later, 1, 5)), ErrTooFewCopies},
		"copies before the start":    {nil, deleteHost(4, makeCopies(before, 1, 2, 3)), ErrTooFewCopies},
		"removal without evidence":   {nil, func(v Version) Command { return RemoveReplicas(v, start, 4) }, ErrInvalidCommand},
		"limit during a takeover":    {attachSecondWriter, func(Version) Command { return RaiseCommitLimit(later) }, ErrStaleEpoch},
		"limit of a closed log":      {closeLog, func(Version) Command { return RaiseCommitLimit(later) }, ErrStaleEpoch},
		"limit of another writer":    {nil, func(Version) Command { return RaiseCommitLimit(makeStamp(secondWriter, 1)) }, ErrStaleEpoch},
		"deleted disk":               {func(Version) Command { return MarkDeleted() }, attachSecondWriter, ErrDeleted},
	} {
		record := makeOpenRecord(t)
		if test.earlier != nil {
			record = applySteps(t, record, test.earlier)
		}
		encoded := wire.Encode(record)
		if err := Apply(&record, test.rejected(record.GetVersion())); !errors.Is(err, test.expected) || !slices.Equal(encoded, wire.Encode(record)) {
			t.Errorf("%s: error is %v, expected %v and an unchanged record", name, err, test.expected)
		}
	}
}

func TestRecordWithoutLogRejectsLogCommands(t *testing.T) {
	record := NewRecord(1<<20, []ids.HostID{1, 2, 3})
	for _, command := range []Command{AttachWriter(1, 1, 11, 0, Handoff{}), SuspendWriter(record.GetVersion()), DeleteReplicas(record.GetVersion(), nil, 1)} {
		if err := Apply(&record, command); err == nil {
			t.Errorf("operation %d was applied", command.Operation)
		}
	}
}

func TestEntryOutcomes(t *testing.T) {
	end := makeStamp(firstWriter, 7)
	open := makeOpenRecord(t)
	attached := applySteps(t, open, attachSecondWriter)
	reopened := applySteps(t, attached,
		func(v Version) Command { return OpenLog(v, end, makeMembers(1, 2)) },
		func(v Version) Command { return SetLog(v, makeStamp(secondWriter, 1), makeMembers(1, 3)) })
	trim := func(copies []CopyReport) Record {
		return applySteps(t, reopened, func(v Version) Command { return TrimEnds(v, copies) })
	}
	const u, c, d = EntryUndecided, EntryCommitted, EntryDiscarded
	stamps := []Stamp{makeStamp(firstWriter, 5), end, makeStamp(firstWriter, 8), makeStamp(secondWriter, 1), makeStamp(secondWriter, 2)}
	for name, test := range map[string]struct {
		record   Record
		expected []EntryOutcome
	}{
		"open":                 {open, []EntryOutcome{c, u, u, u, u}},
		"during a takeover":    {attached, []EntryOutcome{c, u, u, u, u}},
		"closed":               {applySteps(t, open, func(v Version) Command { return CloseLog(v, end) }), []EntryOutcome{c, c, d, u, u}},
		"after a takeover":     {reopened, []EntryOutcome{c, c, d, c, u}},
		"trim with one copy":   {trim(makeCopies(end, 1)), []EntryOutcome{c, c, d, c, u}},
		"trim with two copies": {trim(makeCopies(end, 1, 4)), []EntryOutcome{d, d, d, c, u}},
	} {
		for index, stamp := range stamps {
			if outcome := test.record.GetEntryOutcome(stamp); outcome != test.expected[index] {
				t.Errorf("%s: entry %s has outcome %d, expected %d", name, stamp, outcome, test.expected[index])
			}
		}
	}
}

func TestHandoffOpensTheLogOnlyIfNobodyHasAttached(t *testing.T) {
	final := makeStamp(firstWriter, 9)
	handOver := func(Version) Command { return AttachWriter(3, 3, 33, 0, Handoff{Writer: firstWriter, Final: final}) }
	record := applySteps(t, makeOpenRecord(t), handOver, handOver)
	expected := Log{IsEnabled: true, Writer: Writer{Epoch: 3, AttachCount: 1}, Members: makeMembers(1, 2, 3), Start: final}
	if !reflect.DeepEqual(record.Log, expected) || !slices.Equal(record.Ends, []Stamp{final}) || !record.IsLogWritable() {
		t.Errorf("the log is %+v with the ends %v, expected %+v", record.Log, record.Ends, expected)
	}
	for _, earlier := range []logStep{attachSecondWriter, SuspendWriter} {
		if record := applySteps(t, makeOpenRecord(t), earlier, handOver); record.Log.Writer != firstWriter || record.Owner != 3 {
			t.Errorf("the log is %+v with owner %s, expected only an attachment", record.Log, record.Owner)
		}
	}
}

func TestCommitLimitOnlyRisesAndKeepsTheVersion(t *testing.T) {
	limit := makeStamp(firstWriter, 9)
	limited := applySteps(t, makeOpenRecord(t), func(v Version) Command {
		return SetLog(v, makeStamp(firstWriter, 5), makeMembers(1, 2)).WithCommitLimit(true)
	})
	record := applySteps(t, limited,
		func(Version) Command { return RaiseCommitLimit(limit) }, func(Version) Command { return RaiseCommitLimit(makeStamp(firstWriter, 8)) })
	if !record.Log.HasCommitLimit || record.Log.CommitLimit != limit || record.GetVersion() != limited.GetVersion() {
		t.Errorf("the record is %+v, expected the limit %s and the version %s", record, limit, limited.GetVersion())
	}
	record = applySteps(t, record, func(Version) Command { return AttachWriter(3, 3, 33, 0, Handoff{Writer: firstWriter, Final: limit}) })
	if !record.Log.HasCommitLimit || !record.Log.CommitLimit.IsZero() {
		t.Errorf("the log is %+v after a handoff, expected a limit at its start", record.Log)
	}
}

func TestSuspendedDeviceAttachesAsALaterWriter(t *testing.T) {
	suspended := applySteps(t, makeOpenRecord(t), SuspendWriter)
	record := applySteps(t, suspended, func(v Version) Command { return AttachWriter(1, 1, 11, v.AttachCount, Handoff{}) })
	if suspended.AttachID != 11 || record.Log.IsSuspended || record.AttachCount != 3 {
		t.Errorf("attach ID while suspended is %d, and the record then is %+v", suspended.AttachID, record)
	}
}

func TestAnyListedReplicaOfALogUploadsCheckpoints(t *testing.T) {
	record := applySteps(t, NewClonedLogRecord(1<<20, []ids.HostID{1, 2}, Checkpoint{Version: 1, Stamp: OriginStamp, Manifest: "origin"}),
		func(Version) Command { return AttachWriter(1, 1, 11, 0, Handoff{}) },
		func(v Version) Command { return OpenLog(v, OriginStamp, makeMembers(1, 2)) },
		func(v Version) Command { return AddReplicas(v, 3) })
	next, version := Checkpoint{Version: 2, Stamp: makeStamp(firstWriter, 1), Manifest: "next"}, record.GetVersion()
	if err := Apply(&record, CommitCheckpoint(Replica{Host: 4}, next, false)); !errors.Is(err, ErrStaleCheckpoint) {
		t.Errorf("the checkpoint of an unlisted host gives %v", err)
	}
	record = applySteps(t, record,
		func(Version) Command { return CommitCheckpoint(record.Replicas[2], next, false) }, func(Version) Command { return AddPin("pin", 2) })
	if pinned, _ := record.Checkpoints.GetPin("pin"); pinned != next || record.GetVersion() != version {
		t.Errorf("the record is %+v, expected version %s and a pin of %+v", record, version, next)
	}
}

func drawLogCommand(t *rapid.T, record Record, drawStamp func() Stamp) Command {
	hosts := rapid.SliceOfN(rapid.SampledFrom([]ids.HostID{1, 2, 3, 4}), 0, 3)
	v, stamp, members := record.GetVersion(), drawStamp(), makeMembers(hosts.Draw(t, "members")...)
	copies, host := makeCopies(drawStamp(), hosts.Draw(t, "copies")...), ids.HostID(rapid.IntRange(1, 4).Draw(t, "host"))
	return rapid.SampledFrom([]Command{
		OpenLog(v, stamp, members), SetLog(v, stamp, members), CloseLog(v, stamp), SuspendWriter(v), TrimEnds(v, copies),
		AttachWriter(1, v.Epoch+1, v.SetVersion, 0, Handoff{}), AttachWriter(1, v.Epoch+1, v.SetVersion, 0, Handoff{record.Log.Writer, stamp}),
		AttachWriter(record.Owner, v.Epoch, record.AttachID, v.AttachCount, Handoff{}), AddReplicas(v, host), DeleteReplicas(v, copies, host),
	}).Draw(t, "command")
}

func TestLogCommandsKeepOneHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		record, outcomes := NewLogRecord(1<<20, []ids.HostID{1, 2, 3}), map[Stamp]EntryOutcome{}
		var commands []Command
		drawStamp := func() Stamp {
			return rapid.SampledFrom([]Stamp{record.Log.Start, makeStamp(record.Log.Writer, rapid.Uint64Range(1, 4).Draw(t, "entry"))}).Draw(t, "stamp")
		}
		for range 60 {
			previous, command := record, drawLogCommand(t, record, drawStamp)
			commands = append(commands, command)
			_ = Apply(&record, command) // A rejection must keep the invariants too.
			if reflect.DeepEqual(record, previous) != (record.GetVersion() == previous.GetVersion()) || record.Log.Start.IsBefore(previous.Log.Start) {
				t.Fatalf("%+v changes %+v to %+v", command, previous, record)
			}
			if repeated := record; Apply(&repeated, command) == nil && !reflect.DeepEqual(repeated, record) {
				t.Fatalf("%+v has a second effect", command)
			}
			hasUnlistedMember := slices.ContainsFunc(record.Log.Members, func(member Member) bool { return !record.HasReplica(member.Host) })
			if len(record.Replicas) < MinCopyCount || len(record.Log.Members) == 1 || hasUnlistedMember {
				t.Fatalf("%+v leaves %+v", command, record)
			}
			for number := range uint64(4) {
				outcomes[makeStamp(record.Log.Writer, number+1)] += 0
			}
			for stamp, earlier := range outcomes {
				outcome := record.GetEntryOutcome(stamp)
				isTrimmed := slices.ContainsFunc(commands, func(c Command) bool { return c.Operation == operationTrimEnds && len(c.Log.Copies) >= MinCopyCount })
				if outcomes[stamp] = outcome; earlier != EntryUndecided && outcome != earlier && (outcome != EntryDiscarded || !isTrimmed) {
					t.Fatalf("%+v changes the outcome of entry %s from %d to %d", command, stamp, earlier, outcome)
				}
			}
		}
	})
}

func TestLogOfOneMemberNeedsAnotherOnceAReplicaIsAdded(t *testing.T) {
	record := applySteps(t, NewLogRecord(1<<20, []ids.HostID{1}), attachSecondWriter)
	for index, test := range []struct {
		step     logStep
		expected bool
	}{
		{func(v Version) Command { return OpenLog(v, Stamp{}, makeMembers(1)) }, true},
		{func(v Version) Command { return AddReplicas(v, 2, 3) }, false},
		{func(v Version) Command { return SetLog(v, Stamp{}, makeMembers(1, 3)) }, true},
	} {
		if record = applySteps(t, record, test.step); record.HasEnoughMembers() != test.expected {
			t.Errorf("step %d: HasEnoughMembers is not %t for record %+v", index, test.expected, record)
		}
	}
}
