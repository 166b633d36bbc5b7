package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/apiserver"
	"evac/internal/operator/rollout"
)

// rolloutCluster has running VMs of the image "v1", and the image "v2". Both are zeros.
//
// It tells the oracle what a rollout does to a disk. So a guest that boots after a rollout finds a violation in any block
// of its predecessor, and one that boots after a rollback or an undo in any acknowledged write that is missing.
type rolloutCluster struct {
	*Cluster
	apiHost *Host
	api     *client.Client
	names   []string

	mu      sync.Mutex
	records map[string]vmrecord.Record
	// savedDisks has the model of each snapshot, and undoneSnapshots the snapshot of each VM's latest rollout to an image.
	savedDisks      map[string]diskModel
	undoneSnapshots map[string]string
	maxActiveCount  int
}

func runRolloutCluster(t *testing.T, seed uint64, vmCount int, test func(*rolloutCluster)) {
	t.Parallel()
	RunCluster(t, Options{Seed: seed, HasObjectStore: true}, func(t *testing.T, c *Cluster) {
		r := &rolloutCluster{Cluster: c, apiHost: getAPIHost(c), records: map[string]vmrecord.Record{}, savedDisks: map[string]diskModel{}, undoneSnapshots: map[string]string{}}
		r.api = startAPINetwork(c).newClient(&sendGate{}, r.apiHost)
		for _, name := range []string{"v1", "v2"} {
			stream, err := r.api.ImportImage(t.Context())
			c.RequireNoError(err)
			c.RequireNoError(stream.Send(&evacv1.ImportImageRequest{Name: name, SizeBytes: 4096, ZeroBytes: 4096}))
			c.RequireNoError(getError(stream.CloseAndReceive()))
		}
		for index := range vmCount {
			r.names = append(r.names, fmt.Sprint("vm-", index))
			c.RequireNoError(r.apiHost.CreateVM(&evacv1.VMSpec{Name: r.names[index], Image: "v1"}))
		}
		c.WaitUntilConverged()
		time.Sleep(10 * time.Second)
		for _, host := range c.ListHosts() {
			r.watchHost(host)
		}
		test(r)
		restoreCluster(c)
	})
}

func (r *rolloutCluster) watchHost(host *Host) {
	groups := host.GetNode().Groups
	groups.OnChange(ids.KindVM, func(group ids.GroupID) {
		if record, _, exists := vmrecord.Type.GetLocal(groups, ids.VMID(group.Key)); exists {
			r.observeRecord(record)
		}
	})
}

func (r *rolloutCluster) observeRecord(record vmrecord.Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	name, current := record.Spec.Name, record.Rollout
	if current == nil || record.Revision <= r.records[name].Revision {
		return
	}
	r.records[name] = record
	activeCount := 0
	for _, other := range r.records {
		if other.Rollout.IsActive() {
			activeCount++
		}
	}
	r.maxActiveCount = max(r.maxActiveCount, activeCount)
	r.oracle.forEachVM(name, func(vm *vmModel) {
		vm.mayRestart = vm.mayRestart || !record.Booted
		saved, isSaved := r.savedDisks[current.Snapshot]
		switch {
		case current.Source == "" || record.Booted:
		case current.Phase == vmrecord.RolloutRolledBack && isSaved:
			vm.disk = saved
			delete(r.savedDisks, current.Snapshot)
		case current.Phase == vmrecord.RolloutWriting && !isSaved && current.IsUndo:
			r.savedDisks[current.Snapshot], vm.disk = vm.disk, r.savedDisks[r.undoneSnapshots[name]]
		case current.Phase == vmrecord.RolloutWriting && !isSaved:
			r.savedDisks[current.Snapshot], r.undoneSnapshots[name] = vm.disk, current.Snapshot
			vm.disk = diskModel{blocks: slices.Repeat([]blockModel{{epoch: record.Epoch}}, len(vm.disk.blocks)), epoch: vm.disk.epoch}
		}
	})
}

func (r *rolloutCluster) listVMs() (vms []*evacv1.VM) {
	r.WaitUntil(time.Minute, func() error {
		response, err := r.api.ListVMs(r.t.Context(), &evacv1.ListVMsRequest{})
		vms = response.GetVms()
		return err
	})
	return vms
}

