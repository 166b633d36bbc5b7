package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"evac/internal/control/hostcontrol"
)

// revokeBesideReleasedHosts revokes all hosts but releasedCount new, released ones, and returns at the deadline.
func revokeBesideReleasedHosts(t *testing.T, c *Cluster, releasedCount int) (revoked, released []*Host) {
	t.Helper()
	createVMs(c, 1)
	revoked, vm := c.ListHosts(), getSubjectID(c)
	for range releasedCount {
		released = append(released, c.AddHost())
	}
	c.WaitUntilConverged()
	for _, host := range released {
		drainHost(host)
	}
	waitUntilReleased(c, time.Minute, released...)
	c.AllowRestart(subjectVM)
	for _, host := range revoked {
		c.RequireNoError(host.Revoke(30 * time.Second))
	}
	for range 30 {
		time.Sleep(time.Second)
		for _, host := range released {
			for _, info := range host.GetNode().Groups.ListLocalGroups() {
				if slices.Contains(info.Voters, host.GetID()) {
					t.Fatalf("host %s has got a vote in group %s after its release", host.Name, info.Group)
				}
			}
			if host.hasReplicaFiles(vm) && isReleased(host) {
				t.Fatalf("host %s reports its release although it has a copy", host.Name)
			}
		}
	}
	for _, host := range revoked {
		if !host.hasReplicaFiles(vm) {
			t.Errorf("host %s has given up its copy for those on released hosts", host.Name)
		}
	}
	return revoked, released
}

// An operator may terminate a released host at any moment. The revoked hosts here return with their data.
func TestNothingReliesOnAReleasedHost(t *testing.T) {
	for _, releasedCount := range []int{1, 3} {
		t.Run(fmt.Sprint("released=", releasedCount), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
				revoked, released := revokeBesideReleasedHosts(t, c, releasedCount)
				for _, host := range released {
					host.Terminate()
				}
				for _, host := range revoked {
					host.Crash()
				}
				time.Sleep(time.Second)
				restoreCluster(c)
			})
		})
	}
}

func TestReleasedHostsSaveTheDiskAndTheCatalog(t *testing.T) {
	for _, releasedCount := range []int{1, 3} {
		t.Run(fmt.Sprint("released=", releasedCount), func(t *testing.T) {
			runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
				revoked, released := revokeBesideReleasedHosts(t, c, releasedCount)
				for _, host := range revoked {
					host.Terminate()
				}
				for _, host := range released {
					host.GetNode().Controller.ApplyChange(hostcontrol.Change{Uncordon: true})
				}
				for range 3 - releasedCount {
					c.AddHost()
				}
				time.Sleep(30 * time.Second)
				requireRecovery(c, "")
				requireRecovery(c, subjectVM)
				c.WaitUntilConverged()
				requireBootCount(c, subjectVM, 2)
			})
		})
	}
}

func TestReleasedHostIsReleasedAgainOnceOtherHostsStay(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 3}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		revoked, released := c.ListHosts(), c.AddHost()
		c.WaitUntilConverged()
		drainHost(released)
		waitUntilReleased(c, time.Minute, released)
		for _, host := range revoked {
			c.RequireNoError(host.Revoke(5 * time.Minute))
		}
		if time.Sleep(20 * time.Second); isReleased(released) {
			t.Fatalf("host %s is released beside hosts that all have a notice", released.Name)
		}
		for range 3 {
			c.AddHost()
		}
		leaving := append(revoked, released)
		waitUntilReleased(c, time.Minute, leaving...)
		for _, host := range leaving {
			host.Terminate()
		}
		c.WaitUntilConverged()
	})
}
