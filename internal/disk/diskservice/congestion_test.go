//go:build !race

package diskservice

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskclient"
	"evac/internal/network/transport/simnet"
)

const (
	fleetHostCount     = 12
	fleetDiskCount     = 24
	fleetWriteInterval = 500 * time.Millisecond
	fleetPacketRate    = 2000
	// maxPacketsPerWrite includes the heartbeats.
	maxPacketsPerWrite = 45
	congestionDuration = time.Minute
)

// busyFleet has a writer for each of fleetDiskCount disks, whose groups and replicas are spread over the storage hosts.
type busyFleet struct {
	*testCluster
	*fleetCounters
	disks       []ids.VMID
	stopWriters func()
}

// fleetCounters is a slog.Handler for all hosts.
type fleetCounters struct {
	memberChangeCount, additionCount, writeCount atomic.Int64
	// groupChangeCount counts the applied commands and the changes of leadership, on each voter.
	groupChangeCount atomic.Int64
}

func (*fleetCounters) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}
func (f *fleetCounters) WithAttrs([]slog.Attr) slog.Handler { return f }
func (f *fleetCounters) WithGroup(string) slog.Handler      { return f }

func (f *fleetCounters) Handle(_ context.Context, record slog.Record) error {
	switch record.Message {
	case "changing the members of a disk's log":
		f.memberChangeCount.Add(1)
	case "added disk replicas":
		f.additionCount.Add(1)
	}
	return nil
}

func runBusyFleet(t *testing.T, test func(*busyFleet)) {
	counters := &fleetCounters{}
	configure := func(config *Config) {
		config.CapacityBytes, config.Logger = fleetDiskCount*testSizeBytes, slog.New(slog.NewMultiHandler(counters, config.Logger.Handler()))
	}
	runCluster(t, clusterOptions{hostCount: fleetHostCount, configure: configure}, func(c *testCluster) {
		ctx, cancel := context.WithCancel(c.Context())
		var writers sync.WaitGroup
		f := &busyFleet{testCluster: c, fleetCounters: counters, stopWriters: func() { cancel(); writers.Wait() }}
		defer f.stopWriters()
		for index := range fleetDiskCount {
			disk, owner := testDisk+1+ids.VMID(index), c.hosts[index%(fleetHostCount-1)] // The last host may crash.
			getHost := func(offset int) *testHost { return c.hosts[(index+offset*(1+index/fleetHostCount))%fleetHostCount] }
			c.requireSuccess(owner.service.CreateDisk(c.newContext(), disk, testSizeBytes, listIDs(getHost(0), getHost(1), getHost(2)), listIDs(getHost(3), getHost(4))...))
			device := owner.service.Attach(disk, testSizeBytes, 1)
			c.requireSuccess(device.WaitUntilReady(c.newContext()))
			f.disks = append(f.disks, disk)
			writers.Go(func() { f.writeUntilCanceled(ctx, device) })
			time.Sleep(fleetWriteInterval / fleetDiskCount)
		}
		time.Sleep(5 * time.Second)
		counters.memberChangeCount.Store(0)
		for _, host := range c.hosts {
			defer host.config.Groups.OnChange(ids.KindDisk, func(ids.GroupID) { counters.groupChangeCount.Add(1) })()
		}
		test(f)
	})
}

// writeUntilCanceled reads the last value back at the end.
func (f *busyFleet) writeUntilCanceled(ctx context.Context, device *diskclient.Device) {
	value, data := uint64(0), make([]byte, blockSize)
	for workqueue.SleepWhileActive(ctx, fleetWriteInterval) {
		value++
		if err := device.WriteAt(f.newContext(), makeBlock(value), 0); err != nil {
			f.Errorf("write %d: %v", value, err)
			return
		}
		f.writeCount.Add(1)
	}
	if err := device.ReadAt(f.newContext(), data, 0); err != nil || !slices.Equal(data, makeBlock(value)) {
		f.Errorf("block 0 does not have value %d; the error is %v", value, err)
	}
}