// newUpdate returns the rolling update of all VMs to the image "v2", with the changes of editSpec.
func (r *rolloutCluster) newUpdate(policy rollout.Policy, editSpec func(*evacv1.VMSpec)) rollout.Update {
	update := rollout.Update{API: r.api, Policy: policy, Report: func(line string) { r.Logf("%s", line) }}
	update.IsOutdated = func(target rollout.Target, vm *evacv1.VM) bool { return vm.Spec.Image != target.Spec.Image }
	vms := r.listVMs()
	for _, vm := range vms {
		spec := proto.CloneOf(vm.Spec)
		if spec.Image = "v2"; editSpec != nil {
			editSpec(spec)
		}
		update.Targets = append(update.Targets, rollout.Target{VM: vm, Spec: spec})
	}
	update.ID = rollout.ChooseID([]rollout.Entry{{Spec: update.Targets[0].Spec, Members: vms, Outdated: vms}}, time.Now())
	return update
}

func joinResults(results []error, err error) error { return errors.Join(append(results, err)...) }

func (r *rolloutCluster) requireImages(expected ...string) {
	r.t.Helper()
	r.WaitUntil(2*time.Minute, func() error {
		var actual []string
		for _, vm := range r.listVMs() {
			if actual = append(actual, vm.Spec.Image); !rollout.IsRunning(vm) || rollout.IsActive(vm.Rollout) {
				return fmt.Errorf("VM %s is %v (%s), expected it to run", vm.Spec.Name, vm.State, vm.StateReason)
			}
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("the images are %v, expected %v", actual, expected)
		}
		return nil
	})
	time.Sleep(time.Second) // The guests read their disks.
}

func (r *rolloutCluster) listSnapshotNames(name string) (names []string) {
	response, err := r.api.ListSnapshots(r.t.Context(), &evacv1.ListSnapshotsRequest{Name: name})
	r.RequireNoError(err)
	for _, snapshot := range response.Snapshots {
		names = append(names, snapshot.Name)
	}
	return names
}

func (r *rolloutCluster) undoUpdate() error {
	undo, err := rollout.PrepareUndo(r.t.Context(), r.api, r.listVMs())
	r.RequireNoError(err)
	undo.Policy, undo.Report = rollout.Policy{MaxUnavailable: 2}, func(line string) { r.Logf("%s", line) }
	return joinResults(undo.Run(r.t.Context()))
}

// crashHostsAtSteps crashes the leader or the owner of a VM in a rollout up to crashCount times, each at a random change of its record.
func (r *rolloutCluster) crashHostsAtSteps(ctx context.Context, crashCount int) {
	random := r.NewRandom(1)
	for range crashCount {
		var victim *Host
		for name := ""; victim == nil || victim == r.apiHost; {
			if time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond); ctx.Err() != nil {
				return
			}
			name, victim = r.names[random.IntN(len(r.names))], nil
			r.mu.Lock()
			record := r.records[name]
			r.mu.Unlock()
			// The phases with a guest are long, and so are chosen less often.
			if !record.Rollout.IsActive() || record.Booted && random.IntN(200) > 0 {
				continue
			}
			for _, host := range r.ListRunningHosts() {
				if _, info, _ := vmrecord.Type.GetLocal(host.GetNode().Groups, record.ID); info.IsLeader || host.Name == record.Owner.Name && victim == nil {
					victim = host
				}
			}
		}
		victim.Crash()
		time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
		victim.Start()
		r.watchHost(victim)
		time.Sleep(15 * time.Second)
	}
}

// runBesideCrashes returns the result of an update whose first two runs are interrupted.
func (r *rolloutCluster) runBesideCrashes(policy rollout.Policy, editSpec func(*evacv1.VMSpec)) error {
	ctx, cancel := context.WithCancel(r.t.Context())
	var crashes sync.WaitGroup
	defer crashes.Wait()
	defer cancel()
	crashes.Go(func() { r.crashHostsAtSteps(ctx, 3) })
	random := r.NewRandom(2)
	for range 2 {
		runCtx, interrupt := context.WithTimeout(ctx, time.Duration(random.IntN(12000))*time.Millisecond)
		_, _ = r.newUpdate(policy, editSpec).Run(runCtx)
		interrupt()
	}
	return joinResults(r.newUpdate(policy, editSpec).Run(ctx))
}

