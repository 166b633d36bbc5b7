package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/control/hostcontrol"
	"evac/internal/control/notice"
	"evac/internal/operator/apiserver"
)

// setNoticeForDisks returns a ConfigureMember under which the default link carries diskCount default disks.
func setNoticeForDisks(diskCount float64) func(*membership.Member) {
	return func(member *membership.Member) {
		member.ExpectedNotice = time.Duration(diskCount * DefaultDiskBytes / float64(member.LinkBytesPerSecond) * float64(time.Second))
	}
}

// revokeAndCrash fails unless hosts are released 10 s before the end of their notice.
func revokeAndCrash(c *Cluster, hosts ...*Host) {
	c.t.Helper()
	for _, host := range hosts {
		c.RequireNoError(host.Revoke(time.Minute))
	}
	waitUntilReleased(c, 50*time.Second, hosts...)
	for _, host := range hosts {
		host.Crash()
	}
}

func TestDiskThatCannotLeaveIsRefusedUntilRiskIsAccepted(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, ConfigureMember: setNoticeForDisks(0.5)}, func(t *testing.T, c *Cluster) {
		api, other := c.ListHosts()[0], c.ListHosts()[1]
		setAccepted := func(isAccepted bool) {
			_, err := CallAPI(other, (*apiserver.Server).UpdateSettings, &evacv1.UpdateSettingsRequest{AcceptDiskRisk: &isAccepted})
			c.RequireNoError(err)
		}
		requireRefusal := func(err error) {
			t.Helper()
			if !errors.Is(err, placement.ErrNoCapacity) || !strings.Contains(err.Error(), "--accept-disk-risk") || !strings.Contains(err.Error(), "on-demand") {
				t.Fatalf("error is %v, expected a refusal that names the remedies", err)
			}
		}
		setAccepted(false)
		c.RequireNoError(api.CreateVM(&evacv1.VMSpec{Name: "small", DiskBytes: DefaultDiskBytes / 4}))
		requireRefusal(api.CreateVM(&evacv1.VMSpec{Name: "large"}))
		_, err := CallAPI(api, (*apiserver.Server).CreateVM, &evacv1.CreateVMRequest{Spec: newSubjectSpec(), Stopped: true})
		c.RequireNoError(err)
		requireRefusal(api.StartVM(subjectVM))

		setAccepted(true)
		c.RequireNoError(errors.Join(api.CreateVM(&evacv1.VMSpec{Name: "large"}), api.StartVM(subjectVM)))
		status, err := CallAPI(api, (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{})
		if expected := []string{"large", subjectVM}; err != nil || !slices.Equal(status.AtRiskDisks, expected) {
			t.Fatalf("disks at risk are %v with error %v, expected %v", status.GetAtRiskDisks(), err, expected)
		}

		setAccepted(false)
		c.RequireNoError(errors.Join(api.StopVM(subjectVM), api.StartVM(subjectVM)))
	})
}

func TestDiskWithOnDemandCopyNeedsNoLastCopy(t *testing.T) {
	configureMember := func(member *membership.Member) {
		setNoticeForDisks(0.5)(member)
		member.OnDemand = strings.HasSuffix(member.Name, "0")
	}
	runParallelCluster(t, Options{GroupSize: 5, ConfigureMember: configureMember}, func(t *testing.T, c *Cluster) {
		_, err := CallAPI(getAPIHost(c), (*apiserver.Server).UpdateSettings, &evacv1.UpdateSettingsRequest{AcceptDiskRisk: new(true)})
		c.RequireNoError(err)
		createVMs(c, 1)
		if status, err := CallAPI(getAPIHost(c), (*apiserver.Server).GetStatus, &evacv1.GetStatusRequest{}); err != nil || len(status.AtRiskDisks) > 0 {
			t.Fatalf("disks at risk are %v with error %v, expected none", status.GetAtRiskDisks(), err)
		}
	})
}

func TestLargeDisksDoNotShareAllThreeHosts(t *testing.T) {
	// Four hosts in three zones form exactly two sets.
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, ConfigureMember: setNoticeForDisks(3), DiskBytes: 1 << 30}, func(t *testing.T, c *Cluster) {
		for round := range 6 {
			var hostSets [][]string
			names := []string{fmt.Sprint("first-", round), fmt.Sprint("second-", round)}
			var creations errgroup.Group
			creations.SetLimit(1 + round%2)
			for index, name := range names {
				creations.Go(func() error { return c.ListHosts()[index].CreateVM(&evacv1.VMSpec{Name: name}) })
			}
			c.RequireNoError(creations.Wait())
			for _, name := range names {
				waitUntilBootCount(c, name, 1, restartLimit)
				var hostNames []string
				for _, host := range getVMHosts(c, name).replicas {
					hostNames = append(hostNames, host.Name)
				}
				hostSets = append(hostSets, slices.Sorted(slices.Values(hostNames)))
			}
			if slices.Equal(hostSets[0], hostSets[1]) {
				t.Fatalf("disks %v are both on hosts %v", names, hostSets[0])
			}
			c.RequireNoError(errors.Join(getAPIHost(c).DeleteVM(names[0]), getAPIHost(c).DeleteVM(names[1])))
			time.Sleep(15 * time.Second) // The announcements of abandoned choices expire.
		}
	})
}