// congestNetwork gives delayedCount of every six hosts a queue for congestionDuration, whose delay moves towards a new random target every few seconds.
func (f *busyFleet) congestNetwork(delayedCount int, maxQueueDelay time.Duration) {
	const stepInterval, stepsPerTarget = 100 * time.Millisecond, 40
	hosts := slices.Concat(f.hosts, f.controlHosts)
	delays, targets := make([]time.Duration, len(hosts)), make([]time.Duration, len(hosts))
	for step := range int(congestionDuration / stepInterval) {
		for index, host := range hosts {
			if step%stepsPerTarget == 0 && index*delayedCount%6 < delayedCount {
				targets[index] = time.Duration(f.random.Int64N(int64(maxQueueDelay)))
			}
			maxStep := maxQueueDelay / 25
			delays[index] += min(max(targets[index]-delays[index], -maxStep), maxStep)
			f.network.SetSlowdown(host.id, simnet.Slowdown{PacketsPerSecond: fleetPacketRate, MinQueueDelay: delays[index]})
		}
		time.Sleep(stepInterval)
	}
}

func (f *busyFleet) readRecords() (records []diskrecord.Record) {
	for _, disk := range f.disks {
		record, err := diskrecord.Type.Read(f.newContext(), f.hosts[0].config.Groups, disk)
		f.requireSuccess(err)
		records = append(records, record)
	}
	return records
}

func (f *busyFleet) countReplicas() (replicaCount int) {
	for _, host := range f.hosts {
		replicaCount += len(host.service.GetUsage().Replicas)
	}
	return replicaCount
}

func (f *busyFleet) countPackets() (packetCount int) {
	for _, host := range f.hosts {
		packetCount += f.network.GetPacketCount(host.id)
	}
	return packetCount
}

func TestCongestedNetworkCausesNoStormOfChanges(t *testing.T) {
	for name, test := range map[string]struct {
		delayedCount  int
		maxQueueDelay time.Duration
	}{"a third of the hosts": {2, 500 * time.Millisecond}, "most hosts": {5, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			runBusyFleet(t, func(f *busyFleet) {
				replicaCount, packetCount, writeCount := f.countReplicas(), f.countPackets(), f.writeCount.Load()
				f.congestNetwork(test.delayedCount, test.maxQueueDelay)
				extraCount, packetCount, writeCount := f.countReplicas()-replicaCount, f.countPackets()-packetCount, f.writeCount.Load()-writeCount
				f.network.Heal()
				time.Sleep(20 * time.Second)
				f.Logf("%d member changes, %d additions, %d extra replicas, %d group changes, %d packets, %d writes",
					f.memberChangeCount.Load(), f.additionCount.Load(), extraCount, f.groupChangeCount.Load(), packetCount, writeCount)
				if f.memberChangeCount.Load() > fleetDiskCount || f.additionCount.Load() > 0 || extraCount > 0 {
					f.Errorf("expected at most %d member changes, and no new replica", fleetDiskCount)
				}
				if int64(packetCount) > maxPacketsPerWrite*writeCount {
					f.Errorf("expected at most %d packets per write", maxPacketsPerWrite)
				}
				for index, record := range f.readRecords() {
					if !hasThreeMembers(record) {
						f.Errorf("disk %d has the record %+v after the congestion, expected three members", index, record)
					}
				}
			})
		})
	}
}

func TestLostHostIsReplacedInACongestedNetwork(t *testing.T) {
	for name, removeHost := range map[string]func(*busyFleet, *testHost){
		"crash":  func(f *busyFleet, host *testHost) { f.crashHost(host) },
		"notice": func(_ *busyFleet, host *testHost) { host.setNotice(time.Now().Add(2 * time.Minute)) },
	} {
		t.Run(name, func(t *testing.T) {
			runBusyFleet(t, func(f *busyFleet) {
				lost := f.hosts[fleetHostCount-1]
				lostCount := int64(len(lost.service.GetUsage().Replicas))
				for _, host := range slices.Concat(f.hosts, f.controlHosts) {
					f.network.SetSlowdown(host.id, simnet.Slowdown{PacketsPerSecond: fleetPacketRate, MinQueueDelay: 400 * time.Millisecond})
				}
				time.Sleep(5 * time.Second)
				removeHost(f, lost)
				startTime := time.Now()
				for f.additionCount.Load() < lostCount && time.Since(startTime) < 20*time.Second {
					time.Sleep(100 * time.Millisecond)
				}
				f.Logf("%d of %d replicas were added after %v", f.additionCount.Load(), lostCount, time.Since(startTime))
				time.Sleep(15 * time.Second)
				for index, record := range f.readRecords() {
					if !hasThreeMembers(record) || record.Log.HasMember(lost.id) {
						f.Errorf("disk %d has the record %+v, expected three members on other hosts than %s", index, record, lost.id)
					}
				}
				if count := f.additionCount.Load(); count != lostCount {
					f.Errorf("%d replicas were added for %d lost ones", count, lostCount)
				}
			})
		})
	}
}
