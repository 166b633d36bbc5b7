// Package diskleader maintains the replicas of the disks whose Raft groups the local host leads.
//
// A controller per disk adds replicas, reports which are complete and which are to leave, deletes those that invariant 7 of
// package diskprotocol permits, trims the ends of earlier logs, closes the log of a dead writer and reports a lost disk.
// It also passes the commit point to replicas outside the log, and moves a fill to a better link and a replica to a better host.
// It never chooses the members of an open log, and moves no blocks. Its decisions are the pure functions of plan.go. Each
// command is a compare-and-swap, so a controller with an outdated record, or a second one, does no harm. A leader that is cut from
// the hosts that its disk needs lets another voter run the controller.
package diskleader

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/multiraft"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/format/wire"
)

// These limit the searches of one host for a better link or placement of the disks that have a lasting copy.
const searchesPerSecond, searchBurstCount = 10, 40

// These limit the attempts of one host to replace replicas that only lag.
const replacementsPerSecond, replacementBurstCount = 2, 10

// budgets are shared by the disks of one host.
type budgets struct{ searches, replacements retry.Budget }

// Config configures a Leader.
type Config struct {
	Node diskpeers.Node
	// RankHosts returns usable hosts, best first, for one more replica of a disk. It may return none.
	RankHosts func(context.Context, placement.DiskRequest) []ids.HostID
	// HasObjectStore reports whether disks get checkpoints.
	HasObjectStore func() bool
}

// Leader runs the controllers of one host. It is safe for concurrent use.
type Leader struct {
	config        Config
	ctx           context.Context
	cancel        context.CancelFunc
	subscriptions []func()
	goroutines    sync.WaitGroup
	budgets       budgets

	// mu guards controllers, and orders the start of goroutines before the wait in Close.
	mu          sync.Mutex
	controllers map[ids.VMID]*controller
}

// Start follows the local disk groups until Close.
func Start(config Config) *Leader {
	l := &Leader{config: config, controllers: make(map[ids.VMID]*controller)}
	l.budgets = budgets{searches: retry.NewBudget(searchesPerSecond, searchBurstCount), replacements: retry.NewBudget(replacementsPerSecond, replacementBurstCount)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	reachMethod.Handle(config.Node.Transport, l.handleReach)
	delegateMethod.Handle(config.Node.Transport, l.handleDelegate)
	config.Node.Transport.HandleMessage(diskprotocol.FillEndMessageName, l.handleFillEnd)
	l.subscriptions = []func(){
		config.Node.Groups.OnChange(ids.KindDisk, l.handleGroupChange), config.Node.Hosts.Liveness.Subscribe(l.handleHostChange),
	}
	for _, info := range config.Node.Groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindDisk {
			l.handleGroupChange(info.Group)
		}
	}
	return l
}

// Close stops all controllers.
func (l *Leader) Close() {
	for _, unsubscribe := range l.subscriptions {
		unsubscribe()
	}
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	l.goroutines.Wait()
}

func (l *Leader) handleGroupChange(group ids.GroupID) {
	disk := ids.VMID(group.Key)
	record, info, _ := diskrecord.Type.GetLocal(l.config.Node.Groups, disk)
	l.mu.Lock()
	defer l.mu.Unlock()
	if running := l.controllers[disk]; running != nil {
		if running.observeGroup(record, info) {
			running.wake.Notify()
		}
	} else if info.IsLeader && l.ctx.Err() == nil {
		l.startControllerLocked(disk)
	}
}

// startControllerLocked returns the controller of disk, which it starts if there is none.
func (l *Leader) startControllerLocked(disk ids.VMID) *controller {
	if l.controllers[disk] == nil {
		started := newController(l.config, disk, l.budgets)
		l.controllers[disk] = started
		l.goroutines.Go(func() { l.runController(started) })
	}
	return l.controllers[disk]
}

// groupState has the parts of a group on which a controller's decisions depend. A writer's commit limit is none of them.
type groupState struct {
	version                        diskrecord.Version
	checkpointRevision             uint64
	isLeader, isDeleted, isEnabled bool
	voters                         string
}

// observeGroup reports whether the group has changed for c. It requires Leader.mu.
func (c *controller) observeGroup(record diskrecord.Record, info multiraft.GroupInfo) (hasChanged bool) {
	previous := c.group
	c.group = groupState{record.GetVersion(), record.Checkpoints.Revision, info.IsLeader, record.Deleted, record.Log.IsEnabled, fmt.Sprint(info.Voters)}
	return c.group != previous
}

func (l *Leader) handleHostChange(host ids.HostID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, running := range l.controllers {
		if running.watches.HasHost(host) {
			running.wake.Notify()
		}
	}
}

func (l *Leader) handleFillEnd(_ ids.HostID, payload []byte) {
	disk, err := wire.Decode[ids.VMID](payload)
	l.mu.Lock()
	defer l.mu.Unlock()
	if running := l.controllers[disk]; err == nil && running != nil {
		running.wake.Notify()
	}
}

func (l *Leader) runController(c *controller) {
	defer c.relocations.Wait()
	defer c.watches.SetHosts(l.config.Node.Hosts.Liveness, nil)
	for {
		if delay, isActive := l.runPass(c); isActive && !c.wake.Wait(l.ctx, delay) || !isActive && l.removeIdleController(c) {
			return
		}
	}
}

func (l *Leader) runPass(c *controller) (delay time.Duration, isActive bool) {
	defer c.node.Groups.GetWorkLimit().AcquireSlot(l.ctx, c.wake, c.classifyPass).Release()
	record, info, isActive := c.getLocalRecord()
	if !isActive {
		return maxPassDelay, c.continueWitnessing(record, info.Voters)
	}
	if delay = c.maintainDisk(l.ctx, record, info.Voters, info.IsLeader); !info.IsLeader {
		delay = min(cmp.Or(delay, delegationLease), delegationLease)
	}
	return delay, true
}

// getLocalRecord also reports whether the local host is to maintain the disk.
func (c *controller) getLocalRecord() (record diskrecord.Record, info multiraft.GroupInfo, isActive bool) {
	record, info, _ = diskrecord.Type.GetLocal(c.node.Groups, c.disk)
	borrowedUntil := c.borrowedUntil.Load()
	isBorrowed := borrowedUntil != nil && time.Now().Before(*borrowedUntil)
	return record, info, (info.IsLeader || isBorrowed) && record.Log.IsEnabled
}

// classifyPass also does the part of a pass that must not wait for a slot.
func (c *controller) classifyPass() retry.Priority {
	record, info, isActive := c.getLocalRecord()
	if !isActive || record.Deleted {
		return retry.PriorityImmediate
	}
	c.followRecord(record, info.Voters)
	return c.observeReplicas(record, nil, nil).choosePriority(c.node.Hosts.GetState(record.Owner))
}

// removeIdleController returns false if the group has changed again.
func (l *Leader) removeIdleController(c *controller) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-c.wake:
		return false
	default:
		delete(l.controllers, c.disk)
		return true
	}
}
