//go:build !race

package diskservice

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/disk/diskclient"
)

// slowRequestLog is a slog.Handler that keeps the attributes of the latest record about a slow request.
type slowRequestLog struct {
	fleetCounters
	attributes atomic.Pointer[map[string]slog.Value]
}

func (l *slowRequestLog) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "a disk request was slow" {
		attributes := map[string]slog.Value{}
		for attribute := range record.Attrs {
			attributes[attribute.Key] = attribute.Value
		}
		l.attributes.Store(&attributes)
	}
	return nil
}

func TestSlowWriteIsLoggedWithItsCause(t *testing.T) {
	log := &slowRequestLog{}
	runCluster(t, clusterOptions{hostCount: 3, configure: func(config *Config) { config.Logger = slog.New(log) }}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[0], 1)
		if c.writeBlock(device, 0, 7); log.attributes.Load() != nil {
			c.Fatalf("a fast write was logged with %v", *log.attributes.Load())
		}
		for _, host := range c.hosts {
			host.syncDelay.Store(int64(1200 * time.Millisecond))
		}
		c.hosts[2].syncDelay.Store(int64(1300 * time.Millisecond))
		duration := c.writeBlock(device, 0, 8)
		attributes := *log.attributes.Load()
		if attributes["member"].Duration() != duration.Round(time.Millisecond) || attributes["last_late_member"].Any() != c.hosts[2].id {
			c.Errorf("a write of %v was logged with %v, expected a wait for the member %s", duration, attributes, c.hosts[2].id)
		}
	})
}

// setSlowStorage delays the syncs of the host, which reports that as its health monitor would.
func (h *testHost) setSlowStorage(syncDelay time.Duration) {
	h.syncDelay.Store(int64(syncDelay))
	h.config.Members.UpdateLocal(func(member *membership.Member) { member.LastResort, member.Conditions = true, 1 })
}

func TestSlowMemberThatTheLogNeedsGetsASuccessor(t *testing.T) {
	const syncDelay = 1500 * time.Millisecond
	revokeHost := func(host *testHost) {
		host.config.Liveness.SetMigrating(true)
		host.setNotice(time.Now().Add(10 * time.Minute))
	}
	for name, disturb := range map[string]func(other, slow *testHost){
		"beside a slow member": func(other, slow *testHost) {
			other.setSlowStorage(syncDelay)
			slow.setSlowStorage(syncDelay)
		},
		"beside a revoked member": func(other, slow *testHost) {
			revokeHost(other)
			slow.setSlowStorage(syncDelay)
		},
		"before its host knows": func(other, slow *testHost) {
			revokeHost(other)
			slow.syncDelay.Store(int64(syncDelay))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{hostCount: 6, linkRate: 100e6}, func(c *testCluster) {
				device := c.attachDisk(c.hosts[0], 1)
				c.writeBlock(device, 0, 7)
				time.Sleep(5 * time.Second)
				disturb(c.hosts[1], c.hosts[2])
				time.Sleep(time.Second)
				if _, durations := c.writeForDuration(device, 20*time.Second); durations[0] > time.Second || durations[3] > 20*time.Millisecond {
					c.Errorf("the longest writes took %v", durations[:4])
				}
				if record := c.readRecord(); !record.HasReplica(c.hosts[4].id) || !record.HasReplica(c.hosts[5].id) || record.HasReplica(c.hosts[2].id) {
					c.Errorf("the replicas are on %v, expected a successor in the zone of each", record.ListHosts())
				}
				c.requireBlock(device, 0, 7)
			})
		})
	}
}

func TestSlowMembersWithoutASpareAreNotReported(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 3}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[0], 1)
		c.writeBlock(device, 0, 7)
		before := c.readRecord()
		c.hosts[1].setSlowStorage(time.Second)
		c.hosts[2].setSlowStorage(time.Second)
		c.writeForDuration(device, 20*time.Second)
		if after := c.readRecord(); after.GetVersion() != before.GetVersion() {
			c.Errorf("the record has changed from %+v to %+v", before, after)
		}
	})
}

func TestSlowMembersOfOneDiskExtendNoTimeoutOfAnother(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 7}, func(c *testCluster) {
		writer := c.hosts[0]
		attachNewDisk := func(disk ids.VMID, hosts ...*testHost) *diskclient.Device {
			c.requireSuccess(writer.service.CreateDisk(c.newContext(), disk, testSizeBytes, listIDs(hosts...)))
			device := writer.service.Attach(disk, testSizeBytes, 1)
			c.writeBlock(device, 0, 7)
			return device
		}
		slowDevice, device := c.attachDisk(writer, 1), attachNewDisk(testDisk+1, writer, c.hosts[3], c.hosts[4])
		attachNewDisk(testDisk+2, writer, c.hosts[5], c.hosts[6])
		c.hosts[1].syncDelay.Store(int64(500 * time.Millisecond))
		c.hosts[2].syncDelay.Store(int64(600 * time.Millisecond))
		c.writeBlock(slowDevice, 0, 7)
		c.network.Isolate(c.hosts[4].id)
		if duration := c.writeBlock(device, 0, 8); duration > 300*time.Millisecond {
			c.Errorf("the write took %v", duration)
		}
	})
}

func TestMemberOnASlowHostReturnsOnlyTwice(t *testing.T) {
	counters := &fleetCounters{}
	runCluster(t, clusterOptions{hostCount: 6, configure: func(config *Config) { config.Logger = slog.New(counters) }}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[0], 1)
		c.hosts[2].setSlowStorage(600 * time.Millisecond)
		if _, durations := c.writeForDuration(device, 30*time.Second); durations[0] > 300*time.Millisecond {
			c.Errorf("the longest writes took %v", durations[:4])
		}
		c.waitUntilReplicasAre(c.hosts[0], c.hosts[1], c.hosts[5])
		if count := counters.memberChangeCount.Load(); count > 6 {
			c.Errorf("the members have changed %d times, expected three removals, two returns and one addition", count)
		}
	})
}

func TestReadLeavesAMemberThatTheLogHasRemoved(t *testing.T) {
	runCluster(t, clusterOptions{hostCount: 4}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[3], 1)
		c.writeBlock(device, 0, 7)
		time.Sleep(5 * time.Second)
		c.network.Isolate(c.hosts[0].id) // It is in the reader's zone.
		startTime := time.Now()
		if c.requireBlock(device, 0, 7); time.Since(startTime) > 600*time.Millisecond {
			c.Errorf("the read took %v", time.Since(startTime))
		}
	})
}