func forEachRolloutSeed(t *testing.T, vmCount int, test func(*rolloutCluster)) {
	t.Parallel()
	for offset := range uint64(getSetting(t, "EVAC_ROLLOUT_SEED_COUNT", 2)) {
		seed := getFirstSeed(t) + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRolloutCluster(t, seed, vmCount, test) })
	}
}

func TestRolloutAndItsUndoOutlastCrashesAndInterruptions(t *testing.T) {
	forEachRolloutSeed(t, 5, func(r *rolloutCluster) {
		before := r.listVMs()
		r.RequireNoError(r.runBesideCrashes(rollout.Policy{MaxUnavailable: 2, DrainTimeout: time.Minute}, nil))
		r.requireImages("v2", "v2", "v2", "v2", "v2")
		for index, vm := range r.listVMs() {
			if snapshots := r.listSnapshotNames(vm.Spec.Name); vm.Id != before[index].Id || vm.Address != before[index].Address || len(snapshots) != 1 {
				r.t.Errorf("the VM is %v with the snapshots %v, expected the ID and the address of %v, and one snapshot", vm, snapshots, before[index])
			}
		}
		r.RequireNoError(r.undoUpdate())
		r.requireImages("v1", "v1", "v1", "v1", "v1")
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.maxActiveCount != 2 {
			r.t.Errorf("up to %d VMs were in a rollout, expected 2", r.maxActiveCount)
		}
	})
}

// addFailingProbe relies on simulated guests answering no packet.
func addFailingProbe(spec *evacv1.VMSpec) {
	spec.Probe = apiserver.ConvertProbe(vmrecord.Probe{Port: 80, FailureTimeout: 2 * time.Second, StartTimeout: 10 * time.Second})
}

func TestGuestThatNeverBecomesReadyIsRolledBackWithItsDataDespiteCrashes(t *testing.T) {
	forEachRolloutSeed(t, 3, func(r *rolloutCluster) {
		if err := r.runBesideCrashes(rollout.Policy{MaxUnavailable: 3, DrainTimeout: time.Second}, addFailingProbe); err == nil || !strings.Contains(err.Error(), "probe_failure") {
			r.t.Fatalf("the update returned %v, expected the failure of the probe", err)
		}
		r.requireImages("v1", "v1", "v1")
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.maxActiveCount != 1 {
			r.t.Errorf("up to %d VMs were in a rollout, expected 1", r.maxActiveCount)
		}
	})
}

func TestRolloutKeepsAFailedGuestUntilItsUndo(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 2, func(r *rolloutCluster) {
		for range 2 {
			if err := joinResults(r.newUpdate(rollout.Policy{MaxUnavailable: 2, KeepsFailed: true}, addFailingProbe).Run(r.t.Context())); !errors.Is(err, rollout.ErrSkipped) {
				r.t.Fatalf("the update returned %v, expected a skipped VM", err)
			}
		}
		r.RequireNoError(r.undoUpdate())
		r.requireImages("v1", "v1")
	})
}

func TestRolloutWithoutAnObjectStoreLeavesTheDiskAndRefusesOtherChanges(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		update, result := r.newUpdate(rollout.Policy{MaxUnavailable: 1}, nil), make(chan error)
		r.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		go func() { result <- joinResults(update.Run(r.t.Context())) }()
		time.Sleep(10 * time.Second)
		requireErrorCode(r.Cluster, connect.CodeFailedPrecondition, getError(r.api.StartVM(r.t.Context(), &evacv1.StartVMRequest{Name: subjectVM})))
		if err := <-result; err == nil || !strings.Contains(err.Error(), "rolled back") {
			r.t.Errorf("the update returned %v, expected a rollback", err)
		}
		r.bucket.SetFaults(objectstoretest.Faults{})
		r.requireImages("v1")
	})
}

func TestUndoIsRepeatedAfterItsFailure(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 2, func(r *rolloutCluster) {
		r.RequireNoError(joinResults(r.newUpdate(rollout.Policy{MaxUnavailable: 1}, nil).Run(r.t.Context())))
		r.bucket.SetFaults(objectstoretest.Faults{IsDown: true})
		if err := r.undoUpdate(); err == nil || !strings.Contains(err.Error(), "rolled back") {
			r.t.Fatalf("the undo returned %v, expected a rollback", err)
		}
		r.bucket.SetFaults(objectstoretest.Faults{})
		r.requireImages("v2", "v2")
		r.RequireNoError(r.undoUpdate())
		r.requireImages("v1", "v1")
	})
}

