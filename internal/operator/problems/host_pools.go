package problems

import "strings"

// maxNamedInstanceCount bounds the cause of KindHostPoolInstanceSilent.
const maxNamedInstanceCount = 5

func (f *finder) checkHostPools() {
	if failure := f.HostPools.ControllerFailure; failure != "" {
		f.addProblem(KindHostPoolUncontrolled, SubjectCluster, "", "%s", failure)
	}
	for pool, status := range f.HostPools.Statuses {
		for kind, cause := range map[Kind]string{
			KindHostPoolProviderFailing: status.ProviderFailure, KindHostPoolJoinsFailing: status.JoinFailure, KindHostPoolShort: status.Shortage,
			KindHostPoolMixedPlatforms: status.PlatformMismatch,
		} {
			if cause != "" {
				f.addProblem(kind, SubjectHostPool, pool, "%s", cause)
			}
		}
		if silent := status.SilentInstances; len(silent) > 0 {
			f.addProblem(KindHostPoolInstanceSilent, SubjectHostPool, pool, "instances that may hold data have no agent that answers (%d): %s",
				len(silent), strings.Join(silent[:min(len(silent), maxNamedInstanceCount)], ", "))
		}
	}
}
