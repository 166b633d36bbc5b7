package simulation

import (
	"fmt"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/disk/checkpoint"
	"evac/internal/operator/apiserver"
)

// The only survivor has a disk replica, and has missed the deletion.
func TestBucketListsAVMThatARecoveryHasRevived(t *testing.T) {
	runParallelCluster(t, Options{HasObjectStore: true, HostCount: 3, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		time.Sleep(publicationTime)
		survivor := c.ListHosts()[0]
		survivor.Isolate()
		c.RequireNoError(getAPIHost(c, survivor).DeleteVM(subjectVM))
		c.WaitUntil(publicationTime, func() error { return validateObjectCount(c, checkpoint.DeletionPrefix, 1) })
		for _, host := range listOtherHosts(c, survivor) {
			host.Terminate()
		}
		c.Heal()
		time.Sleep(gossipTimeout)
		(&episode{Cluster: c, random: c.NewRandom(0)}).recoverCluster()
		c.RequireNoError(getError(survivor.GetVM(subjectVM)))
		time.Sleep(publicationTime)
		if listing, err := CallAPI(survivor, (*apiserver.Server).ListBackups, &evacv1.ListBackupsRequest{Source: backupSource}); len(listing.GetVms()) != 1 {
			t.Errorf("the listing is %v with error %v, expected the revived VM", listing, err)
		}
	})
}

func validateObjectCount(c *Cluster, part string, expectedCount int) error {
	if names := listObjectNames(c, part); len(names) != expectedCount {
		return fmt.Errorf("the objects with %q are %v, expected %d", part, names, expectedCount)
	}
	return nil
}