func TestSnapshotThatAnUndoRestoresCannotBeDeleted(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		r.RequireNoError(joinResults(r.newUpdate(rollout.Policy{MaxUnavailable: 1}, nil).Run(r.t.Context())))
		deletion := &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: readSubjectVM(r.Cluster, r.api).Rollout.Snapshot}
		r.RequireNoError(getError(r.api.UndoRollout(r.t.Context(), &evacv1.UndoRolloutRequest{Name: subjectVM, DrainTimeout: durationpb.New(time.Hour)})))
		requireErrorCode(r.Cluster, connect.CodeFailedPrecondition, getError(r.api.DeleteSnapshot(r.t.Context(), deletion)))
		r.requireImages("v1")
	})
}

func TestUndoCancelsARolloutInEachPhase(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		r.bucket.SetFaults(objectstoretest.Faults{Latency: 200 * time.Millisecond})
		for phase := evacv1.RolloutPhase_ROLLOUT_PHASE_DRAINING; phase <= evacv1.RolloutPhase_ROLLOUT_PHASE_VERIFYING; phase++ {
			spec := r.newUpdate(rollout.Policy{}, nil).Targets[0].Spec
			r.RequireNoError(getError(r.api.BeginRollout(r.t.Context(), &evacv1.BeginRolloutRequest{Spec: spec, RolloutId: "a", DrainTimeout: durationpb.New(time.Hour)})))
			for readSubjectVM(r.Cluster, r.api).Rollout.Phase < phase {
				time.Sleep(50 * time.Millisecond)
			}
			response, err := r.api.UndoRollout(r.t.Context(), &evacv1.UndoRolloutRequest{Name: subjectVM})
			if r.RequireNoError(err); response.Vm.Rollout.Undo {
				r.t.Fatalf("the undo in phase %v returned %v, expected a cancellation", phase, response.Vm.Rollout)
			}
			if r.requireImages("v1"); phase == evacv1.RolloutPhase_ROLLOUT_PHASE_DRAINING {
				requireBootCount(r.Cluster, subjectVM, 1)
			}
		}
		r.bucket.SetFaults(objectstoretest.Faults{})
	})
}

func TestUndoCancelsARolloutThatBeginsAfterIt(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 2, func(r *rolloutCluster) {
		update := r.newUpdate(rollout.Policy{MaxUnavailable: 1}, nil)
		late := update.Targets[1]
		update.Targets = update.Targets[:1]
		r.RequireNoError(joinResults(update.Run(r.t.Context())))
		undo, err := rollout.PrepareUndo(r.t.Context(), r.api, r.listVMs())
		r.RequireNoError(err)
		r.RequireNoError(getError(r.api.BeginRollout(r.t.Context(), &evacv1.BeginRolloutRequest{Spec: late.Spec, RolloutId: update.ID, DrainTimeout: durationpb.New(time.Hour)})))
		undo.Policy, undo.Report = update.Policy, update.Report
		r.RequireNoError(joinResults(undo.Run(r.t.Context())))
		r.requireImages("v1", "v1")
		requireBootCount(r.Cluster, late.Spec.Name, 1)
	})
}

func TestUndoOfOneVMWaitsForTheRolloutsOfItsGroup(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 3, func(r *rolloutCluster) {
		update, result := r.newUpdate(rollout.Policy{MaxUnavailable: 1}, nil), make(chan error, 1)
		for _, name := range r.names {
			r.RequireNoError(getError(r.api.SetPendingUpdate(r.t.Context(), &evacv1.SetPendingUpdateRequest{Name: name, RolloutId: update.ID})))
		}
		go func() { result <- joinResults(update.Run(r.t.Context())) }()
		r.WaitUntil(time.Minute, func() error {
			if phase := r.listVMs()[0].Rollout.GetPhase(); phase != evacv1.RolloutPhase_ROLLOUT_PHASE_DONE {
				return fmt.Errorf("the first rollout is in the phase %v", phase)
			}
			return nil
		})
		undo, err := rollout.PrepareUndo(r.t.Context(), r.api, r.listVMs()[:1])
		r.RequireNoError(err)
		undo.Policy, undo.Report = update.Policy, update.Report
		r.RequireNoError(joinResults(undo.Run(r.t.Context())))
		r.Logf("the update has returned %v", <-result) // It fails if its last poll sees the undo.
		if r.requireImages("v1", "v2", "v2"); r.maxActiveCount != 1 {
			t.Errorf("%d VMs were in a rollout at a time, expected 1", r.maxActiveCount)
		}
	})
}

