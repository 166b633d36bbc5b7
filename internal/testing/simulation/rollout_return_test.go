package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/operator/rollout"
)

// beginRollout gives VM name its spec with the changes of editSpec, as a part of the update id.
func (r *rolloutCluster) beginRollout(name, id string, editSpec func(*evacv1.VMSpec)) error {
	response, err := r.api.GetVM(r.t.Context(), &evacv1.GetVMRequest{Name: name})
	r.RequireNoError(err)
	spec := proto.CloneOf(response.Vm.Spec)
	editSpec(spec)
	return getError(r.api.BeginRollout(r.t.Context(), &evacv1.BeginRolloutRequest{Spec: spec, RolloutId: id}))
}

func setNewImage(spec *evacv1.VMSpec)  { spec.Image = "v2" }
func doubleMemory(spec *evacv1.VMSpec) { spec.MemoryBytes *= 2 }

func (r *rolloutCluster) waitForPhase(expected evacv1.RolloutPhase) {
	r.t.Helper()
	r.WaitUntil(2*time.Minute, func() error {
		if vm := readSubjectVM(r.Cluster, r.api); vm.Rollout.GetPhase() != expected {
			return fmt.Errorf("the rollout is %s, expected phase %v", rollout.DescribePhase(vm.Rollout), expected)
		}
		return nil
	})
}

func TestUndoRevertsAllRolloutsOfOneUpdate(t *testing.T) {
	t.Parallel()
	for name, isCanceled := range map[string]bool{"done": false, "rolled back": true} {
		t.Run(name, func(t *testing.T) {
			runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
				r.RequireNoError(r.beginRollout(subjectVM, "a", setNewImage))
				r.requireImages("v2")
				if r.RequireNoError(r.beginRollout(subjectVM, "a", doubleMemory)); isCanceled {
					r.waitForPhase(evacv1.RolloutPhase_ROLLOUT_PHASE_VERIFYING)
					r.RequireNoError(getError(r.api.UndoRollout(r.t.Context(), &evacv1.UndoRolloutRequest{Name: subjectVM})))
				}
				r.requireImages("v2")
				r.RequireNoError(r.undoUpdate())
				if r.requireImages("v1"); r.listVMs()[0].Spec.MemoryBytes != DefaultMemoryBytes {
					r.t.Errorf("the spec is %v, expected %d bytes of memory", r.listVMs()[0].Spec, DefaultMemoryBytes)
				}
			})
		})
	}
}

func TestUndoOfOneVMMakesNoEarlierUpdateTheLatest(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 3, func(r *rolloutCluster) {
		r.RequireNoError(r.beginRollout(r.names[0], "a", setNewImage))
		r.RequireNoError(r.beginRollout(r.names[1], "a", setNewImage))
		r.requireImages("v2", "v2", "v1")
		r.RequireNoError(r.beginRollout(r.names[2], "b", setNewImage))
		r.requireImages("v2", "v2", "v2")
		r.RequireNoError(getError(r.api.UndoRollout(r.t.Context(), &evacv1.UndoRolloutRequest{Name: r.names[0]})))
		r.requireImages("v1", "v2", "v2")
		r.RequireNoError(r.undoUpdate())
		r.requireImages("v1", "v2", "v1")
	})
}

func TestRollbackLeavesEarlierChangesPending(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		spec := r.listVMs()[0].Spec
		doubleMemory(spec)
		r.RequireNoError(getError(r.api.UpdateVM(r.t.Context(), &evacv1.UpdateVMRequest{Spec: spec})))
		r.RequireNoError(r.beginRollout(subjectVM, "a", setNewImage))
		r.waitForPhase(evacv1.RolloutPhase_ROLLOUT_PHASE_VERIFYING)
		r.RequireNoError(getError(r.api.UndoRollout(r.t.Context(), &evacv1.UndoRolloutRequest{Name: subjectVM})))
		r.requireImages("v1")
		if vm := r.listVMs()[0]; vm.Spec.MemoryBytes != spec.MemoryBytes || vm.ActiveSpec.GetMemoryBytes() != DefaultMemoryBytes {
			r.t.Errorf("the VM has %d bytes of memory and its guest %d, expected %d and %d", vm.Spec.MemoryBytes, vm.ActiveSpec.GetMemoryBytes(), spec.MemoryBytes, DefaultMemoryBytes)
		}
	})
}

