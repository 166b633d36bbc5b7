package problems

import (
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/placement/diskrisk"
	"evac/internal/operator/clusterstate"
)

// checkDiskRisk finds the disks that admission would now refuse. With an object store, those are the ones whose checkpoints lag.
func (f *finder) checkDiskRisk() {
	if f.IsDiskRiskAccepted {
		return
	}
	risks := f.AssessExposedDisks()
	if f.HasObjectStore { // Checkpoints that only fail are a problem of their own, once that has lasted.
		isLagging := map[ids.VMID]bool{}
		for _, host := range f.Hosts {
			for _, disk := range host.Status.Checkpoints.LaggingDisks {
				isLagging[disk] = true
			}
		}
		risks = clusterstate.AssessDisks(risks.Fleet, slices.DeleteFunc(slices.Clone(risks.Disks), func(disk diskrisk.Disk) bool { return !isLagging[disk.ID] }))
	}
	atRisk, shortOfSecondCopy, shortOfSpace := risks.ShortOfFirstCopy, risks.ShortOfSecondCopy, risks.Fleet.FindDisksShortOfSpace(risks.Disks)
	for vm := range f.ListVMs() {
		if assessment, isAtRisk := atRisk[vm.Record.ID]; isAtRisk {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "hosts %s alone hold %s, which need %v to leave, but expect a notice of %v",
				clusterstate.FormatHostNames(f.Members, vm.ListCompleteHosts()), units.FormatBytes(assessment.Bytes), assessment.NeededTime.Round(time.Millisecond), assessment.Notice)
		} else if space, isShort := shortOfSpace[vm.Record.ID]; isShort {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "if hosts %s were revoked, the other hosts would lack the space to keep every disk at a copy count of %d",
				clusterstate.FormatHostNames(f.Members, vm.ListCompleteHosts()), space.RequiredCopyCount)
		} else if assessment, isAtRisk := shortOfSecondCopy[vm.Record.ID]; assessment.LacksSpace {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "notices in two zones would leave %s of disks with one copy, and the other hosts would lack the space for its second",
				units.FormatBytes(assessment.Bytes))
		} else if isAtRisk {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "notices in two zones would leave %s of disks with one copy; its second needs %v, but the expected notice is %v",
				units.FormatBytes(assessment.Bytes), assessment.NeededTime.Round(time.Millisecond), assessment.Notice)
		}
	}
}
