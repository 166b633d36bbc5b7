package simulation

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
)

func TestAdmittedDisksLeaveWithinAShortNotice(t *testing.T) {
	t.Parallel()
	if names := listDisksThatMissAShortNotice(t, func(*Cluster) {}); len(names) > 0 {
		t.Errorf("the disks of %q have no complete replica on a host that stays", names)
	}
}

func TestAdmittedDisksLeaveWithinAShortNoticeWhenTheLatencyRises(t *testing.T) {
	t.Parallel()
	names := listDisksThatMissAShortNotice(t, func(c *Cluster) { c.network.SetLatency(20*time.Millisecond, 30*time.Millisecond) })
	if len(names) > 0 {
		t.Errorf("the disks of %q have no complete replica on a host that stays", names)
	}
}

// Two disks share three hosts, and each needs two thirds of the notice on one link. The notices arrive one by one, after injectFault.
func listDisksThatMissAShortNotice(t *testing.T, injectFault func(c *Cluster)) (lateNames []string) {
	const diskBytes, notice = 12 << 20, 5 * time.Second
	options := Options{
		Seed: getFirstSeed(t), HostCount: 3, DiskBytes: 8 * diskBytes, LinkBytesPerSecond: 3_750_000,
		ConfigureMember: func(member *membership.Member) { member.ExpectedNotice = notice },
	}
	RunCluster(t, options, func(t *testing.T, c *Cluster) {
		setDiskRiskAccepted(c, false)
		revoked, api, names := c.ListHosts(), startAPINetwork(c).newClient(&sendGate{}, getAPIHost(c)), []string{"vm-0", "vm-1"}
		for _, name := range names {
			spec := newSubjectSpec()
			spec.Name, spec.DiskBytes = name, diskBytes
			c.RequireNoError(getError(api.CreateVM(t.Context(), &evacv1.CreateVMRequest{Spec: spec, AwaitsImport: true})))
			stream, err := api.ImportDisk(t.Context())
			c.RequireNoError(err)
			c.RequireNoError(stream.Send(&evacv1.ImportDiskRequest{Name: name, SizeBytes: diskBytes}))
			for range diskBytes >> 19 {
				c.RequireNoError(stream.Send(&evacv1.ImportDiskRequest{Data: bytes.Repeat([]byte{1}, 1<<19)}))
			}
			c.RequireNoError(getError(stream.CloseAndReceive()))
		}
		for range 6 {
			c.AddHost()
		}
		time.Sleep(time.Minute)
		random := c.NewRandom(1)
		injectFault(c)
		start := time.Now()
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(notice))
			time.Sleep(time.Duration(random.Int64N(int64(70 * time.Millisecond))))
		}
		staying := listOtherHosts(c, revoked...)
		isSaved := func(name string) bool {
			ctx, cancel := context.WithDeadline(t.Context(), start.Add(notice))
			defer cancel()
			record, err := diskrecord.Type.Read(ctx, staying[0].GetNode().Groups, parseVMID(findListedVM(staying[0], name)))
			return err == nil && slices.ContainsFunc(staying, func(host *Host) bool { return slices.Contains(record.ListCompleteHosts(), host.GetID()) })
		}
		for lateNames = slices.Clone(names); len(lateNames) > 0 && time.Since(start) < notice; time.Sleep(10 * time.Millisecond) {
			lateNames = slices.DeleteFunc(lateNames, isSaved)
		}
	})
	return lateNames
}
