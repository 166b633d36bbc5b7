package simulation

import (
	"testing"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
)

func TestReplacementThatRequiresALostDiskKeepsAWorkingOne(t *testing.T) {
	runRolloutCluster(t, getFirstSeed(t), 1, func(r *rolloutCluster) {
		request := &evacv1.ReplaceVMRequest{Spec: readSubjectVM(r.Cluster, r.api).Spec, AcceptDataLoss: true, RequireLostDisk: true}
		requireErrorCode(r.Cluster, connect.CodeFailedPrecondition, getError(r.api.ReplaceVM(r.t.Context(), request)))
		requireBootCount(r.Cluster, subjectVM, 1)
	})
}