func TestRolloutIsRefusedUnlessItsRollbackCanTakeASnapshot(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		r.RequireNoError(getError(r.api.CreateSnapshot(r.t.Context(), &evacv1.CreateSnapshotRequest{Name: subjectVM, Snapshot: "first"})))
		disk := parseVMID(readSubjectVM(r.Cluster, r.api))
		for index := range diskrecord.MaxPinCount - 2 {
			r.RequireNoError(getError(diskrecord.Type.Propose(r.t.Context(), r.apiHost.GetNode().Groups, disk, diskrecord.AddPin(fmt.Sprint("test-", index), 0))))
		}
		spec := r.newUpdate(rollout.Policy{}, nil).Targets[0].Spec
		requireErrorCode(r.Cluster, connect.CodeResourceExhausted, getError(r.api.BeginRollout(r.t.Context(), &evacv1.BeginRolloutRequest{Spec: spec, RolloutId: "a"})))
		requireBootCount(r.Cluster, subjectVM, 1)
		r.RequireNoError(getError(r.api.DeleteSnapshot(r.t.Context(), &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: "first"})))
		if err := joinResults(r.newUpdate(rollout.Policy{MaxUnavailable: 1}, addFailingProbe).Run(r.t.Context())); err == nil || !strings.Contains(err.Error(), "rolled back") {
			r.t.Fatalf("the update returned %v, expected a rollback", err)
		}
		r.requireImages("v1")
	})
}

func TestDrainingVMMovesLiveAndStopsWithoutClients(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		drainVM := func() {
			r.RequireNoError(getError(r.api.DrainVM(r.t.Context(), &evacv1.DrainVMRequest{Name: subjectVM, Timeout: durationpb.New(time.Hour)})))
		}
		drainVM()
		r.RequireNoError(r.apiHost.StartVM(subjectVM))
		time.Sleep(time.Minute)
		drainVM()
		owner := getVMHosts(r.Cluster, subjectVM).owner
		r.RequireNoError(owner.Revoke(time.Minute))
		time.Sleep(5 * time.Second)
		if vm := readSubjectVM(r.Cluster, r.api); vm.Host == owner.Name || vm.DrainEndTime == nil {
			r.t.Errorf("the VM is %v, expected it to drain on another host than %s", vm, owner.Name)
		}
		requireBootCount(r.Cluster, subjectVM, 1)
		r.setExpectation(subjectVM, expectStopped)
		time.Sleep(5 * time.Second)
		if vm, err := getAPIHost(r.Cluster, owner).GetVM(subjectVM); vm.GetState() != evacv1.VMState_VM_STATE_STOPPED {
			r.t.Errorf("the VM is %v (error: %v), expected it to have stopped", vm, err)
		}
		owner.Terminate()
	})
}

func TestRolloutBeginsNoVMWhileARevokedHostHasOne(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		revoked := getAPIHost(r.Cluster, r.apiHost)
		moveVM(r.Cluster, subjectVM, revoked)
		setCordoned(r.Cluster, true, listOtherHosts(r.Cluster, revoked)...)
		r.RequireNoError(revoked.Revoke(10 * time.Minute))
		update, result := r.newUpdate(rollout.Policy{MaxUnavailable: 1}, nil), make(chan error)
		go func() { result <- joinResults(update.Run(r.t.Context())) }()
		time.Sleep(20 * time.Second)
		if vm := readSubjectVM(r.Cluster, r.api); vm.Host != revoked.Name || vm.Rollout != nil {
			r.t.Errorf("the VM is %v, expected it on %s without a rollout", vm, revoked.Name)
		}
		setCordoned(r.Cluster, false, listOtherHosts(r.Cluster, revoked)...)
		r.RequireNoError(<-result)
		r.requireImages("v2")
		revoked.Terminate()
	})
}
