package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
)

// Two disks share three hosts, and each needs two thirds of the notice on one link. The notices arrive one by one.
func TestAdmittedDisksLeaveWithinAShortNotice(t *testing.T) {
	const diskBytes, notice = 12 << 20, 5 * time.Second
	t.Parallel()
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
		start := time.Now()
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(notice))
			time.Sleep(time.Duration(random.Int64N(int64(70 * time.Millisecond))))
		}
		staying := listOtherHosts(c, revoked...)
		for _, name := range names {
			disk := parseVMID(findListedVM(staying[0], name))
			c.WaitUntil(notice-time.Since(start), func() error {
				record, err := diskrecord.Type.Read(t.Context(), staying[0].GetNode().Groups, disk)
				if err == nil && !slices.ContainsFunc(staying, func(host *Host) bool { return slices.Contains(record.ListCompleteHosts(), host.GetID()) }) {
					err = fmt.Errorf("the disk of %s has no complete replica on a host that stays", name)
				}
				return err
			})
		}
	})
}
