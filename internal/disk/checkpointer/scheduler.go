package checkpointer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	// PollInterval is the period at which a Scheduler looks for work without an event.
	PollInterval = time.Second
	// defaultInterval bounds how long a write stays out of the object store.
	defaultInterval = time.Minute
	// The deltas of a host's replicas together take deltaLinkTime of its link. Each has a share within these bounds.
	deltaLinkTime      = 2 * time.Second
	minDeltaShareBytes = 64 << 10
	maxDeltaShareBytes = 64 << 20
	// maxUploadCount bounds the memory of the objects in flight.
	maxUploadCount = 3
	// substitutionDelay is how long an upload is overdue before the other replicas ask whether it fails.
	substitutionDelay = 10 * time.Second
)

// Config configures a Scheduler.
type Config struct {
	// Interval is the time after which even a small delta is uploaded. Zero selects a minute.
	Interval time.Duration
	// ScrubInterval is that of the local replicas, and must be positive. A scrub of a checkpoint takes four.
	ScrubInterval time.Duration
	// FindDisk returns the result of NewDisk for a local replica, or nil.
	FindDisk func(ids.VMID) *Disk
	// Failpoints is nil unless failpoints are enabled.
	Failpoints *failpoint.Set
}

// Scheduler is the state that the checkpoints of a host's replicas share.
type Scheduler struct {
	client *Client
	config Config
	wake   workqueue.Signal
	tasks  sync.WaitGroup
	// reservations has one element for each direction of the link.
	reservations []*linksched.Reservation

	uploadCount, scrubCount atomic.Int32
	// isMigrating reports that guest memory has lately left or reached the host.
	isMigrating atomic.Bool
	// isBehind reports that the uploads have reserved the link.
	isBehind       atomic.Bool
	committedCount atomic.Int64
	// deltaShareBytes is the size of the writes after a checkpoint at which the next one is due.
	deltaShareBytes atomic.Int64
}

// NewScheduler returns a scheduler, which answers the requests of clients from then on.
func NewScheduler(client *Client, config Config) *Scheduler {
	s := &Scheduler{client: client, config: config, wake: workqueue.NewSignal()}
	link := client.node.Transport.GetScheduler()
	s.reservations = []*linksched.Reservation{link.NewReservation(linksched.Egress), link.NewReservation(linksched.Ingress)}
	checkpointMethod.Handle(client.node.Transport, s.handleCheckpoint)
	return s
}

func (s *Scheduler) handleCheckpoint(ctx context.Context, _ ids.HostID, disk ids.VMID) (uint64, error) {
	d := s.config.FindDisk(disk)
	if d == nil {
		return 0, fmt.Errorf("disk %s: %w", disk, replicastore.ErrNotFound)
	} else if !s.client.HasObjectStore() {
		return 0, ErrNoObjectStore
	}
	uploaded, _, err := d.uploadCheckpoint(ctx, true)
	if err == nil { // The checkpoint may share a lost object with its predecessors.
		err = d.ConfirmCheckpoint(ctx)
	}
	return uploaded.Version, err
}

// Run calls poll, which should call StartDueTasks, every PollInterval and after each task. It returns once ctx and all tasks have ended.
func (s *Scheduler) Run(ctx context.Context, poll func(context.Context)) {
	defer s.tasks.Wait()
	link, migratedBytes, migrationTime := s.client.node.Transport.GetScheduler(), int64(0), time.Time{}
	for s.wake.Wait(ctx, workqueue.AlignDelay(PollInterval)) {
		if byteCount := link.GetSentBytes(linksched.ClassMigration) + link.GetReceivedBytes(linksched.ClassMigration); byteCount > migratedBytes {
			migratedBytes, migrationTime = byteCount, time.Now()
		}
		s.isMigrating.Store(time.Since(migrationTime) < 2*PollInterval)
		poll(ctx)
	}
}

// RequestPoll ends the current wait of Run.
func (s *Scheduler) RequestPoll() { s.wake.Notify() }

// StartDueTasks starts uploads, sweeps and scrubs. replicas has every local replica that its record lists.
func (s *Scheduler) StartDueTasks(ctx context.Context, replicas []ReplicaState) {
	replicaCount := int64(max(len(replicas), 1))
	s.deltaShareBytes.Store(max(s.computeLinkBytes(deltaLinkTime, replicaCount*maxDeltaShareBytes)/replicaCount, minDeltaShareBytes))
	if !s.client.HasObjectStore() {
		s.reserveLink(nil)
		return
	}
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(state ReplicaState) bool {
		return !state.IsCurrent || !s.client.MayUseObjectStore(state.Record)
	})
	s.reserveLink(replicas)
	s.startUploads(ctx, replicas)
	if !s.client.isLeaving() {
		s.startScrubs(ctx, replicas)
	}
}

