package problems

import (
	"time"

	"evac/internal/base/units"
	"evac/internal/operator/clusterstate"
)

// checkDiskRisk finds the disks that admission would now refuse.
func (f *finder) checkDiskRisk() {
	if f.HasObjectStore || f.IsDiskRiskAccepted {
		return
	}
	fleet, disks := clusterstate.BuildFleet(f.Hosts), f.ListExposedDisks()
	atRisk, shortOfSpace := fleet.FindDisksAtRisk(disks), f.FindDisksShortOfSpace(fleet, disks)
	for vm := range f.ListVMs() {
		if assessment, isAtRisk := atRisk[vm.Record.ID]; isAtRisk {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "hosts %s alone hold %s, which need %v to leave, but expect a notice of %v",
				clusterstate.FormatHostNames(f.Members, vm.ListCompleteHosts()), units.FormatBytes(assessment.Bytes), assessment.NeededTime.Round(time.Millisecond), assessment.Notice)
		} else if space, isShort := shortOfSpace[vm.Record.ID]; isShort {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "if hosts %s were revoked, the other hosts would lack the space to keep every disk at a copy count of %d",
				clusterstate.FormatHostNames(f.Members, vm.ListCompleteHosts()), space.RequiredCopyCount)
		}
	}
}
