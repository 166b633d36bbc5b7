package diskrecord

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/base/ids"
)

// attachCountShift is the position of the attach count in Stamp.Sequence.
const attachCountShift = 48

// Writer identifies one attachment of a disk. Writers are ordered, and so are the stamps that they issue.
type Writer struct {
	_           struct{} `cbor:",toarray"`
	Epoch       ids.Epoch
	AttachCount uint64
}

// Member is a replica whose acknowledgement a commit needs.
type Member struct {
	Host ids.HostID `cbor:"1,keyasint"`
	// Incarnation is the only one whose acknowledgements count; see diskprotocol.Status.
	Incarnation ids.Incarnation `cbor:"2,keyasint"`
}

// Answer is what a member has said of the open log when the writer could no longer commit with it. It outlasts that member.
type Answer struct {
	Host ids.HostID `cbor:"1,keyasint"`
	// Head is the last of its consecutive entries.
	Head Stamp `cbor:"2,keyasint,omitzero"`
	// IsFinal means that it was sealed in its recorded incarnation, so that no later entry is committed.
	IsFinal bool `cbor:"3,keyasint,omitempty"`
}

// Log is the part of a Record that describes the log of the latest writer. Package diskprotocol has its invariants.
type Log struct {
	// IsEnabled is false for a disk of format versions 1 to 3, whose other fields are all zero.
	IsEnabled bool `cbor:"1,keyasint,omitempty"`
	// Writer is the last writer that has opened the log. No later one has issued an entry.
	Writer Writer `cbor:"2,keyasint,omitzero"`
	// Members is empty while the log is closed.
	Members []Member `cbor:"3,keyasint,omitempty"`
	// Start is the commit point at the last change of Members, or the final stamp of a closed log.
	Start Stamp `cbor:"4,keyasint,omitzero"`
	// IsSuspended reports that the latest attachment only closes the log. Nothing has been written since the
	// device Record.AttachID was fenced, so that device may attach again.
	IsSuspended bool `cbor:"5,keyasint,omitempty"`
	// IsImporting means that the disk may have only a part of an image, so that only an import may use it.
	IsImporting bool `cbor:"6,keyasint,omitempty"`
	// HasCommitLimit means that Writer has committed no entry after both Start and CommitLimit. The record then stands in
	// for a third member as a witness of the end of the log. CommitLimit rises without a change of the version.
	HasCommitLimit bool  `cbor:"15,keyasint,omitempty"`
	CommitLimit    Stamp `cbor:"16,keyasint,omitzero"`
	// Answers has at most one element for each of Members, and ends with them.
	Answers []Answer `cbor:"17,keyasint,omitempty"`
	// Summaries describes the latest entries that have raised CommitLimit, also those of earlier writers.
	Summaries []WriteSummary `cbor:"18,keyasint,omitempty"`
	// Conversion is nil unless the disk was one of format versions 1 to 3.
	Conversion *Conversion `cbor:"20,keyasint,omitempty"`
	History    History     `cbor:"30,keyasint,omitzero"`
}

// EntryOutcome is what a record says of one log entry.
type EntryOutcome uint8

const (
	// EntryUndecided means that the entry must stay pending.
	EntryUndecided EntryOutcome = iota
	// EntryCommitted means that the entry may be applied.
	EntryCommitted
	// EntryDiscarded means that the entry must be dropped: it is after its writer's end, or that end has been trimmed.
	EntryDiscarded
)

// NewLogRecord returns the record of an empty disk with a closed log and a replica on each of hosts.
func NewLogRecord(sizeBytes int64, hosts []ids.HostID) Record {
	record := Record{SizeBytes: sizeBytes, SetVersion: 1, Log: Log{IsEnabled: true}}
	for _, host := range hosts {
		record.Replicas = append(record.Replicas, Replica{Host: host, Complete: true, JoinVersion: 1})
	}
	return record
}

