package simulation

import (
	"errors"
	"testing"
	"time"
)

func TestSavedStateSurvivesOneUnusableCopy(t *testing.T) {
	t.Parallel()
	failReads := func(_ *Cluster, holder *Host) { holder.SetStorageFault(StorageFault{IsStandbyUnreadable: true}) }
	for name, damageCopy := range map[string]func(*Cluster, *Host){"unreadable": failReads, "overwritten": damageStandbyFiles} {
		t.Run("the successor of a revoked holder is "+name, func(t *testing.T) {
			runParallelCluster(t, fullFleetOptions, func(_ *testing.T, c *Cluster) {
				holder := suspendSubject(c)
				successor := waitForHolders(c, subjectVM)[1]
				damageCopy(c, successor)
				reclaimHosts(c, 4*time.Second, holder)
				c.AddHost()
				c.AddHost()
				waitUntilSubjectHasResumed(c)
				successor.SetStorageFault(StorageFault{})
				requireOutcome(c, "")
			})
		})
	}
	t.Run("the first copy is unreadable at the resumption", func(t *testing.T) {
		runParallelCluster(t, fullFleetOptions, func(_ *testing.T, c *Cluster) {
			holder := suspendSubject(c)
			failReads(c, holder)
			c.AddHost()
			waitUntilSubjectHasResumed(c)
			holder.SetStorageFault(StorageFault{})
			requireOutcome(c, "")
		})
	})
}

func TestOnlyCopyOfSavedStateOutlastsReadErrors(t *testing.T) {
	runParallelCluster(t, fullFleetOptions, func(_ *testing.T, c *Cluster) {
		suspendSubject(c)
		holders := waitForHolders(c, subjectVM)
		for _, fault := range []StorageFault{{IsStandbyUnreadable: true}, {}} {
			for _, holder := range holders {
				holder.SetStorageFault(fault)
			}
			time.Sleep(20 * time.Second)
		}
		requireOutcome(c, "")
	})
}

func waitUntilSubjectHasResumed(c *Cluster) {
	c.t.Helper()
	c.WaitUntil(3*resumeLimit, func() error {
		if len(listSuspendedVMs(c)) > 0 || len(c.ListGuestHosts(subjectVM)) == 0 {
			return errors.New("the VM is still suspended")
		}
		return nil
	})
}
