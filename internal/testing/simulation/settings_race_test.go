package simulation

import (
	"errors"
	"testing"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/apiserver"
)

func TestOnlyOneOfConcurrentSettingsUpdatesWithOneRevisionSucceeds(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{Seed: getFirstSeed(t), HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		doubleSuccessCount := 0
		for _, host := range c.ListHosts() {
			current, err := CallAPI(host, (*apiserver.Server).GetSettings, &evacv1.GetSettingsRequest{})
			c.RequireNoError(err)
			results := make(chan error)
			for _, isAccepted := range []bool{true, false} {
				request := &evacv1.UpdateSettingsRequest{AcceptDiskRisk: &isAccepted, Revision: current.Settings.Revision}
				go func() { results <- getError(CallAPI(host, (*apiserver.Server).UpdateSettings, request)) }()
			}
			if errors.Join(<-results, <-results) == nil {
				doubleSuccessCount++
			}
		}
		if doubleSuccessCount > 0 {
			t.Errorf("both updates succeeded with each of %d revisions, expected at most one per revision", doubleSuccessCount)
		}
	})
}
