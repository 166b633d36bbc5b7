package blockstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/replicastore"
)

// suspicionCheckInterval is how often a pending request is compared with its host's liveness.
const suspicionCheckInterval = 100 * time.Millisecond

// survey is the result of comparing the replicas of a record.
type survey struct {
	statuses map[ids.HostID]replicastore.Status
	// committed is the highest stamp that is known to have reached all recorded replicas.
	committed diskrecord.Stamp
	// current lists the complete replicas that are not known to be outdated, most advanced first.
	current []ids.HostID
	// invalid lists the replicas that are missing, or recorded as complete but possibly outdated.
	invalid []ids.HostID
	// trusted lists the members of current that have every acknowledged write.
	trusted []ids.HostID
}

// surveyReplicas seals the replicas of record at version and compares those that answer.
func (s *Store) surveyReplicas(ctx context.Context, disk ids.VMID, record diskrecord.Record, version diskrecord.Version) survey {
	var (
		mu       sync.Mutex
		calls    sync.WaitGroup
		statuses = make(map[ids.HostID]replicastore.Status)
		missing  []ids.HostID
	)
	for _, host := range record.ListHosts() {
		calls.Go(func() {
			ctx, cancel := s.cancelOnSuspicion(ctx, host)
			defer cancel()
			status, err := callHost(ctx, s, sealMethod, host, sealRequest{Disk: disk, Version: version})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				statuses[host] = status
			} else if errors.Is(err, replicastore.ErrNotFound) {
				missing = append(missing, host)
			}
		})
	}
	calls.Wait()
	return compareReplicas(record, statuses, missing)
}

// compareReplicas decides which replicas have every acknowledged write, assuming that at most
// one of those that answered has been rolled back without evidence.
func compareReplicas(record diskrecord.Record, statuses map[ids.HostID]replicastore.Status, missing []ids.HostID) survey {
	result := survey{statuses: statuses, committed: record.Acknowledged, invalid: missing}
	for _, status := range statuses {
		if result.committed.IsBefore(status.Previous) {
			result.committed = status.Previous
		}
	}
	completeHosts := record.ListCompleteHosts()
	answerCount, hasVerified := 0, false
	for _, host := range completeHosts {
		status, ok := statuses[host]
		if !ok {
			continue
		}
		answerCount++
		// A verified replica is behind committed only if it answered before concurrent writes.
		if status.Rebuilding || status.Progress.IsBefore(record.Acknowledged) ||
			!status.Verified && status.Progress.IsBefore(result.committed) {
			result.invalid = append(result.invalid, host)
			continue
		}
		result.current = append(result.current, host)
		hasVerified = hasVerified || status.Verified
	}
	slices.SortStableFunc(result.current, func(a, b ids.HostID) int { return statuses[b].Progress.Compare(statuses[a].Progress) })
	if hasVerified || record.IsAcknowledgedFinal() || answerCount >= 2 || len(statuses)+len(missing) == len(record.Replicas) {
		result.trusted = filterHosts(result.current, func(host ids.HostID) bool {
			return statuses[host].Verified || statuses[host].Progress == statuses[result.current[0]].Progress
		})
		// An unverified replica that lacks the last batch may have acknowledged it.
		result.invalid = append(result.invalid, subtractHosts(result.current, result.trusted...)...)
	}
	return result
}

// cancelOnSuspicion returns a context that ends when host is suspect.
func (s *Store) cancelOnSuspicion(ctx context.Context, host ids.HostID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	if s.isSuspect(host) {
		cancel()
	}
	go func() {
		defer cancel()
		for workqueue.Sleep(ctx, suspicionCheckInterval) == nil {
			if s.isSuspect(host) {
				return
			}
		}
	}()
	return ctx, cancel
}