func TestRevocationLosesNoDiskInFleetFilledUntilRefusal(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9, DiskBytes: 4 * DefaultDiskBytes, ConfigureNode: disableStandby}, func(t *testing.T, c *Cluster) {
		var names []string
		for err := error(nil); !errors.Is(err, placement.ErrNoCapacity); {
			c.RequireNoError(err)
			name := fmt.Sprint("vm-", len(names))
			if err = getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: name}); err == nil {
				names = append(names, name)
			}
		}
		if len(names) != 9 {
			t.Errorf("%d VMs were created, expected the 9 that fit beside the reserve", len(names))
		}
		c.WaitUntilConverged()
		// The fleet has no space for third copies, so the hosts keep theirs until DeadlineMargin before the deadline. The second ones must be complete earlier.
		revoked := getVMHosts(c, subjectVM).replicas
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(time.Minute))
		}
		releaseTime := time.Now().Add(time.Minute - copyrank.DeadlineMargin + 2*time.Second)
		c.WaitUntil(50*time.Second, func() error {
			for _, name := range names {
				vm, err := getAPIHost(c).GetVM(name)
				if err != nil {
					return err
				}
				staying := slices.DeleteFunc(vm.DiskReplicas, func(replica *evacv1.DiskReplica) bool {
					return !replica.Complete || slices.Contains(revoked, c.FindHost(replica.Host))
				})
				if len(staying) < copyrank.CrashSafeCount {
					return fmt.Errorf("%s has %d complete copies on staying hosts, expected %d", name, len(staying), copyrank.CrashSafeCount)
				}
			}
			return nil
		})
		waitUntilReleased(c, time.Until(releaseTime), revoked...)
		for _, host := range revoked {
			host.Crash()
		}
		for _, name := range names {
			requireBootCount(c, name, 1)
		}
	})
}

func TestHostsWithRebalanceRecommendationTakeDisksAsLastResort(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 9}, func(t *testing.T, c *Cluster) {
		var preferred []*Host
		for _, host := range c.ListHosts() {
			if host.Zone == c.ListHosts()[0].Zone {
				preferred = append(preferred, host)
			} else {
				host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cloud: &notice.Notice{Cordon: true}})
			}
		}
		c.RequireNoError(getAPIHost(c).CreateVM(newSubjectSpec()))
		waitUntilBootCount(c, subjectVM, 1, restartLimit)
		holders := getVMHosts(c, subjectVM).replicas
		if others := slices.DeleteFunc(slices.Clone(holders), func(host *Host) bool { return slices.Contains(preferred, host) }); len(holders) != 3 || len(others) != 1 {
			t.Fatalf("%d of %d replicas are outside the preferred zone, expected 1 of 3", len(others), len(holders))
		}
		revokeAndCrash(c, preferred...)
		c.WaitUntilConverged()
		requireBootCount(c, subjectVM, 1)
	})
}

func TestCordonedHostTakesLastCopy(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.RequireNoError(getAPIHost(c).StopVM(subjectVM))
		holders := getVMHosts(c, subjectVM).replicas
		setCordoned(c, true, listOtherHosts(c, holders...)...)
		for _, host := range holders {
			c.RequireNoError(host.Revoke(time.Minute))
		}
		c.WaitUntil(30*time.Second, func() error {
			vm, err := getAPIHost(c).GetVM(subjectVM)
			if !slices.ContainsFunc(vm.GetDiskReplicas(), func(replica *evacv1.DiskReplica) bool {
				return replica.Complete && !slices.Contains(holders, c.FindHost(replica.Host))
			}) {
				return errors.Join(fmt.Errorf("replicas %v include no lasting copy", vm.GetDiskReplicas()), err)
			}
			return nil
		})
	})
}

func TestDiskCreatedBesideCordonsSurvivesLossOfOnlyOpenHost(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 3}, func(_ *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		setCordoned(c, true, hosts[1:]...)
		c.RequireNoError(hosts[0].CreateVM(newSubjectSpec()))
		time.Sleep(2 * time.Second)
		hosts[0].EraseData()
		setCordoned(c, false, hosts[1:]...)
		restoreCluster(c)
	})
}
