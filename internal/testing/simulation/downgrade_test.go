package simulation

import (
	"sync"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/format/version"
	"evac/internal/format/wire"
	"evac/internal/operator/apiserver"
)

// The test is not parallel, because the observer sees the values of every cluster in the process. test/schema checks
// that an empty field is not encoded.
func TestOldestClusterVersionEncodesNoLaterField(t *testing.T) {
	oldest, options := version.Supported.Min, backupOptions
	if oldest == version.Supported.Max {
		t.Skipf("this release operates only at version %d", oldest)
	}
	options.Seed, options.GatewayCount = getFirstSeed(t), 1
	options.ClusterVersion = oldest
	var report sync.Once
	wire.SetObserver(func(value any) {
		if required, _ := wire.GetRequiredVersion(value); required > oldest {
			report.Do(func() {
				t.Errorf("%T %+v needs version %d, but the cluster has version %d", value, value, required, oldest)
			})
		}
	})
	defer wire.SetObserver(nil)
	RunCluster(t, options, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		createSnapshot(c, subjectVM, "first")
		hosts := getVMHosts(c, subjectVM)

		// The holder misses writes, so its resync has a gap.
		others := listOtherHosts(c, hosts.replicas...)
		setCordoned(c, true, others...)
		holder := listOtherHosts(c, append(others, hosts.owner)...)[0]
		holder.Crash()
		time.Sleep(10 * time.Second)
		holder.Start()
		time.Sleep(10 * time.Second)
		setCordoned(c, false, others...)
		c.WaitUntilConverged()

		c.AllowRestart(subjectVM)
		_, err := CallAPI(getAPIHost(c), (*apiserver.Server).RestartVM, &evacv1.RestartVMRequest{Name: subjectVM})
		c.RequireNoError(err)
		c.WaitUntilConverged()

		c.RequireNoError(getVMHosts(c, subjectVM).owner.Revoke(time.Minute))
		time.Sleep(time.Minute)
		c.WaitUntilConverged()

		getVMHosts(c, subjectVM).owner.Crash()
		time.Sleep(restartLimit)
		createSnapshot(c, subjectVM, "second")
		vm, err := getAPIHost(c).GetVM(subjectVM)
		c.RequireNoError(err)
		c.RequireNoError(getAPIHost(c).ReplaceVM(vm))
		restoreCluster(c)
		c.RequireNoError(getAPIHost(c).DeleteVM(subjectVM))
		c.WaitUntilConverged()
	})
}
