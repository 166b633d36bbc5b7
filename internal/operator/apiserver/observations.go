package apiserver

import (
	"context"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/backup"
)

// This file bounds the time of a change that has stored none, such as one of cluster version 2: it precedes the first
// observation of its result by this agent.

// maxObservationCount bounds the memory. A dropped observation costs one refusal.
const maxObservationCount = 1 << 16

// changeKey identifies the result of one change. No later change has the same key.
type changeKey struct {
	vm                ids.VMID
	snapshotName      string
	version, revision uint64
}

// change is the latest change of a VM, or the creation of a snapshot or an image. The zero value is none.
type change struct {
	key        changeKey
	storedTime time.Time
}

func getLatestChange(record vmrecord.Record) change {
	if record.ChangeCount == 0 {
		return change{}
	}
	return change{changeKey{vm: record.ID, revision: record.ChangeCount}, record.ChangeTime}
}

func getSnapshotCreation(vm ids.VMID, snapshot backup.Snapshot) change {
	return change{changeKey{vm, snapshot.Name, snapshot.Version, snapshot.PinRevision}, snapshot.CreateTime}
}

type observationTable struct {
	mu         sync.Mutex
	firstTimes map[changeKey]time.Time
}

// observeChange returns the time of its first call for c, or zero if c needs no bound.
func (o *observationTable) observeChange(c change) time.Time {
	if c.key == (changeKey{}) || !c.storedTime.IsZero() {
		return time.Time{}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.firstTimes[c.key].IsZero() {
		if o.firstTimes == nil || len(o.firstTimes) >= maxObservationCount {
			o.firstTimes = map[changeKey]time.Time{}
		}
		o.firstTimes[c.key] = time.Now()
	}
	return o.firstTimes[c.key]
}

// mayPrecedeChange reports whether the request of ctx may have been delayed by more than maxRequestDelay, past c.
func (s *Server) mayPrecedeChange(ctx context.Context, c change) bool {
	a, observationTime := getArrival(ctx), s.observations.observeChange(c)
	return a.time.Sub(a.earliestSendTime) > maxRequestDelay &&
		(observationTime.After(a.earliestSendTime) || c.storedTime.After(a.earliestSendTime) && c.storedTime.Before(a.time))
}
