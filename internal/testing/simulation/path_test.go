package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/failpoint"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/supervisor"
)

// dropLargePackets leaves heartbeats and small calls between two hosts intact. The limit is below the
// reduced segment size, which would otherwise repair the path at about the time of the abort.
func dropLargePackets(c *Cluster, first, second *Host) {
	const limitBytes = 500
	c.Logf("drop large packets between %s and %s", first.Name, second.Name)
	c.network.SetSizeLimit(first.GetID(), second.GetID(), limitBytes)
	c.network.SetSizeLimit(second.GetID(), first.GetID(), limitBytes)
}

func TestEvacuationLeavesHolderWhosePathDropsLargePackets(t *testing.T) {
	runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
		c.DisableRelays()
		createVMs(c, 1)
		holder, source := waitUntilStandbyFilled(c, subjectVM), getVMHosts(c, subjectVM).owner
		dropLargePackets(c, source, holder)
		c.RequireNoError(source.Revoke(time.Minute))
		waitUntilOnlyGuestIsOn(c, subjectVM, testNotice, listOtherHosts(c, source, holder)...)
		restoreCluster(c)
	})
}

func TestEvacuationLeavesTargetWhosePathBreaksDuringPrecopy(t *testing.T) {
	runParallelCluster(t, Options{ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		c.DisableRelays()
		createVMs(c, 1)
		source := getVMHosts(c, subjectVM).owner
		c.RequireNoError(source.Revoke(time.Minute))
		target := c.FindHost(waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 }).Target.Name)
		dropLargePackets(c, source, target)
		waitUntilOnlyGuestIsOn(c, subjectVM, testNotice, listOtherHosts(c, source, target)...)
		restoreCluster(c)
	})
}

func TestEvacuationStaysLiveIfOnlyARelayPassesLargePacketsToTarget(t *testing.T) {
	runParallelCluster(t, Options{ConfigureNode: disableStandby}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		source := getVMHosts(c, subjectVM).owner
		c.RequireNoError(source.Revoke(time.Minute))
		dropLargePackets(c, source, c.FindHost(waitUntilOutgoing(c, source, func(status *supervisor.MigrationStatus) bool { return status.SentBytes > 0 }).Target.Name))
		waitUntilOnlyGuestIsOn(c, subjectVM, testNotice, listOtherHosts(c, source)...)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}

func TestPostcopyIsRelayedWhileOnlyItsTwoHostsAreCut(t *testing.T) {
	for name, breakPath := range map[string]func(*Cluster, *Host, *Host){"all packets": (*Cluster).BlockLink, "large packets": dropLargePackets} {
		t.Run(name, func(t *testing.T) {
			runParallelCluster(t, Options{}, func(_ *testing.T, c *Cluster) {
				c.DisableRelays()
				source, target, result := holdPostcopy(c)
				breakPath(c, source, target)
				source.SetFailpoint(failpoint.Postcopy, nil)
				waitUntilOnlyGuestIsOn(c, subjectVM, 2*time.Second, target)
				c.RequireNoError(<-result)
				restoreCluster(c)
				requireBootCount(c, subjectVM, 1)
			})
		})
	}
}

func TestNoMigrationTimesOutAtThreeMegabitsPerSecond(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, LinkBytesPerSecond: 3e6 / 8, MemoryBytes: 32 << 20, ConfigureNode: disableStandby}, func(t *testing.T, c *Cluster) {
		source, targets := c.ListHosts()[0], c.ListHosts()[1:3]
		results := make(chan error, len(targets))
		for index := range targets {
			createVMsOn(c, source, &evacv1.VMSpec{Name: fmt.Sprint("vm-", index), MemoryBytes: 6 << 20})
		}
		setCordoned(c, false, c.ListHosts()...)
		// The second migration gets no part of the link for the 12 s or more that the first takes.
		for index, instance := range source.GetNode().Supervisor.ListInstances() {
			request := supervisor.MigrationRequest{Key: instance.Key, Target: targets[index].GetNode().Supervisor.Local, Rank: index}
			go func() {
				_, err := source.GetNode().Supervisor.Migrate(t.Context(), request)
				results <- err
			}()
		}
		for range targets {
			c.RequireNoError(<-results)
		}
	})
}

func TestDeadlineDuringPostcopyIsAttributedToTheSource(t *testing.T) {
	runParallelCluster(t, Options{}, func(t *testing.T, c *Cluster) {
		source, target, result := holdPostcopy(c)
		c.AllowRestart(subjectVM)
		c.RequireNoError(source.Revoke(time.Second))
		<-result
		waitUntilEvent(c, subjectVM, vmrecord.EventRestarted, vmrecord.CauseMissedDeadline)
		events, err := target.ListEvents(subjectVM)
		c.RequireNoError(err)
		for _, event := range events {
			if event.Cause != "" && event.PreviousHost != source.Name || event.Type == string(vmrecord.EventEvicted) && !strings.Contains(event.Message, source.Name) {
				t.Errorf("event %v does not name the source %s", event, source.Name)
			}
		}
	})
}
