package blockstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A backed replica may need longer for its checkpoint than the last full replica has left. Other hosts then read the objects in parallel,
// and it copies the extents of each damaged one while a source exists. See journal/disks/last-full-replica.md.

const (
	maxVerifierCount = 16
	// maxVerificationCount bounds the objects that a host reads at once for other hosts.
	maxVerificationCount = 2
	// verificationTimeout bounds the read of one object, which takes checkpointer.ObjectLinkTime on an idle link.
	verificationTimeout = 5 * checkpointer.ObjectLinkTime
)

// verifyObjectMethod reads the named object, and reports whether it is missing or damaged.
var verifyObjectMethod = transport.Method[string, bool]{Name: "disk.verify_object", Class: linksched.ClassControl}

func (s *Store) handleVerifyObject(ctx context.Context, _ ids.HostID, name string) (isLost bool, err error) {
	store := s.GetObjectStore()
	if store == nil {
		return false, ErrNoObjectStore
	}
	if err := s.checkpoints.verificationSlots.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.checkpoints.verificationSlots.Release(1)
	_, err = store.Get(ctx, name, func() (linksched.Class, int) { return linksched.ClassUrgentRepair, copyrank.Second.GetOrder() })
	if objectstore.IsObjectLost(err) {
		return true, nil
	}
	return false, err
}

func (s *Store) startVerifications(ctx context.Context, members []localMember) {
	for _, local := range members {
		if b := &local.worker.backing; s.mustVerifyCheckpoint(local) {
			s.checkpoints.StartTask(ctx, &b.verification, nil, local.worker.verifyCheckpoint)
		} else {
			b.verifiedObjects.Clear()
		}
	}
}

// mustVerifyCheckpoint reports whether local is the first lasting replica of a disk whose full replicas all have a deadline.
func (s *Store) mustVerifyCheckpoint(local localMember) bool {
	record := local.record
	lifetime, stable := s.getLongestLifetime(record.ListFullHosts()), filterHosts(record.ListCompleteHosts(), s.isStable)
	isEndangered := lifetime > 0 && lifetime < hoststate.DrainLifetime && !record.Checkpoints.IsSuspended()
	return isEndangered && slices.Index(stable, s.host) == 0 && s.estimateLinkTime(local.status.AbsentExtentCount*extentBytes) > maxAwaitedFillTime
}

// verifyCheckpoint has every object read that the local replica still needs. It continues where the previous call has ended.
func (w *replicaWorker) verifyCheckpoint(ctx context.Context) error {
	s, record := w.store, w.getRecord()
	ctx, cancel := context.WithTimeout(ctx, s.getLongestLifetime(record.ListFullHosts()))
	defer cancel()
	replica, err := s.engine.GetReplica(w.disk)
	if err != nil {
		return err
	}
	absent, err := replica.ListAbsentExtents()
	if err != nil {
		return err
	}
	reader, err := w.checkpoints.OpenCheckpoint(ctx, record.Checkpoints, objectstore.FixedPriority(linksched.ClassUrgentRepair))
	if err != nil {
		return err
	}
	// The local fill begins at the first extents.
	pending := make(chan checkpoint.Object, len(reader.Manifest.Objects))
	for _, object := range slices.Backward(reader.Manifest.Objects) {
		if _, isVerified := w.backing.verifiedObjects.Load(object.Name); !isVerified && len(selectObjectExtents(object, absent)) > 0 {
			pending <- object
		}
	}
	close(pending)
	verifiers := s.chooseVerifiers(record)
	errs := make([]error, len(verifiers))
	var calls sync.WaitGroup
	for index, host := range verifiers {
		calls.Go(func() {
			for object := range pending {
				if errs[index] = w.verifyObject(ctx, host, replica, record.Checkpoints.Latest.Version, object); errs[index] != nil {
					return
				}
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// chooseVerifiers returns a random sample of the staying hosts. Those with a replica are busy with their own fetch.
func (s *Store) chooseVerifiers(record diskrecord.Record) (hosts []ids.HostID) {
	members := s.getHostView().ListMembers(func(state hoststate.State) bool { return state.IsStayingAgent() && !state.IsSuspect() })
	members = slices.DeleteFunc(members, func(member membership.Member) bool { return record.HasReplica(member.ID) })
	for _, index := range rand.Perm(len(members))[:min(len(members), maxVerifierCount)] {
		hosts = append(hosts, members[index].ID)
	}
	return hosts
}

func selectObjectExtents(object checkpoint.Object, extents []int64) (selected []int64) {
	for _, span := range object.Spans {
		first, _ := slices.BinarySearch(extents, span.First)
		end, _ := slices.BinarySearch(extents, span.End)
		selected = append(selected, extents[first:end]...)
	}
	return selected
}

// verifyObject lets host read object. If it is lost, its extents are the last copies of their blocks.
func (w *replicaWorker) verifyObject(ctx context.Context, host ids.HostID, replica *replicastore.Replica, version uint64, object checkpoint.Object) error {
	callCtx, cancel := context.WithTimeout(ctx, verificationTimeout)
	defer cancel()
	isLost, err := verifyObjectMethod.Call(callCtx, w.store.config.Transport, host, object.Name)
	if err == nil && isLost {
		err = w.copyObjectExtents(ctx, replica, object)
		w.checkpoints.ReportObjectFailure(ctx, version, objectstore.ErrDamaged)
	}
	if err == nil {
		w.backing.verifiedObjects.Store(object.Name, nil)
	}
	return err
}

func (w *replicaWorker) copyObjectExtents(ctx context.Context, replica *replicastore.Replica, object checkpoint.Object) error {
	absent, err := replica.ListAbsentExtents()
	if err != nil {
		return err
	}
	return w.copyFromFullReplicas(ctx, replica, selectObjectExtents(object, absent))
}

func (w *replicaWorker) copyFromFullReplicas(ctx context.Context, replica *replicastore.Replica, extents []int64) error {
	s := w.store
	result, statuses := s.surveyReplicas(ctx, w.disk, w.getRecord(), diskrecord.Version{}), map[ids.HostID]replicastore.Status{}
	copier := &extentCopy{worker: w, replica: replica, rank: copyrank.First}
	for _, host := range subtractHosts(result.current, s.host) {
		if status := result.statuses[host]; status.AbsentExtentCount == 0 {
			statuses[host], copier.sources = status, append(copier.sources, copySource{host, status.Generation})
		}
	}
	copier.progressLimits = computeProgressLimits(statuses, result.statuses[s.host])
	return copier.copyExtents(ctx, describeAbsentExtents(extents))
}
