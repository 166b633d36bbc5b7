package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
)

// Each host has space for one disk. If the hosts of the second disk were revoked, its second copy would have no host.
func TestDiskWithoutSpaceForTwoCopiesElsewhereIsRefusedOrReported(t *testing.T) {
	runParallelCluster(t, Options{DiskBytes: DefaultDiskBytes * 5 / 4, ConfigureMember: setNoticeForDisks(10000)}, func(t *testing.T, c *Cluster) {
		setDiskRiskAccepted(c, false)
		createVMs(c, 1)
		requireProblemCount := func(expectedCount int32) {
			t.Helper()
			c.WaitUntil(time.Minute, func() error {
				if counts := fetchClusterStatus(c).ProblemCounts; counts["disk_at_risk"] != expectedCount {
					return fmt.Errorf("the problems are %v, expected disk_at_risk %d times", counts, expectedCount)
				}
				return nil
			})
		}
		requireProblemCount(0)
		if err := getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "second"}); !errors.Is(err, placement.ErrNoCapacity) {
			t.Fatalf("the creation of a second disk returned %v, expected %v", err, placement.ErrNoCapacity)
		}
		added := c.AddHost()
		c.WaitUntil(time.Minute, func() error { return getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "second"}) })
		c.WaitUntilConverged()
		requireProblemCount(0)
		added.Terminate()
		requireProblemCount(2)
	})
}