func (s *Scheduler) computeLinkBytes(duration time.Duration, maxBytes int64) int64 {
	return diskpeers.ComputeLinkBytes(s.client.node.Transport.GetScheduler().GetRate(), duration, maxBytes)
}

// startUploads serves the checkpoints by rank, and then the oldest first.
func (s *Scheduler) startUploads(ctx context.Context, replicas []ReplicaState) {
	ranks := map[*Disk]copyrank.Rank{}
	for _, state := range replicas {
		ranks[state.Disk] = s.client.getRank(state.Record)
	}
	slices.SortFunc(replicas, func(a, b ReplicaState) int {
		return cmp.Or(cmp.Compare(ranks[a.Disk], ranks[b.Disk]), a.Record.Checkpoints.Latest.Time.Compare(b.Record.Checkpoints.Latest.Time))
	})
	for _, state := range replicas {
		if u := &state.Disk.uploader; s.uploadCount.Load() < maxUploadCount && u.task.isReady() && s.isUploadDue(state) {
			s.StartTask(ctx, &u.task, &s.uploadCount, state.Disk.maintainCheckpoints)
		}
	}
}

func (s *Scheduler) isCheckpointDue(state ReplicaState) bool {
	u, checkpoints := &state.Disk.uploader, state.Record.Checkpoints
	deltaBytes, interval := state.Disk.replica.EstimateBytesAfter(checkpoints.Latest.Stamp), cmp.Or(s.config.Interval, defaultInterval)
	isOld := time.Since(checkpoints.Latest.Time).Abs() >= interval && time.Since(u.attemptTime) >= interval
	isUrgent := deltaBytes > 0 && s.client.getRank(state.Record).IsUrgent()
	isOutdated := (deltaBytes > 0 || checkpoints.Latest.IsImporting) && isOld
	mustRewrite := !state.IsBacked && (u.hasExcessGarbage || checkpoints.NeedsRewrite)
	return isUrgent || deltaBytes >= s.deltaShareBytes.Load() || isOutdated || mustRewrite
}

// isUploadDue reports whether maintainCheckpoints has work.
func (s *Scheduler) isUploadDue(state ReplicaState) bool {
	u, checkpoints := &state.Disk.uploader, state.Record.Checkpoints
	preceding := s.client.listPrecedingUploaders(state.Disk.id, state.Record)
	if state.MayBeRolledBack || state.Record.Lost || state.Record.AreCheckpointsBlocked() || !s.isCheckpointDue(state) {
		if u.dueTime = (time.Time{}); len(preceding) == 0 && !state.MayBeRolledBack && u.isSweepDue(checkpoints) {
			return true
		}
		u.task.failure.Store(nil)
		return false
	}
	if u.dueTime.IsZero() || u.dueVersion != checkpoints.GetNextVersion() {
		u.dueTime, u.dueVersion = time.Now(), checkpoints.GetNextVersion()
		if len(preceding) > 0 { // A substitute makes no further attempt while another replica commits checkpoints.
			u.task.failure.Store(nil)
		}
	}
	// An incomplete replica often cannot upload, so it is asked at once.
	isAwaitingAnother := slices.ContainsFunc(state.Record.ListCompleteHosts(), func(host ids.HostID) bool { return slices.Contains(preceding, host) })
	return !isAwaitingAnother || time.Since(u.dueTime) >= substitutionDelay
}

// maintainCheckpoints uploads a checkpoint and sweeps the disk's objects, if those are due.
func (d *Disk) maintainCheckpoints(ctx context.Context) error {
	u, preceding := &d.uploader, d.client.listPrecedingUploaders(d.id, d.replica.GetRecord())
	if d.replica.HasWorkingUploader(ctx, preceding) {
		u.dueTime = time.Now()
		return nil
	}
	if !u.dueTime.IsZero() {
		_, hasExcessGarbage, err := d.uploadCheckpoint(ctx, false)
		if err != nil {
			return fmt.Errorf("upload a checkpoint of disk %s: %w", d.id, err)
		}
		u.attemptTime, u.hasExcessGarbage = time.Now(), hasExcessGarbage
	}
	if record := d.replica.GetRecord(); len(preceding) == 0 && u.isSweepDue(record.Checkpoints) {
		if err := d.sweepObjects(ctx, record); err != nil {
			return fmt.Errorf("collect the objects of disk %s: %w", d.id, err)
		}
		u.sweepTime, u.sweptRevision = time.Now(), record.Checkpoints.Revision
	}
	return nil
}