// NewClonedLogRecord is NewLogRecord for a disk that starts from origin, whose stamp is OriginStamp. Its replicas fill that
// part of the history from origin.
func NewClonedLogRecord(sizeBytes int64, hosts []ids.HostID, origin Checkpoint) Record {
	record := NewLogRecord(sizeBytes, hosts)
	record.Log.Start, record.Checkpoints.Latest = OriginStamp, origin
	return record
}

// GetEntryOutcome decides the entry with stamp. An outdated record is safe: it leaves more entries undecided.
func (r Record) GetEntryOutcome(stamp Stamp) EntryOutcome {
	switch order := stamp.GetWriter().Compare(r.Log.Writer); {
	case r.Log.Start.ProvesCommitOf(stamp), slices.ContainsFunc(r.Ends, func(end Stamp) bool { return end.ProvesCommitOf(stamp) }):
		return EntryCommitted
	case order > 0, order == 0 && r.Log.IsOpen():
		return EntryUndecided
	}
	return EntryDiscarded
}

// GetWriter returns the latest attachment, which may not have opened the log yet.
func (r Record) GetWriter() Writer { return r.GetVersion().GetWriter() }

// IsLogWritable reports whether the latest attachment has opened the log and not closed it.
func (r Record) IsLogWritable() bool { return r.Log.IsOpen() && r.Log.Writer == r.GetWriter() }

// GetMinMemberCount returns the size of the smallest valid set of members. A disk that has had two replicas never has fewer.
func (r Record) GetMinMemberCount() int { return min(MinCopyCount, len(r.Replicas)) }

// HasEnoughMembers reports whether the log may commit entries. It is false from the addition of a second replica until
// a second member has joined.
func (r Record) HasEnoughMembers() bool { return len(r.Log.Members) >= max(r.GetMinMemberCount(), 1) }

// IsOpen reports whether Writer may have committed entries after Start.
func (l Log) IsOpen() bool { return len(l.Members) > 0 }

// GetMember returns the member on host.
func (l Log) GetMember(host ids.HostID) (Member, bool) {
	if index := slices.IndexFunc(l.Members, func(member Member) bool { return member.Host == host }); index >= 0 {
		return l.Members[index], true
	}
	return Member{}, false
}

// GetAnswer returns the recorded answer of the member on host.
func (l Log) GetAnswer(host ids.HostID) (Answer, bool) {
	if index := slices.IndexFunc(l.Answers, func(answer Answer) bool { return answer.Host == host }); index >= 0 {
		return l.Answers[index], true
	}
	return Answer{}, false
}

// HasMember reports whether the replica on host is a member, in any incarnation.
func (l Log) HasMember(host ids.HostID) bool {
	_, isMember := l.GetMember(host)
	return isMember
}

// GetWriter returns the attachment that v belongs to.
func (v Version) GetWriter() Writer { return Writer{Epoch: v.Epoch, AttachCount: v.AttachCount} }

// GetWriter returns the attachment that has issued s.
func (s Stamp) GetWriter() Writer {
	return Writer{Epoch: s.Epoch, AttachCount: s.Sequence >> attachCountShift}
}

// ProvesCommitOf reports whether the commit point s implies that the entry with stamp is committed. It says nothing
// about the entries of an earlier writer, some of which a takeover may have discarded.
func (s Stamp) ProvesCommitOf(stamp Stamp) bool {
	return s.GetWriter() == stamp.GetWriter() && !s.IsBefore(stamp)
}

// GetStampAfter returns the stamp of the entry of w whose predecessor is previous.
func (w Writer) GetStampAfter(previous Stamp) Stamp {
	if previous.GetWriter() != w {
		previous = Stamp{Epoch: w.Epoch, Sequence: w.AttachCount << attachCountShift}
	}
	return Stamp{Epoch: w.Epoch, Sequence: previous.Sequence + 1}
}

// Compare returns -1, 0 or 1 if w is earlier than, equal to or later than other.
func (w Writer) Compare(other Writer) int {
	return cmp.Or(cmp.Compare(w.Epoch, other.Epoch), cmp.Compare(w.AttachCount, other.AttachCount))
}

func (w Writer) String() string {
	return fmt.Sprintf("(epoch %d, attach count %d)", w.Epoch, w.AttachCount)
}
