package conversion

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// The delay between two attempts doubles between these bounds.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// lossTimeout is how long a leader fails to decide before it reports the disk as lost.
	lossTimeout = 30 * time.Second
	// moveDelay is the time in which most disks are decided. No replica moves before.
	moveDelay = 3 * time.Second
	// forkAuditInterval is the period at which a replica that stays unconverted looks for the deletion or the recovery of its disk.
	forkAuditInterval = 10 * time.Second
	// maxConcurrentCount bounds the replicas that a host converts at a time.
	maxConcurrentCount = 4
)

// reportMethod describes the unconverted replica of a disk.
var reportMethod = transport.Method[ids.VMID, Report]{Name: "disk.v4.conversion_report", Class: linksched.ClassControl}

var (
	// errNotConvertible reports that PlanReplica keeps the files as they are.
	errNotConvertible = errors.New("replica may have acknowledged writes that are not in the history of its disk")
	errUndecided      = errors.New("the history of the disk has not been decided")
	errNoRecord       = errors.New("the record of the disk is unreadable")
)

// Config configures a Converter.
type Config struct {
	Node     diskpeers.Node
	Engine   *replicastore.Engine
	Removals removal.Gate
	// HighWaterMarks is what the host has recorded of its replicas outside their directory.
	HighWaterMarks map[ids.VMID]replicastore.Witness
	// TrackReplica is called for each unconverted replica at the start, and again after its conversion.
	TrackReplica func(ids.VMID)
	// Salvaged is notified when an orphan has become a replica of Engine.
	Salvaged workqueue.Signal
	// RankHosts returns usable hosts, best first, for one more replica of a disk.
	RankHosts func(context.Context, placement.DiskRequest) []ids.HostID
}

// Converter converts the replicas of one host, and the records of the groups that it leads.
type Converter struct {
	config      Config
	ctx         context.Context
	cancel      context.CancelFunc
	unsubscribe func()
	slots       *semaphore.Weighted
	goroutines  sync.WaitGroup

	// mu guards the maps, and orders the start of goroutines before the wait in Close.
	mu sync.Mutex
	// ledDisks has the disks for which runRecordConversion runs.
	ledDisks map[ids.VMID]bool
	// heldDisks has the disks for which the goroutine of startReplicaConversion runs.
	heldDisks map[ids.VMID]bool
}

