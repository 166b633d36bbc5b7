// Package backup builds snapshots and the restore of a lost cluster on the checkpoints of disks.
//
// A snapshot is a pin in its disk's record, and has a copy in its VM's head for a recovery. It ends with its VM, unless a replacement inherits it (inheritance.go). A
// restore copies a checkpoint over a stopped VM's disk as an import: the VM cannot start until it is complete, and
// afterwards depends on no object of the source.
//
// The leader of each VM group takes the scheduled snapshots, verifies all snapshots, and publishes the VM's head; see
// package vmhead. The leader of the settings publishes the images, and deletes the objects of deleted VMs and images.
// Every step is idempotent, so two hosts that both believe that they lead do no harm. Both read back what a restore
// needs, and GetFailure reports what they cannot repair.
//
//	images/index   CBOR of an imageIndex
//	heartbeat      random bytes; see heartbeat.go
//
// # Snapshots
//
//   - A snapshot that overlaps an import is refused. A scheduled snapshot also counts as verified by earlier reads, within
//     one second for each of its MiB and at most 24 hours. The objects of all snapshots and images are listed every hour, and each is read once a day.
//   - After damage is found, a full replica uploads the disk again. That repairs the snapshot if the disk has not been
//     written since. CreateSnapshot does that before a checkpoint gets its name.
//   - A restore first reads every object of the snapshot and uploads the current disk. If the store loses an object during
//     the copy, the restore puts the former content back, unless that had an unreadable block or an unfinished import. The
//     snapshot cannot be deleted while its restore is unfinished. A snapshot that is smaller than the disk leaves the
//     remainder zero.
//   - An export, or a copy to an image, continues even if its snapshot is deleted meanwhile.
//   - A schedule also fails, and is reported, for a VM that was restored into a cluster without a store.
//   - While the store does not answer, a replacement that has already begun waits, and inherited snapshots cannot be listed.
//   - The objects of a deleted VM or an unused deleted image are removed within a minute.
//
// # Restore of a cluster
//
// The restore copies --parallel disks at a time: first those of VMs that request an address, and higher priorities first. A
// repetition overwrites no disk that it has not created. It gives a VM that has not been started the latest spec and the
// latest readable checkpoint, and fails for a started one that lacks either. The copies run during the observation of the heartbeat, which compares no clocks;
// --stopped skips that observation. A VM that does not run a minute after the last copy fails the command.
//
//   - A store that ends each response for an object early, as SeaweedFS does for damage and in an outage, makes that
//     checkpoint unreadable.
//   - A VM that the lost cluster had already restored from its own bucket is skipped without a failure, unless its ID is
//     given.
//   - If an import was unfinished and the checkpoints are of cluster version 2, nothing proves which are complete. The VM
//     gets its last snapshot, or else a checkpoint from before the bucket knew of the import, or else is skipped. Such a
//     checkpoint may also have no time, and is then reported with that of its upload, as "before TIME".
//
// The VM's ID selects a deleted VM with retained objects, which is otherwise listed as skipped, and a VM whose name a newer
// one has taken. A different image under a restored image's name fails the command. A running cluster rewrites its
// heartbeat every 4 s; one of version 3 or earlier has none, so its VMs stay stopped.
//
// The head names the successor of a snapshot before its commit, so the snapshot cannot pass for the latest checkpoint after
// the loss of both manifests. An urgent copy omits that, and the head follows within seconds. Of two histories after two recoveries, the restore
// takes the later checkpoint without a report if the other history has not reached the store since.
//
// # The bucket
//
// The store sees only names and sizes. Beside the objects above, a cluster's directory has:
//   - VM_ID/, with the checkpoints of one disk;
//   - vms/, with the heads, which name the latest checkpoint at most 30 s late;
//   - standby/, with pages in transit; and
//   - cluster, with the cluster's ID.
//
// An object of a checkpoint is deleted once a committed record lists it in neither the latest checkpoint nor a pin, and can
// no longer come to. Without conditional writes a change to a head can be lost, so each collection tests them first, and
// deletes no object of a deleted VM or image unless they are enforced. For GCS the
// condition is x-goog-if-generation-match, which is tested only against an imitation.
//
// The restore reports a VM, does not start it, and fails in these cases. If the old cluster still writes to the bucket, the
// operator turns it off and repeats the restore. If the latest checkpoint is unreadable or incomplete, the VM gets an earlier
// one; after an outage of the store, a repetition replaces that. If the disk's copies diverged after a recovery, it gets the
// last checkpoint, which may lack writes. Without a usable checkpoint it cannot start until a disk is imported. It is skipped
// if its first import was unfinished or its spec is unreadable, becomes NAME-conflict-N if a newer VM has its name, and is
// unchanged if it still exists in this cluster.
package backup

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/provision"
	"evac/internal/disk/objectstore"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// pollInterval is how often a host compares the VMs that it leads with what it has done for them.
	pollInterval       = 2 * time.Second
	collectionInterval = 30 * time.Second
	// stepTimeout bounds a scheduled snapshot or a collection. The next one continues its work.
	stepTimeout = 10 * time.Minute
)

// ErrNotFound is returned for a snapshot, and for a VM or image of another cluster.
var ErrNotFound = wire.NewError("backup.not_found", "not found")

// ErrOutdated is returned for a VM that was created, but does not have its latest checkpoint.
var ErrOutdated = wire.NewError("backup.outdated", "the latest checkpoint cannot be restored")

