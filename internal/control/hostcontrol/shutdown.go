package hostcontrol

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/evacuation"
)

const (
	// minStayingHostCount is the number of other hosts that a disk needs to keep two copies.
	minStayingHostCount = 2
	// maxPeerQueryCount bounds the hosts that are asked whether they stay.
	maxPeerQueryCount   = 8
	shutdownCallTimeout = time.Second
	// admissionRetryDelay is the mean delay between two attempts of waitUntilAdmitted.
	admissionRetryDelay = 400 * time.Millisecond
	shutdownLogInterval = 5 * time.Second
	// signalSpreadTime is the time in which the signals of one command are expected to reach all agents.
	signalSpreadTime = time.Second
	// clusterStopTimeout is the longest wait for the second signal of a cluster that is being stopped.
	clusterStopTimeout = 30 * time.Second
	// releaseTimeout is the longest wait of a drained host for its release.
	releaseTimeout = 20 * time.Second
)

// DrainForShutdown drains the host, without persisting that, and returns nil when the agent can exit
// unnoticed: no guest runs here, no gateway sends here, no group has a voter here, and no disk waits for this host before
// it acknowledges a write. The disk controllers release a replica only when two other copies are
// complete. This does not wait for the third copy: the host keeps its files, and needs only the
// changed blocks when it returns. A revoked host does not return, and waits for its release.
//
// timeout acts like a notice: guests that have not left by then are stopped, so that they restart
// elsewhere without waiting for failure detection. The error then says what remained.
func (c *Controller) DrainForShutdown(ctx context.Context, timeout time.Duration) error {
	if c.isOnlyAgent() {
		c.Logger.Warn("no other agent is known, so nothing can leave this host")
		return nil
	}
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	c.waitUntilAdmitted(ctx, timeout/2)
	// The groups would remove a host that announces a drain, even if it exits at once.
	if err := ctx.Err(); errors.Is(err, context.Canceled) {
		return fmt.Errorf("the drain ended before it began: %w", err)
	}
	earlierShutdownCount := c.Supervisor.CountDeadlineShutdowns()
	if !c.getInputs().isRevoked() {
		c.Disks.ExpectReturn()
	}
	c.ApplyChange(Change{exitDeadline: deadline})
	defer c.outbox.waitUntilReplicated(ctx)
	defer c.reportRelease(ctx)
	releasedDisks, lastLog, lateGuestCount := map[ids.VMID]bool{}, time.Now(), 0
	for {
		guestCount := len(c.Supervisor.ListInstances())
		if time.Until(deadline) > evacuation.StopMargin {
			lateGuestCount = guestCount + c.Supervisor.CountDeadlineShutdowns() - earlierShutdownCount
		}
		voterCount, diskCount := c.countVoters(), c.countRecordedReplicas(ctx, releasedDisks)
		guestCount += len(c.Standby.ListPinnedCopies()) // A saved state ends with the agent too.
		if guestCount+voterCount+diskCount == 0 && lateGuestCount > 0 {
			return fmt.Errorf("%d guests had not left within the drain timeout of %v; those that were stopped restart elsewhere", lateGuestCount, timeout)
		} else if guestCount+voterCount+diskCount == 0 {
			for c.IsForwarding() && workqueue.SleepWhileActive(ctx, releasePollInterval) {
			}
			c.waitUntilDiscarded(ctx)
			return nil
		}
		if guestCount+diskCount == 0 {
			// Only votes remain. A group without a successor keeps them until the deadline.
			c.ApplyChange(Change{exitDeadline: time.Now()})
		}
		if time.Since(lastLog) >= shutdownLogInterval {
			lastLog = time.Now()
			c.Logger.Info("draining before exit", "guests", guestCount, "voters", voterCount, "disk_replicas", diskCount, "time_left", time.Until(deadline).Round(time.Second))
		}
		if err := workqueue.Sleep(ctx, releasePollInterval); err != nil {
			return fmt.Errorf("the drain ended with %d guests, %d Raft voters and %d disk replicas on this host: %w", guestCount, voterCount, diskCount, err)
		}
	}
}

// waitUntilDiscarded lets a revoked host that has drained be released, and store and spread the revocation of its
// identity. Its data directory will be abandoned.
func (c *Controller) waitUntilDiscarded(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	for c.getInputs().isRevoked() && workqueue.Sleep(ctx, releasePollInterval) == nil {
		if c.isReleaseReported.Load() {
			_ = workqueue.Sleep(ctx, discardLeadTime) // The agent exits in either case.
			return
		}
	}
}

// isOnlyAgent also asks the local groups, because the gossip of an agent that has just started lists nobody.
func (c *Controller) isOnlyAgent() bool {
	isOther := func(host ids.HostID) bool { return host != c.Transport.GetHost() }
	return len(c.listOtherAgents()) == 0 &&
		!slices.ContainsFunc(c.Groups.ListLocalGroups(), func(info multiraft.GroupInfo) bool { return slices.ContainsFunc(info.Voters, isOther) })
}

func (c *Config) listOtherAgents() []membership.Member {
	return slices.DeleteFunc(slices.Clone(c.Members.ListMembers()), func(member membership.Member) bool {
		return member.Role != membership.RoleAgent || member.ID == c.Transport.GetHost()
	})
}

