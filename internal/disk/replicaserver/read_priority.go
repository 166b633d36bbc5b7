package replicaserver

import (
	"context"
	"errors"

	"evac/internal/base/retry"
	"evac/internal/cluster/ownership/diskrecord"
)

var errReadSuperseded = errors.New("the record changed while its read waited for a slot")

// chooseReadPriority defers audits and the reads of unlisted copies. A request may wait for a copy that is behind.
func chooseReadPriority(isBehind, isLeaving bool) retry.Priority {
	switch {
	case isBehind:
		return retry.PriorityCritical
	case isLeaving:
		return retry.PriorityRepair
	}
	return retry.PriorityDeferrable
}

// readRecordInSlot is readRecord within the host's work limit. It returns errReadSuperseded if the next step is due first.
func (t *tracker) readRecordInSlot(ctx context.Context, isOnOtherBranch bool) (diskrecord.Record, error) {
	t.stateMu.Lock()
	version := t.record.GetVersion()
	isBehind := isOnOtherBranch || version == (diskrecord.Version{}) || version.Compare(t.namedVersion) < 0
	t.stateMu.Unlock()
	slot := t.config.Node.Groups.GetWorkLimit().RequestSlot(chooseReadPriority(isBehind, t.config.Node.Hosts.GetState(t.host).IsLeaving()))
	defer slot.Release()
	if !slot.WaitForGrant(ctx, t.recordWake) {
		t.recordWake.Notify()
		return diskrecord.Record{}, errReadSuperseded
	}
	return t.readRecord(ctx)
}