func TestUndoBootsTheFormerResourcesAndLeavesEarlierChangesPending(t *testing.T) {
	const pendingBytes = 1 << 30
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		spec := r.listVMs()[0].Spec
		spec.MemoryBytes = pendingBytes
		r.RequireNoError(getError(r.api.UpdateVM(r.t.Context(), &evacv1.UpdateVMRequest{Spec: spec})))
		r.RequireNoError(r.beginRollout(subjectVM, "a", func(spec *evacv1.VMSpec) { spec.Image, spec.MemoryBytes = "v2", DefaultMemoryBytes }))
		r.requireImages("v2")
		r.RequireNoError(r.undoUpdate())
		r.requireImages("v1")
		if vm := r.listVMs()[0]; vm.Spec.MemoryBytes != pendingBytes || vm.ActiveSpec.GetMemoryBytes() != DefaultMemoryBytes {
			r.t.Errorf("the VM has %d bytes of memory and its guest %d, expected %d and %d", vm.Spec.MemoryBytes, vm.ActiveSpec.GetMemoryBytes(), pendingBytes, DefaultMemoryBytes)
		}
	})
}

func TestRolloutStopsNoGuestForASpecThatFitsNowhere(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		err := r.beginRollout(subjectVM, "a", func(spec *evacv1.VMSpec) { spec.MemoryBytes = 1 << 30 })
		if err == nil || !strings.Contains(err.Error(), "fits on no host") {
			r.t.Errorf("the rollout began with error %v, expected a refusal", err)
		}
		r.requireImages("v1")
		requireBootCount(r.Cluster, subjectVM, 1)
	})
}

// fillerBytes leaves a host 1.5 MiB, of which 1.2 are its evacuation reserve.
const fillerBytes = 13 << 19

// fillOtherHosts gives each host but that of the subject VM a VM of fillerBytes.
func (r *rolloutCluster) fillOtherHosts() {
	for index := range len(r.ListHosts()) - 1 {
		r.RequireNoError(r.apiHost.CreateVM(&evacv1.VMSpec{Name: fmt.Sprint("filler-", index), MemoryBytes: fillerBytes}))
	}
}

func TestRolloutReturnsAVMToTheEvacuationReserve(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		r.fillOtherHosts()
		formerHost := readSubjectVM(r.Cluster, r.api).Host
		r.RequireNoError(getError(r.api.DrainHost(r.t.Context(), &evacv1.DrainHostRequest{Name: formerHost})))
		r.WaitUntil(time.Minute, func() error {
			if vm := readSubjectVM(r.Cluster, r.api); vm.Host == formerHost || vm.State != evacv1.VMState_VM_STATE_RUNNING {
				return fmt.Errorf("the VM is %v on host %s, expected another host", vm.State, vm.Host)
			}
			return nil
		})
		r.RequireNoError(r.beginRollout(subjectVM, "a", setNewImage))
		r.waitForPhase(evacv1.RolloutPhase_ROLLOUT_PHASE_DONE)
	})
}

func TestNewVMTakesNoMemoryFromARollout(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		r.fillOtherHosts()
		r.bucket.SetFaults(objectstoretest.Faults{Latency: time.Second})
		r.RequireNoError(r.beginRollout(subjectVM, "a", setNewImage))
		for readSubjectVM(r.Cluster, r.api).Host != "" {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second) // The snapshot needs several requests.
		if err := r.apiHost.CreateVM(&evacv1.VMSpec{Name: "late", MemoryBytes: fillerBytes}); err == nil {
			r.t.Error("a new VM has taken the memory of the stopped guest")
		}
		r.bucket.SetFaults(objectstoretest.Faults{})
		r.waitForPhase(evacv1.RolloutPhase_ROLLOUT_PHASE_DONE)
	})
}