// waitUntilAdmitted delays the drain while it would leave disks with one copy, which is the case
// when another of three hosts is restarting. A host sets isRequestingExit before it asks the others,
// so two hosts never both count each other as staying. The random delay breaks ties.
func (c *Controller) waitUntilAdmitted(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	minStayingCount := c.waitForClusterStop(ctx, min(clusterStopTimeout, timeout/2))
	for attempt := 0; !c.GetState().IsLeaving(); attempt++ {
		c.isRequestingExit.Store(true)
		copyCount := c.countRequiredAgents()
		requiredCount := max(copyCount, minStayingCount)
		if stayingCount, _ := c.countAgents(ctx, requiredCount); stayingCount >= requiredCount && c.hasRedundancy(copyCount) {
			return
		}
		c.isRequestingExit.Store(false)
		if attempt == 0 {
			c.Logger.Info("delaying the drain until enough other agents stay and hold complete disk copies", "required", requiredCount, "timeout", timeout)
		}
		if workqueue.Sleep(ctx, rand.N(2*admissionRetryDelay)) != nil {
			return
		}
	}
}

// waitForClusterStop delays the drain while so many agents exit that the groups would shrink. After a stop in that
// state, every group would depend on the same few hosts. If all agents exit, it returns the number that must stay
// when they take turns, and otherwise zero.
func (c *Controller) waitForClusterStop(ctx context.Context, timeout time.Duration) (minStayingCount int) {
	c.isRequestingExit.Store(true)
	deadline := time.Now().Add(timeout)
	for !c.GetState().IsLeaving() && time.Until(deadline) >= signalSpreadTime && workqueue.Sleep(ctx, signalSpreadTime) == nil {
		stayingCount, exitingCount := c.countAgents(ctx, placement.DefaultGroupSize)
		if stayingCount == 0 {
			minStayingCount = max(minStayingCount, min(exitingCount, placement.DefaultGroupSize))
		}
		hasFullGroups := 1+stayingCount+exitingCount >= placement.DefaultGroupSize
		if exitingCount == 0 || stayingCount >= placement.DefaultGroupSize || stayingCount > 0 && !hasFullGroups {
			break
		}
	}
	return minStayingCount
}

// countRequiredAgents is less than minStayingHostCount only if the cluster never had that many other
// hosts for the local disks, or if the host holds no disk.
func (c *Controller) countRequiredAgents() int {
	requiredCount := 1
	for _, disk := range c.Disks.GetUsage().Replicas {
		record, _, _ := diskrecord.Type.GetLocal(c.Groups, disk)
		requiredCount = max(requiredCount, len(record.Replicas)+len(record.FormerHosts)-1)
	}
	return min(requiredCount, minStayingHostCount)
}

// hasRedundancy reports whether every local disk and group already has requiredCount members on other
// hosts. It is not enough that a restarted host answers: until the leaders have added it again, they
// take the cluster for a smaller one and would settle for one copy.
func (c *Controller) hasRedundancy(requiredCount int) bool {
	local := c.Transport.GetHost()
	isShort := func(hosts []ids.HostID) bool {
		return slices.Contains(hosts, local) && requiredCount > len(slices.DeleteFunc(slices.Clone(hosts), func(host ids.HostID) bool {
			return host == local || !c.isStayingPeer(host)
		}))
	}
	return !slices.ContainsFunc(c.Groups.ListLocalGroups(), func(info multiraft.GroupInfo) bool {
		if info.Group.Kind == ids.KindDisk {
			if record, _, _ := diskrecord.Type.GetLocal(c.Groups, ids.VMID(info.Group.Key)); !record.Deleted && isShort(record.ListCompleteHosts()) {
				return true
			}
		}
		return isShort(info.Voters)
	})
}

// countAgents asks a sample of the other agents, until sufficientCount of them stay. One that leaves for another
// reason than its agent's exit is in neither count.
func (c *Controller) countAgents(ctx context.Context, sufficientCount int) (stayingCount, exitingCount int) {
	ctx, cancel := context.WithTimeout(ctx, shutdownCallTimeout)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	agents, queryCounts := c.listOtherAgents(), map[bool]int{}
	for _, index := range rand.Perm(len(agents)) {
		// Leaving agents have their own limit, so that they displace no others from the sample.
		agent := agents[index]
		isLeaving := hoststate.FromGossip(agent).IsLeaving()
		if queryCounts[isLeaving]++; queryCounts[isLeaving] > maxPeerQueryCount {
			continue
		}
		calls.Go(func() {
			status, err := StatusMethod.Call(ctx, c.Transport, agent.ID, StatusRequest{})
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err != nil || status.Revoked:
			case status.RequestingExit:
				exitingCount++
			case !status.Draining && !isLeaving:
				if stayingCount++; stayingCount >= sufficientCount {
					cancel()
				}
			}
		})
	}
	calls.Wait()
	return stayingCount, exitingCount
}

func (c *Controller) countVoters() (voterCount int) {
	for _, info := range c.Groups.ListLocalGroups() {
		if info.IsLeader || slices.Contains(slices.Concat(info.Voters, info.OutgoingVoters), c.Transport.GetHost()) {
			voterCount++
		}
	}
	return voterCount
}

// countRecordedReplicas counts the local replicas that their disks' records may still name, and adds
// the others to released.
func (c *Controller) countRecordedReplicas(ctx context.Context, released map[ids.VMID]bool) (replicaCount int) {
	disks := slices.DeleteFunc(c.Disks.GetUsage().Replicas, func(disk ids.VMID) bool { return released[disk] })
	isReleased := make([]bool, len(disks))
	var reads sync.WaitGroup
	for index, disk := range disks {
		reads.Go(func() { isReleased[index] = c.recordedDisks.confirmRemoval(ctx, disk) })
	}
	reads.Wait()
	for index, disk := range disks {
		if released[disk] = isReleased[index]; !isReleased[index] {
			replicaCount++
		}
	}
	return replicaCount
}
