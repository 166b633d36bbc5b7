package vmrecord

import (
	"fmt"
	"slices"
	"time"
)

// A saved state begins with one copy, and its holders add others. A copy leaves the record only if it is lost or another
// named one remains, and it never returns, because each addition needs a higher MoveCount.

// SavedReplica is one of the copies that a record names.
type SavedReplica struct {
	Copy       SavedCopy `cbor:"1,keyasint,omitzero"`
	HolderName string    `cbor:"2,keyasint,omitempty"`
}

// ListCopies returns all copies of s, oldest first.
func (s SavedState) ListCopies() []SavedReplica {
	return append([]SavedReplica{{s.Copy, s.HolderName}}, s.Replicas...)
}

// HasCopy reports whether s names saved.
func (s SavedState) HasCopy(saved SavedCopy) bool {
	return slices.ContainsFunc(s.ListCopies(), func(listed SavedReplica) bool { return listed.Copy == saved })
}

// GetLastMoveCount returns the highest MoveCount that s has ever named.
func (s SavedState) GetLastMoveCount() uint32 { return max(s.LastMoveCount, s.Copy.MoveCount) }

// AddSavedCopy adds the sealed copy added.Copy, whose content is that of added.Digest.
func AddSavedCopy(added SavedState) Command {
	return Command{Operation: operationAddSavedCopy, Time: time.Now(), SavedState: &added}
}

// RemoveSavedCopy gives removed up, provided that the record still names remaining, whose holder has just confirmed it.
func RemoveSavedCopy(removed, remaining SavedCopy) Command {
	return Command{Operation: operationRemoveSavedCopy, Time: time.Now(), SavedState: &SavedState{Copy: removed, Replicas: []SavedReplica{{Copy: remaining}}}}
}

// RemoveLostCopy follows the proof that lost can never supply the state. The VM restarts if that was its last copy.
func RemoveLostCopy(lost SavedCopy, message string) Command {
	return Command{Operation: operationRemoveSavedCopy, Time: time.Now(), SavedState: &SavedState{Copy: lost}, Cause: CauseSavedStateLost, Message: message}
}

// setSavedCopies takes at least one.
func (r *Record) setSavedCopies(copies []SavedReplica) {
	saved := *r.SavedState
	saved.LastMoveCount = max(saved.GetLastMoveCount(), copies[len(copies)-1].Copy.MoveCount)
	saved.Copy, saved.HolderName, saved.Replicas = copies[0].Copy, copies[0].HolderName, append([]SavedReplica(nil), copies[1:]...)
	r.SavedState = &saved
}

func (r *Record) addSavedCopy(added SavedState) error {
	switch {
	case r.hasContent(added) && r.SavedState.HasCopy(added.Copy):
		return errNoChange
	case !r.hasContent(added) || added.Copy.MoveCount <= r.SavedState.GetLastMoveCount():
		return r.newConflict("its saved state does not precede %+v", added.Copy)
	}
	r.setSavedCopies(append(r.SavedState.ListCopies(), SavedReplica{added.Copy, added.HolderName}))
	if !r.HasOwner() {
		r.OwnerDeadline = time.Time{}
	}
	return nil
}

func (r *Record) removeSavedCopy(command Command) error {
	removed := command.SavedState.Copy
	if !r.IsSuspended() || !r.SavedState.HasCopy(removed) {
		return errNoChange
	}
	for _, remaining := range command.SavedState.Replicas {
		if remaining.Copy == removed || !r.SavedState.HasCopy(remaining.Copy) {
			return r.newConflict("%+v is no other copy of its saved state", remaining.Copy)
		}
	}
	copies := slices.DeleteFunc(r.SavedState.ListCopies(), func(listed SavedReplica) bool { return listed.Copy == removed })
	if len(copies) == 0 {
		r.discardSavedState(command.Time, command.Cause, command.Message)
	} else {
		r.setSavedCopies(copies)
	}
	return nil
}

// DescribeHolders returns a phrase for operators.
func (s SavedState) DescribeHolders() string {
	description := fmt.Sprintf("host %s has its memory", s.HolderName)
	for _, replica := range s.Replicas {
		description += fmt.Sprintf(", and %s a copy", replica.HolderName)
	}
	return description
}
