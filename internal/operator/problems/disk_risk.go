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
	atRisk := clusterstate.BuildFleet(f.Hosts).FindDisksAtRisk(f.ListExposedDisks())
	for vm := range f.ListVMs() {
		if assessment, isAtRisk := atRisk[vm.Record.ID]; isAtRisk {
			f.addProblem(KindDiskAtRisk, SubjectVM, vm.Record.Spec.Name, "hosts %s alone hold %s, which need %v to leave, but expect a notice of %v",
				clusterstate.FormatHostNames(f.Members, vm.ListCompleteHosts()), units.FormatBytes(assessment.Bytes), assessment.NeededTime.Round(time.Millisecond), assessment.Notice)
		}
	}
}
