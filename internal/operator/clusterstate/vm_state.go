package clusterstate

import (
	"cmp"
	"fmt"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
)

// RecoveryBlockedPrefix begins the state reason of a VM with a vmrecord.RecoveryBlock.
const RecoveryBlockedPrefix = "its recovery is blocked: "

// GetVMState returns the state that the API, the problems and the metrics report for vm.
func GetVMState(vm *catalog.Summary, outage Outage) evacv1.VMState {
	switch record := &vm.Record; {
	case record.Intent == vmrecord.IntentDeleted:
		return evacv1.VMState_VM_STATE_DELETING
	case vm.DiskLost || outage.IsDiskGone:
		return evacv1.VMState_VM_STATE_DISK_LOST
	case record.Intent == vmrecord.IntentStopped && record.HasOwner():
		return evacv1.VMState_VM_STATE_STOPPING
	case record.Intent == vmrecord.IntentStopped:
		return evacv1.VMState_VM_STATE_STOPPED
	case record.IsSuspended() && outage.Reason == "":
		return evacv1.VMState_VM_STATE_SUSPENDED
	case !record.HasOwner() || outage.Reason != "":
		return evacv1.VMState_VM_STATE_PENDING
	case !record.Booted:
		return evacv1.VMState_VM_STATE_STARTING
	case record.Migration != nil || record.PageSource.Host != 0:
		return evacv1.VMState_VM_STATE_MIGRATING
	}
	return evacv1.VMState_VM_STATE_RUNNING
}

// GetStateReason explains GetVMState. It is never empty for a VM that is pending, is suspended or has lost its disk.
func GetStateReason(vm *catalog.Summary, outage Outage) string {
	record, state := &vm.Record, GetVMState(vm, outage)
	switch recorded := cmp.Or(record.WaitReason, record.Conflict); {
	case record.ValidateNotBlocked() != nil:
		return RecoveryBlockedPrefix + record.RecoveryBlock.Reason
	case outage.Reason != "":
		return outage.Reason
	case record.Rollout.IsActive() && recorded == "" && state != evacv1.VMState_VM_STATE_DISK_LOST:
		return record.Rollout.Describe()
	case record.IsDraining() && recorded == "":
		return "it drains"
	case record.HasUnfinishedImport():
		return "a disk import is unfinished"
	case state == evacv1.VMState_VM_STATE_DISK_LOST:
		return cmp.Or(recorded, "every current copy of the disk is gone")
	case record.IsSuspended() && record.HasOwner():
		return fmt.Sprintf("host %s loads its memory from host %s", record.Owner.Name, record.SavedState.HolderName)
	case record.IsSuspended():
		return fmt.Sprintf("%s; %s", record.SavedState.DescribeHolders(), cmp.Or(recorded, "it waits for a host"))
	case recorded != "" || state != evacv1.VMState_VM_STATE_PENDING:
		return recorded
	case record.FailureCount > 0:
		return fmt.Sprintf("it waits for a restart; failures in a row: %d", record.FailureCount)
	}
	return "it waits for a host"
}
