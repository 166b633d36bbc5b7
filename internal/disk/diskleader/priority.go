package diskleader

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/diskrecord"
)

const (
	// lateReplicaDelay is the wait for late replicas per step of the overload factor.
	lateReplicaDelay   = 2 * time.Second
	maxLateReplicaWait = 2 * time.Minute
	// minWitnessedSilence lets every host send a heartbeat after the leader has regained contact with a majority.
	minWitnessedSilence = 2 * workqueue.TickInterval
)

// choosePriority returns the priority of a pass. It needs no poll. owner is the state of the writer's host.
func (o observation) choosePriority(owner hoststate.State) retry.Priority {
	lasting := o.selectReplicas(func(r replicaObservation) bool { return r.Complete && r.state.IsStable() })
	isOpen, hasUnstableHost := o.record.Log.IsOpen(), slices.ContainsFunc(o.replicas, func(r replicaObservation) bool { return !r.state.IsStable() })
	switch {
	case len(lasting) < diskrecord.MinCopyCount, isOpen && !o.record.IsLogWritable():
		return retry.PriorityCritical
	case hasUnstableHost, isOpen && owner.IsFailed(), len(o.listKeptHosts()) < diskrecord.MinCopyCount:
		return retry.PriorityRepair
	}
	return retry.PriorityDeferrable
}

// lacksOnlyLateReplicas reports whether the disk lacks replicas, and would not if its lagging and silent ones answered again.
func (o observation) lacksOnlyLateReplicas() bool {
	mayReturn := o.selectReplicas(func(r replicaObservation) bool {
		r.IsLagging = false
		return r.isWritable() && !r.state.IsLeaving()
	})
	return o.countMissingReplicas() > 0 && len(mayReturn) >= diskrecord.TargetReplicaCount
}

// lateness is what the leader knows of its own ability to hear the late replicas of a disk.
type lateness struct {
	overloadFactor int
	isSlow         bool
	// silence is the longest effective one among the suspect replicas, and witnessedSilence the longest witnessed one.
	silence, witnessedSilence time.Duration
}

// computeWait returns how long an addition waits for late replicas, which an overloaded leader cannot tell from failed ones.
func (l lateness) computeWait() time.Duration {
	wait, lacksMajority := time.Duration(l.overloadFactor-1)*lateReplicaDelay, l.silence >= liveness.SuspectTimeout && l.witnessedSilence < minWitnessedSilence
	switch {
	case l.witnessedSilence >= max(wait, liveness.FailureTimeout):
		return 0
	case lacksMajority, l.isSlow && wait > 0:
		return maxLateReplicaWait
	}
	return wait
}

func (p *replicaPlacer) mustAwaitLateReplicas(o observation, voters []ids.HostID) bool {
	l := lateness{
		// The limit of an idle host has had no step to judge.
		overloadFactor: max(p.Node.Groups.GetWorkLimit().GetOverloadFactor(), p.Node.Transport.GetCongestion().DelayFactor),
		isSlow:         p.Node.Hosts.GetState(p.Node.Transport.GetHost()).IsSlow(),
	}
	for _, r := range o.selectReplicas(func(r replicaObservation) bool { return r.state.IsSuspect() }) {
		l.silence = max(l.silence, p.Node.Hosts.Liveness.GetStatus(r.Host).EffectiveSilence)
		l.witnessedSilence = max(l.witnessedSilence, p.Node.Hosts.Liveness.GetWitnessedSilence(r.Host, voters))
	}
	isLate := o.lacksOnlyLateReplicas()
	return !hasLasted(&p.lateTime, isLate, l.computeWait()) && isLate
}
