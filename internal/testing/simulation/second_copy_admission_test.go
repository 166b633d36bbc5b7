package simulation

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/placement"
)

func waitUntilDisksAreAtRisk(c *Cluster, expectedCount int32) {
	c.t.Helper()
	c.WaitUntil(time.Minute, func() error {
		if counts := fetchClusterStatus(c).ProblemCounts; counts["disk_at_risk"] != expectedCount {
			return fmt.Errorf("the problems are %v, expected disk_at_risk %d times", counts, expectedCount)
		}
		return nil
	})
}

// After notices in two zones each disk has two possible receivers, and each of those has time for one disk.
func TestDiskWithoutTimeForASecondCopyIsRefusedOrReported(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 9, ConfigureMember: setNoticeForDisks(1.5)}, func(t *testing.T, c *Cluster) {
		setDiskRiskAccepted(c, false)
		var admitted atomic.Pointer[string]
		var admittedCount atomic.Int32
		var creations sync.WaitGroup
		for index, host := range c.ListHosts()[:5] {
			creations.Go(func() {
				name := fmt.Sprint("vm-", index)
				if err := host.CreateVM(&evacv1.VMSpec{Name: name}); err == nil {
					admitted.Store(&name)
					admittedCount.Add(1)
				} else if !errors.Is(err, placement.ErrNoCapacity) {
					t.Errorf("the creation of %s returned %v, expected nil or %v", name, err, placement.ErrNoCapacity)
				}
			})
		}
		if creations.Wait(); admittedCount.Load() != 2 {
			t.Fatalf("%d of five concurrent disks were admitted, expected 2", admittedCount.Load())
		}
		api := getAPIHost(c)
		c.RequireNoError(api.DeleteVM(*admitted.Load()))
		c.RequireNoError(api.CreateVM(&evacv1.VMSpec{Name: "successor"}))
		time.Sleep(time.Minute) // The announcements expire.
		waitUntilDisksAreAtRisk(c, 0)
		if err := api.CreateVM(&evacv1.VMSpec{Name: "third"}); !errors.Is(err, placement.ErrNoCapacity) || !strings.Contains(err.Error(), "two zones") {
			t.Fatalf("the creation of a third disk returned %v, expected a refusal because of notices in two zones", err)
		}
		setDiskRiskAccepted(c, true)
		c.RequireNoError(api.CreateVM(&evacv1.VMSpec{Name: "third"}))
		setDiskRiskAccepted(c, false)
		waitUntilDisksAreAtRisk(c, 3)
	})
}

// The crash of the on-demand host would lose the disk after the two other hosts have ended.
func TestOneOnDemandCopyExemptsNoDiskFromItsSecondCopy(t *testing.T) {
	for name, test := range map[string]struct {
		onDemandSuffix string
		expectedErr    error
	}{"one on-demand host": {"0", placement.ErrNoCapacity}, "only on-demand hosts": {"", nil}} {
		t.Run(name, func(t *testing.T) {
			configureMember := func(member *membership.Member) {
				setNoticeForDisks(0.5)(member)
				member.OnDemand = strings.HasSuffix(member.Name, test.onDemandSuffix)
			}
			runParallelCluster(t, Options{GroupSize: 5, ConfigureMember: configureMember}, func(t *testing.T, c *Cluster) {
				setDiskRiskAccepted(c, false)
				if err := getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "large"}); !errors.Is(err, test.expectedErr) {
					t.Fatalf("the creation returned %v, expected %v", err, test.expectedErr)
				}
				waitUntilDisksAreAtRisk(c, 0)
			})
		})
	}
}