// Start converts in the background until Close.
func Start(config Config) *Converter {
	c := &Converter{config: config, slots: semaphore.NewWeighted(maxConcurrentCount), ledDisks: map[ids.VMID]bool{}, heldDisks: map[ids.VMID]bool{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	reportMethod.Handle(config.Node.Transport, c.handleReport)
	c.startReplicaConversions()
	c.goroutines.Go(func() {
		for config.Salvaged.Wait(c.ctx, 0) {
			c.startReplicaConversions()
		}
	})
	partMethod.Handle(config.Node.Transport, c.handlePart)
	moveMethod.Handle(config.Node.Transport, c.handleMove)
	c.unsubscribe = config.Node.Groups.OnChange(ids.KindDisk, c.handleGroupChange)
	for _, info := range config.Node.Groups.ListLocalGroups() {
		if info.Group.Kind == ids.KindDisk {
			c.handleGroupChange(info.Group)
		}
	}
	return c
}

// startReplicaConversions covers every unconverted replica of the engine.
func (c *Converter) startReplicaConversions() {
	for _, replica := range c.config.Engine.ListReplicas() {
		if disk := replica.GetDisk(); replica.NeedsConversion() {
			c.config.TrackReplica(disk)
			c.startReplicaConversion(disk, func() {})
		}
	}
}

// Close stops all goroutines.
func (c *Converter) Close() {
	c.unsubscribe()
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.goroutines.Wait()
}

func (c *Converter) handleReport(_ context.Context, _ ids.HostID, disk ids.VMID) (Report, error) {
	replica, err := c.config.Engine.GetReplica(disk)
	if errors.Is(err, replicastore.ErrNotFound) {
		return Report{IsMissing: true}, nil
	} else if err != nil {
		return Report{}, err
	}
	state, err := replica.GetUnconvertedState()
	return Report{State: state, HighWaterMark: c.config.HighWaterMarks[disk]}, err
}

func (c *Converter) handleGroupChange(group ids.GroupID) {
	disk := ids.VMID(group.Key)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isLed := c.getLedRecord(disk); isLed && !c.ledDisks[disk] && c.ctx.Err() == nil {
		c.ledDisks[disk] = true
		c.goroutines.Go(func() { c.runRecordConversion(disk) })
	}
}

// getLedRecord returns the record of disk, and whether the local host must convert it.
func (c *Converter) getLedRecord(disk ids.VMID) (_ diskrecord.Record, isLed bool) {
	record, info, _ := diskrecord.Type.GetLocal(c.config.Node.Groups, disk)
	return record, info.IsLeader && !record.Log.IsEnabled && !record.Deleted
}

func (c *Converter) runRecordConversion(disk ids.VMID) {
	node := c.config.Node
	for delay, startTime := time.Duration(0), time.Now(); workqueue.SleepWhileActive(c.ctx, delay); delay = computeNextDelay(delay) {
		c.mu.Lock()
		record, isLed := c.getLedRecord(disk)
		c.ledDisks[disk] = isLed
		c.mu.Unlock()
		if !isLed {
			return
		}
		decision, err := Decide(record, c.collectReports(disk, record))
		if err == nil {
			_, err = node.ProposeCommand(c.ctx, disk, diskrecord.ConvertRecord(record.GetVersion(), decision.Conversion, decision.IsImporting, decision.AddedHosts))
		} else if !record.Lost && time.Since(startTime) >= lossTimeout {
			node.Logger.Warn("a disk cannot be converted until more of its hosts answer", "disk", disk, "hosts", record.ListHosts(), "error", err)
			_, err = node.ProposeCommand(c.ctx, disk, diskrecord.SetLost(record.GetVersion(), true))
		}
		if err != nil {
			node.Logger.Debug("the conversion of a disk is delayed", "disk", disk, "error", err)
		}
	}
}

func computeNextDelay(delay time.Duration) time.Duration {
	return min(max(2*delay, minRetryDelay), maxRetryDelay)
}

// collectReports asks every agent about a lost disk, because Record.FormerHosts omits the hosts of moved rebuilds and of early removals.
func (c *Converter) collectReports(disk ids.VMID, record diskrecord.Record) map[ids.HostID]Report {
	node, hosts := c.config.Node, slices.Concat(record.ListHosts(), record.FormerHosts)
	if record.Lost {
		hosts = append(hosts, membership.ListAgents(node.Hosts.Members)...)
	}
	reports, _ := diskpeers.CollectResults(c.ctx, slices.Compact(slices.Sorted(slices.Values(hosts))), func(ctx context.Context, host ids.HostID) (Report, error) {
		return diskpeers.CallHost(ctx, node, reportMethod, host, disk)
	}, func(map[ids.HostID]Report) bool { return false })
	return reports
}

// startReplicaConversion runs prepare and then the conversion in the background. It returns false if disk already has one.
func (c *Converter) startReplicaConversion(disk ids.VMID, prepare func()) (isStarted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heldDisks[disk] || c.ctx.Err() != nil {
		return false
	}
	c.heldDisks[disk] = true
	c.goroutines.Go(func() {
		prepare()
		c.runReplicaConversion(disk)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.heldDisks, disk)
	})
	return true
}

func (c *Converter) runReplicaConversion(disk ids.VMID) {
	var move replicaMove
	defer move.watches.SetHosts(c.config.Node.Hosts.Liveness, nil)
	mayMove := false
	for delay, startTime := time.Duration(0), time.Now(); workqueue.SleepWhileActive(c.ctx, delay); {
		// A notice may arrive during the delay, or during a read that times out.
		if mayMove {
			c.saveReplica(disk, &move)
		}
		err := c.convertReplica(disk)
		move.lacksRecord = errors.Is(err, errNoRecord)
		switch mayMove = (move.lacksRecord || errors.Is(err, errUndecided)) && time.Since(startTime) >= moveDelay; {
		case err == nil, errors.Is(err, replicastore.ErrNotFound):
			c.config.TrackReplica(disk)
			return
		case !errors.Is(err, errNotConvertible):
			c.config.Node.Logger.Debug("the conversion of a disk replica is delayed", "disk", disk, "error", err)
			if mayMove {
				c.saveReplica(disk, &move)
			}
			delay = computeNextDelay(delay)
		case delay != forkAuditInterval:
			c.config.Node.Logger.Warn("a disk replica stays unconverted and quarantined", "disk", disk, "error", err)
			delay = forkAuditInterval
		}
	}
}

// convertReplica returns nil once the host has no unconverted replica of disk.
func (c *Converter) convertReplica(disk ids.VMID) error {
	// A replay may have replaced the replica since the last attempt.
	replica, err := c.config.Engine.GetReplica(disk)
	if err != nil || !replica.NeedsConversion() {
		return err
	}
	host := c.config.Node.Transport.GetHost()
	if _, err := replica.GetUnconvertedState(); errors.Is(err, replicastore.ErrIncomplete) {
		return replica.Delete(c.ctx, func(status replicastore.Status) (removal.Permit, error) {
			// The last record of the move may have outlasted its timeout.
			return c.config.Removals.Authorize(removal.NewDiskSubject(disk, host), removal.NeverWritten{Disk: disk, HasProgress: !status.IsArriving})
		})
	}
	record, err := c.config.Node.ReadRecord(c.ctx, disk)
	switch {
	case errors.Is(err, diskprotocol.ErrDiskLost):
		return replica.Delete(c.ctx, func(replicastore.Status) (removal.Permit, error) {
			return c.config.Removals.Authorize(removal.NewDiskSubject(disk, host), removal.Deletion{Group: disk.GetGroup(ids.KindDisk)})
		})
	case err != nil:
		return fmt.Errorf("%w: %w", errNoRecord, err)
	case !record.Log.IsEnabled, record.Log.History.IsUndecided:
		return fmt.Errorf("record of version %s: %w", record.GetVersion(), errUndecided)
	}
	state, err := replica.GetUnconvertedState()
	if err != nil {
		return err
	}
	plan, isConvertible := planForRecord(record, host, state)
	if !isConvertible {
		if !slices.Contains(record.ForkedHosts, host) { // The operator can then see the copy, name it or delete it.
			if _, err := c.config.Node.ProposeCommand(c.ctx, disk, diskrecord.SetForked(record.GetVersion(), host, true)); err != nil {
				return err
			}
		}
		return fmt.Errorf("progress is %s, and the log starts at %s: %w", state.Progress, record.Log.Start, errNotConvertible)
	}
	if err := c.slots.Acquire(c.ctx, 1); err != nil {
		return err
	}
	defer c.slots.Release(1)
	return replica.ConvertToCopy(c.ctx, plan)
}
