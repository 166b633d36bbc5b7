package simulation

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
)

func TestRequiredPreconditionsRefuseChangesThatLackThem(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		ctx, hosts, network := t.Context(), c.ListHosts(), startAPINetwork(c)
		isRequired := true
		enabled, err := network.newClient(&sendGate{}, hosts[0]).UpdateSettings(ctx, &evacv1.UpdateSettingsRequest{RequirePreconditions: &isRequired})
		if err != nil || !enabled.Settings.RequirePreconditions {
			t.Fatalf("UpdateSettings returned %v and error %v, expected the setting", enabled, err)
		}
		time.Sleep(time.Second)
		api := network.newPlainClient(&sendGate{}, hosts[1])
		before, err := api.GetVM(ctx, &evacv1.GetVMRequest{Name: subjectVM})
		c.RequireNoError(err)
		vm := before.Vm
		upload, err := api.ImportDisk(ctx)
		c.RequireNoError(err)
		_ = upload.Send(&evacv1.ImportDiskRequest{Name: subjectVM, SizeBytes: 4096}) // The response has the error.
		for _, err := range []error{
			getError(upload.CloseAndReceive()),
			getError(api.StopVM(ctx, &evacv1.StopVMRequest{Name: subjectVM})),
			getError(api.DeleteVM(ctx, &evacv1.DeleteVMRequest{Name: subjectVM, VmId: vm.Id})),
			getError(api.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: subjectVM, Epoch: vm.Epoch})),
			getError(api.DrainHost(ctx, &evacv1.DrainHostRequest{Name: vm.Host})),
			getError(api.UpdateSettings(ctx, &evacv1.UpdateSettingsRequest{RequirePreconditions: new(bool)})),
		} {
			requireErrorCode(c, connect.CodeInvalidArgument, err)
		}
		if after, err := api.GetVM(ctx, &evacv1.GetVMRequest{Name: subjectVM}); err != nil || after.Vm.Revision != vm.Revision || after.Vm.Host != vm.Host {
			t.Fatalf("GetVM returned %v and error %v, expected %v", after, err, vm)
		}
		c.RequireNoError(getError(api.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: subjectVM, VmId: vm.Id, Epoch: vm.Epoch})))
		c.RequireNoError(getError(api.RecoverGroups(ctx, &evacv1.RecoverGroupsRequest{All: true, DryRun: true})))
		c.RequireNoError(getError(api.UpdateSettings(ctx, &evacv1.UpdateSettingsRequest{RequirePreconditions: new(bool), Revision: enabled.Settings.Revision})))
		c.RequireNoError(getError(api.MigrateVM(ctx, &evacv1.MigrateVMRequest{Name: subjectVM})))
	})
}
