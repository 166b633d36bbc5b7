package reconciler

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// separationDelay exceeds the time by which a VM group normally follows its disk and address groups.
const separationDelay = 2 * time.Second

var errSeparated = errors.New("the leader of the disk or address group has no replica of the VM group")

// separationMethod tells the leader of a VM group that the caller leads another group of that VM.
var separationMethod = transport.Method[ids.VMID, struct{}]{Name: "reconciler.separation", Class: linksched.ClassControl}

// isSeparated reports whether this host leads the disk or address group of vm, and has no replica of its VM group.
func (r *Reconciler) isSeparated(vm ids.VMID) bool {
	if _, hasVMGroup := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindVM)); hasVMGroup {
		return false
	}
	disk, _ := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindDisk))
	address, _ := r.Groups.GetLocalInfo(vm.GetGroup(ids.KindAddress))
	return disk.IsLeader || address.IsLeader
}

// reportSeparation returns an error until the groups of vm share this host again, or have left it. A VM group
// that has moved while another had no quorum may know none of its hosts, and nothing else replaces its voters.
func (r *Reconciler) reportSeparation(ctx context.Context, vm ids.VMID) error {
	if err := workqueue.Sleep(ctx, separationDelay); err != nil || !r.isSeparated(vm) {
		return err
	}
	info, err := r.Groups.GetGroupInfo(ctx, vm.GetGroup(ids.KindVM))
	if errors.Is(err, multiraft.ErrGroupNotFound) || errors.Is(err, multiraft.ErrGroupUnknown) {
		return nil // resolveOrphans handles this case.
	}
	if err == nil {
		_, err = separationMethod.Call(ctx, r.Transport, info.Leader, vm)
	}
	return errors.Join(errSeparated, err)
}

func (r *Reconciler) handleSeparation(_ context.Context, from ids.HostID, vm ids.VMID) (struct{}, error) {
	r.Groups.AddHints(vm.GetGroup(ids.KindVM), []ids.HostID{from})
	r.memberQueue.Add(vm)
	return struct{}{}, nil
}
