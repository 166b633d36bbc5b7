package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"evac/internal/base/ids"
	"evac/internal/cluster/hoststate"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/checkpoint"
	"evac/internal/disk/checkpointer"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// A backed replica may need longer for its checkpoint than the last full replica has left. Other hosts then read the objects in
// parallel, and the extents of a damaged one become a first copy. See journal/disks/last-full-replica.md.

const (
	maxVerifierCount = 16
	// maxVerificationCount bounds the objects that a host reads at once for other hosts.
	maxVerificationCount = 2
	// verificationTimeout bounds the read of one object, which takes checkpointer.ObjectLinkTime on an idle link.
	verificationTimeout = 5 * checkpointer.ObjectLinkTime
)

// verifyObjectMethod reads the named object, and reports whether it is missing or damaged.
var verifyObjectMethod = transport.Method[string, bool]{Name: "disk.v4.verify_object", Class: linksched.ClassControl}

// ServeVerifications reads objects for other hosts. getObjectStore returns nil while there is no store.
func ServeVerifications(node diskpeers.Node, getObjectStore func() *objectstore.Store) {
	slots := semaphore.NewWeighted(maxVerificationCount)
	verifyObjectMethod.Handle(node.Transport, func(ctx context.Context, _ ids.HostID, name string) (isLost bool, err error) {
		store := getObjectStore()
		if store == nil {
			return false, checkpointer.ErrNoObjectStore
		}
		if err := slots.Acquire(ctx, 1); err != nil {
			return false, err
		}
		defer slots.Release(1)
		_, err = store.Get(ctx, name, func() (linksched.Class, int) { return linksched.ClassUrgentRepair, copyrank.Second.GetOrder() })
		if objectstore.IsObjectLost(err) {
			return true, nil
		}
		return false, err
	})
}

// objectFindings is what the fills and the verifications of one copy have found in the object store. It is safe for concurrent use.
type objectFindings struct {
	mu sync.Mutex
	// lostBlocks are in objects that were lost at the checkpoint of lostVersion or before.
	lostBlocks  coverage.Set
	lostVersion uint64
	// isVerified has the names of the objects that have been read.
	isVerified map[string]bool
}

func (o *objectFindings) addLostBlocks(version uint64, first, end int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	blocks := coverage.NewSet(first, end, coverage.Interval{Through: coverage.MaxStamp})
	o.lostBlocks, o.lostVersion = o.lostBlocks.Union(blocks), max(o.lostVersion, version)
}

// getLostBlocks forgets the blocks once checkpoints shows that their objects have been replaced.
func (o *objectFindings) getLostBlocks(checkpoints diskrecord.Checkpoints) coverage.Set {
	o.mu.Lock()
	defer o.mu.Unlock()
	if checkpoints.Latest.Version > o.lostVersion && !checkpoints.NeedsRewrite {
		o.lostBlocks = nil
	}
	return o.lostBlocks
}

func (o *objectFindings) markVerified(name string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.isVerified == nil {
		o.isVerified = map[string]bool{}
	}
	o.isVerified[name] = true
}

// listUnverifiedObjects returns the objects with blocks of holes, last first, because a fill begins at the first extents.
func (o *objectFindings) listUnverifiedObjects(manifest checkpoint.Manifest, holes coverage.Set) (objects []checkpoint.Object) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, object := range slices.Backward(manifest.Objects) {
		if !o.isVerified[object.Name] && slices.ContainsFunc(object.Spans, func(span checkpoint.Span) bool {
			return holes.FindBlock(span.First*replicastore.ExtentBlockCount) < span.End*replicastore.ExtentBlockCount
		}) {
			objects = append(objects, object)
		}
	}
	return objects
}

func (o *objectFindings) forgetObjects() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lostBlocks, o.isVerified = nil, nil
}

// VerifyObjects has other hosts read every object that target still needs, if there are such hosts. It continues where the previous call has ended.
// A lost object is in the record, which keeps the full replicas, before its blocks are copied.
func (f *Filler) VerifyObjects(ctx context.Context, target *replicastore.Copy) error {
	record := f.getRecord()
	reader, err := f.checkpoints.OpenCheckpoint(ctx, record.Checkpoints, objectstore.FixedPriority(linksched.ClassUrgentRepair))
	if err != nil {
		return err
	}
	objects := f.objects.listUnverifiedObjects(reader.Manifest, target.GetCoverage(diskrecord.Stamp{}).Holes)
	verifiers := f.chooseVerifiers(record)
	pending := make(chan checkpoint.Object, len(objects))
	for _, object := range objects {
		pending <- object
	}
	close(pending)
	errs := make([]error, len(verifiers))
	var calls sync.WaitGroup
	for index, host := range verifiers {
		calls.Go(func() {
			for object := range pending {
				if errs[index] = f.verifyObject(ctx, host, record.Checkpoints.Latest.Version, object); errs[index] != nil {
					return
				}
			}
		})
	}
	calls.Wait()
	return errors.Join(errs...)
}

// chooseVerifiers returns a random sample of the staying hosts. Those with a replica are busy with their own fills.
func (f *Filler) chooseVerifiers(record diskrecord.Record) (hosts []ids.HostID) {
	members := f.receiver.node.Hosts.ListMembers(func(state hoststate.State) bool { return state.IsStayingAgent() && !state.IsSuspect() })
	members = slices.DeleteFunc(members, func(member membership.Member) bool { return record.HasReplica(member.ID) })
	for _, index := range rand.Perm(len(members))[:min(len(members), maxVerifierCount)] {
		hosts = append(hosts, members[index].ID)
	}
	return hosts
}

func (f *Filler) verifyObject(ctx context.Context, host ids.HostID, version uint64, object checkpoint.Object) error {
	callContext, cancel := f.receiver.node.LimitCall(ctx, host, verificationTimeout)
	defer cancel()
	isLost, err := verifyObjectMethod.Call(callContext, f.receiver.node.Transport, host, object.Name)
	if err != nil {
		return err
	}
	// An object of a checkpoint that has been replaced may have been collected, or belong to the next one too.
	if isLost && f.checkpoints.ReportObjectFailure(ctx, version, objectstore.ErrDamaged) {
		return diskrecord.ErrStaleCheckpoint
	}
	if isLost {
		for _, span := range object.Spans {
			f.objects.addLostBlocks(version, span.First*replicastore.ExtentBlockCount, span.End*replicastore.ExtentBlockCount)
		}
	}
	f.objects.markVerified(object.Name)
	return nil
}
