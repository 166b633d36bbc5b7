package problems

import (
	"cmp"

	"evac/internal/cluster/catalog"
)

// checkForks omits a host that is down. If it returns, the record still names its copy.
func (f *finder) checkForks(vm *catalog.Summary) {
	for _, host := range vm.ForkedHosts {
		if member, _ := f.Members.GetMember(host); member.Alive {
			f.addProblem(KindDiskForked, SubjectVM, vm.Record.Spec.Name, "host %s has a copy of its disk with writes that a recovery has not kept", member.Name)
		}
	}
}

func (f *finder) checkMissingVMs() {
	for _, missing := range f.MissingVMs {
		isRestored := false
		for vm := range f.ListVMs() {
			isRestored = isRestored || missing.IsRestoredBy(vm.Record)
		}
		if !isRestored {
			f.addProblem(KindVMMissing, SubjectVM, cmp.Or(missing.Name, missing.ID.String()), "%s", missing.DescribeCause())
		}
	}
}
