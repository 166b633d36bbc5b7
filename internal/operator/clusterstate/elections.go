package clusterstate

import (
	"maps"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/multiraft"
)

// electionTimeout is how long a replica may lack a leader before that counts against its group.
const electionTimeout = 2 * time.Second

// electionTracker records since when each local replica has lacked a leader. A removed replica counts
// too, because a listing can precede the replacement of a voter or the deletion of a VM.
type electionTracker struct {
	mu         sync.Mutex
	startTimes map[ids.GroupID]time.Time
	pruneTime  time.Time
}

func (t *electionTracker) followGroups(groups *multiraft.Node) (unsubscribe func()) {
	t.startTimes = map[ids.GroupID]time.Time{}
	var cancellations []func()
	for _, kind := range []ids.GroupKind{ids.KindVM, ids.KindDisk, ids.KindAddress, ids.KindCatalog} {
		cancellations = append(cancellations, groups.OnChange(kind, func(group ids.GroupID) { t.observeGroup(groups, group) }))
	}
	for _, info := range groups.ListLocalGroups() {
		t.observeGroup(groups, info.Group)
	}
	return func() {
		for _, cancel := range cancellations {
			cancel()
		}
	}
}

func (t *electionTracker) observeGroup(groups *multiraft.Node, group ids.GroupID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if info, _ := groups.GetLocalInfo(group); info.Leader != 0 {
		delete(t.startTimes, group)
		return
	}
	now := time.Now()
	if _, isRecorded := t.startTimes[group]; !isRecorded {
		t.startTimes[group] = now
	}
	if now.After(t.pruneTime) {
		t.pruneTime = now.Add(time.Minute)
		maps.DeleteFunc(t.startTimes, func(recorded ids.GroupID, startTime time.Time) bool {
			_, exists := groups.GetLocalInfo(recorded)
			return !exists && now.Sub(startTime) > electionTimeout
		})
	}
}

func (t *electionTracker) isElecting(group ids.GroupID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.startTimes[group]) < electionTimeout
}