var (
	metadataPriority = objectstore.FixedPriority(linksched.ClassControl)
	copyPriority     = objectstore.FixedPriority(linksched.ClassRepair)
)

// Config holds the service's dependencies.
type Config struct {
	Transport   *transport.Transport
	Liveness    *liveness.Monitor
	Provisioner *provision.Provisioner
	Objects     *objectstore.Follower
	Logger      *slog.Logger
}

// Service runs until it is closed. Without an object store it only reports the schedules that fail.
type Service struct {
	Config
	cancel                                  context.CancelFunc
	loops                                   sync.WaitGroup
	publishQueue, scheduleQueue, scrubQueue *workqueue.Queue[ids.VMID]
	// scrubSlot is held by the scrub of one checkpoint.
	scrubSlot chan struct{}
	// sourceWatches has a *sourceWatch for each URL and directory that this agent has read as a Source.
	sourceWatches sync.Map

	// mu guards leaderStates, which has the VMs whose groups this host leads.
	mu           sync.Mutex
	leaderStates map[ids.VMID]*leaderState
	// metadata belongs to publishMetadata, and imageScrub to scrubImages.
	metadata   publication
	imageScrub scrubState
	// predecessor belongs to writeHeartbeat.
	predecessor predecessorWatch
	// These belong to collectGarbage. collectionTime is the start of the collectionInterval of its last call.
	collectionTime                  time.Time
	deletionResult, conditionResult taskResult
	unlistedVMs                     map[ids.VMID]unlistedVM
}

// leaderState holds what is known to be done. Each field is accessed only by the handler of one queue.
type leaderState struct {
	head           publication
	divergence     divergenceObservation
	inherited      inheritedSnapshots
	scrub          scrubState
	verification   verificationState
	scheduleResult taskResult
	pruneResult    taskResult
	snapshotTime   time.Time
	schedule       vmrecord.SnapshotSchedule
}

// Start returns a running service.
func Start(config Config) *Service {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{Config: config, cancel: cancel, scrubSlot: make(chan struct{}, 1), imageScrub: newScrubState(), collectionTime: time.Now().Truncate(collectionInterval)}
	s.publishQueue, s.scheduleQueue = s.newQueue("documents", s.publishChangedHead), s.newQueue("snapshots", s.applySchedule)
	s.scrubQueue = s.newQueue("scrubs", s.maintainSnapshots)
	copyMethod.Handle(s.Transport, s.handleCopy)
	verifyMethod.Handle(s.Transport, s.handleVerify)
	findDamageMethod.Handle(s.Transport, s.handleFindDamage)
	s.loops.Go(func() {
		for workqueue.Sleep(ctx, workqueue.AlignDelay(pollInterval)) == nil {
			s.enqueueLedVMs()
		}
	})
	s.startLoop(ctx, pollInterval, func() { s.publishMetadata(ctx) })
	s.startLoop(ctx, heartbeatInterval, func() { s.writeHeartbeat(ctx) })
	s.startLoop(ctx, collectionInterval, func() { s.scrubImages(ctx) })
	s.startLoop(ctx, pollInterval, func() {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		if err := s.collectGarbage(ctx); err != nil {
			s.Logger.Debug("the objects of deleted VMs and images stay until the next pass", "error", err)
		}
	})
	return s
}

// Close waits for the running steps.
func (s *Service) Close() {
	s.cancel()
	s.loops.Wait()
	s.predecessor.watchHost(s.Liveness, 0)
	s.publishQueue.Close()
	s.scheduleQueue.Close()
	s.scrubQueue.Close()
}

func (s *Service) startLoop(ctx context.Context, interval time.Duration, step func()) {
	s.loops.Go(func() {
		for workqueue.Sleep(ctx, workqueue.AlignDelay(interval)) == nil {
			if s.Objects.GetStore() != nil {
				step()
			}
		}
	})
}

func (s *Service) newQueue(name string, handle func(context.Context, vmrecord.Record, *leaderState) error) *workqueue.Queue[ids.VMID] {
	return workqueue.New(s.Logger.With("queue", name), func(ctx context.Context, vm ids.VMID) error {
		record, info, _ := vmrecord.Type.GetLocal(s.Provisioner.Groups, vm)
		s.mu.Lock()
		state := s.leaderStates[vm]
		s.mu.Unlock()
		// A blocked recovery has yet to choose among the sources of the VM, of which the bucket is one.
		isActive := record.ID != 0 && record.Intent != vmrecord.IntentDeleted && record.RecoveryBlock == nil
		if state == nil || !info.IsLeader || !isActive {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, stepTimeout)
		defer cancel()
		return handle(ctx, record, state)
	})
}

func (s *Service) enqueueLedVMs() {
	groups, states, hasStore := s.Provisioner.Groups.ListLocalGroups(), map[ids.VMID]*leaderState{}, s.Objects.GetStore() != nil
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, info := range groups {
		if vm := ids.VMID(info.Group.Key); info.Group.Kind == ids.KindVM && info.IsLeader {
			if states[vm] = s.leaderStates[vm]; states[vm] == nil {
				states[vm] = &leaderState{scrub: newScrubState()}
			}
			s.scheduleQueue.Add(vm) // A restore can bring a schedule into a cluster without a store.
			if hasStore {
				s.publishQueue.Add(vm)
				s.scrubQueue.Add(vm)
			}
		}
	}
	s.leaderStates = states
}
