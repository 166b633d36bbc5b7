package vmrecord

import (
	"slices"

	"evac/internal/base/ids"
)

// IdentifyChange returns a counted command that leaves its time and an ID in the record.
func IdentifyChange(command Command) Command {
	command.ChangeTime, command.UpdateID = command.Time, ids.New[UpdateID]()
	return command
}

func (r *Record) addUpdateID(id UpdateID) {
	if id != 0 && !slices.Contains(r.UpdateIDs, id) {
		r.UpdateIDs = append(r.UpdateIDs[max(0, len(r.UpdateIDs)+1-maxUpdateIDCount):], id)
	}
}

// MayHaveApplied takes a counted command that was built for the earlier record base, and that r rejects. It returns
// false if r proves that no earlier delivery of the command has had an effect.
func (r *Record) MayHaveApplied(command Command, base Record) bool {
	newIDs := slices.DeleteFunc(slices.Clone(r.UpdateIDs), func(id UpdateID) bool { return slices.Contains(base.UpdateIDs, id) })
	hasEveryChange := uint64(len(newIDs)) == r.ChangeCount-base.ChangeCount
	wouldHaveID := command.UpdateID != 0 && len(newIDs) < maxUpdateIDCount
	return slices.Contains(newIDs, command.UpdateID) || !hasEveryChange && !wouldHaveID
}
