package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/placement"
)

// Each host has space for one disk. A second disk needs two hosts beside its own, and four in each zone for notices in the other two.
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
		c.AddHost()
		c.WaitUntil(time.Minute, func() error {
			if err := getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "second"}); !strings.Contains(fmt.Sprint(err), "lack the space for a second") {
				return fmt.Errorf("the creation on seven hosts returned %w, expected a refusal for notices in two zones", err)
			}
			return nil
		})
		var added *Host
		for len(c.ListHosts()) < 12 {
			added = c.AddHost()
		}
		c.WaitUntil(time.Minute, func() error { return getAPIHost(c).CreateVM(&evacv1.VMSpec{Name: "second"}) })
		c.WaitUntilConverged()
		requireProblemCount(0)
		added.Terminate()
		requireProblemCount(2)
	})
}
