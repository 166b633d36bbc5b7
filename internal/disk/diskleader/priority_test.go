package diskleader

import (
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestOnlyFailuresAndDeadlinesMakeAPassUrgent(t *testing.T) {
	lag := func(r *replicaObservation) { r.IsLagging = true }
	suspect := func(r *replicaObservation) { r.state.Reachability = hoststate.Suspect }
	fail := func(r *replicaObservation) { r.state.Reachability = hoststate.Failed }
	revoke := func(r *replicaObservation) { r.state.Departure = hoststate.Terminating }
	loseFiles := func(r *replicaObservation) { r.isMissing = true }
	type faults []func(*replicaObservation)
	for name, test := range map[string]struct {
		faults           faults
		expectedPriority retry.Priority
		isExpectedLate   bool
	}{
		"healthy":         {nil, retry.PriorityDeferrable, false},
		"one lags":        {faults{lag}, retry.PriorityDeferrable, true},
		"one is suspect":  {faults{suspect}, retry.PriorityDeferrable, false},
		"two are late":    {faults{lag, suspect}, retry.PriorityRepair, true},
		"one has failed":  {faults{fail}, retry.PriorityRepair, true},
		"one is revoked":  {faults{revoke}, retry.PriorityRepair, false},
		"one lacks files": {faults{loseFiles, lag}, retry.PriorityRepair, false},
		"last copy":       {faults{revoke, fail}, retry.PriorityCritical, false},
	} {
		var o observation
		for host := range ids.HostID(diskrecord.TargetReplicaCount) {
			o.replicas = append(o.replicas, replicaObservation{Replica: diskrecord.Replica{Host: host + 1, Complete: true}})
		}
		for index, injectFault := range test.faults {
			injectFault(&o.replicas[index])
		}
		if priority, isLate := o.choosePriority(hoststate.State{}), o.lacksOnlyLateReplicas(); priority != test.expectedPriority || isLate != test.isExpectedLate {
			t.Errorf("%s: the priority is %d and lateness %t, expected %d and %t", name, priority, isLate, test.expectedPriority, test.isExpectedLate)
		}
	}
}

func TestAdditionWaitsForLateReplicasOnlyWhileTheLeaderMayMissThem(t *testing.T) {
	const second = time.Second
	for input, expected := range map[lateness]time.Duration{
		{1, false, 0, 0}:                   0,
		{1, true, 0, 0}:                    0,
		{1, false, 2 * second, 2 * second}: 0,
		{1, false, 9 * second, 0}:          maxLateReplicaWait,
		{4, false, 5 * second, 5 * second}: 6 * second,
		{4, true, 5 * second, 5 * second}:  maxLateReplicaWait,
		{4, true, 6 * second, 6 * second}:  0,
		{2, true, 3 * second, 3 * second}:  maxLateReplicaWait,
	} {
		if wait := input.computeWait(); wait != expected {
			t.Errorf("%+v waits %v, expected %v", input, wait, expected)
		}
	}
}
