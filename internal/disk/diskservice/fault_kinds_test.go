package diskservice

import (
	"errors"
	"io"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/objectstore/objectstoretest"
)

// This file has the faults of TestRandomFaults.

// aimTimeout bounds the wait for the step at which a crash is aimed.
const aimTimeout = 2 * time.Second

func (r *faultRun) logFault(name string, host *testHost) {
	r.Helper()
	r.Log(time.Now().Format("04:05.000"), name, host.name, host.id)
}

func (r *faultRun) injectFault(host *testHost) {
	other, duration := r.drawHost(), time.Duration(r.random.Int64N(int64(3*time.Second)))
	faults := []struct {
		name   string
		weight int
		inject func()
	}{
		{"crash", 3, func() { r.crashHost(host) }},
		{"restart", 2, func() { r.crashHost(host); r.restartHost(host) }},
		{"power loss", 1, func() { r.cutPower(r.hosts...)(); r.restartHosts() }},
		{"destruction", 1, func() { r.destroyHost(host) }},
		{"corruption", 1, func() { r.corruptFiles(r.drawReplicaHost()) }},
		{"isolation", 2, func() { r.network.Isolate(host.id) }},
		{"one-way partition", 2, func() { r.network.SetBlocked(host.id, other.id, host != other) }},
		{"pause", 2, func() { r.pauseHost(host, duration) }},
		{"notice", 2, func() { host.setNotice(time.Now().Add(2 * time.Minute)) }},
		{"revocation", 2, func() { r.revokeHost(r.drawReplicaHost(), 4*duration) }},
		{"slow storage", 2, func() { host.syncDelay.Store(int64(duration / 4)) }},
		{"stalled copies", 2, func() { r.drawReplicaHost().areReadsStalled.Store(true) }},
		{"full volume", 1, func() { host.isFull.Store(true) }},
		{"failing object store", 1, func() { r.bucket.SetFaults(objectstoretest.Faults{Latency: duration / 4, LostReplyFraction: 0.3}) }},
		{"repair", 7, r.removeFaults},
		{"takeover", 5, func() { r.startWriter(host, diskrecord.Handoff{}) }},
		{"handoff", 2, func() { r.startWriter(host, r.device.Stop()) }},
		{"handoff beside a resumed source", 1, func() { r.abortHandoff(host, duration) }},
		{"close", 1, r.device.Close},
		{"growth", 1, func() { r.growDisk(host) }},
		{"aim at a takeover", 2, func() { r.startWriter(host, diskrecord.Handoff{}); r.crashAfterChange(isAttaching) }},
		{"aim at a change of members", 2, func() { r.pauseHost(r.drawReplicaHost(), duration); r.crashAfterChange(hasOtherMembers) }},
		{"aim at a removal", 1, func() { r.revokeHost(r.drawReplicaHost(), time.Minute); r.crashAfterChange(hasFewerReplicas) }},
		{"aim at a fill", 2, func() { r.revokeHost(r.drawReplicaHost(), time.Minute); r.crashDuringOperation(r.makeFillMatcher()) }},
		{"aim at a deletion", 1, func() { r.revokeHost(r.drawReplicaHost(), time.Minute); r.crashDuringOperation(isDeletion) }},
		{"aim at a table commit", 2, func() { r.crashDuringOperation(isTableCommit) }},
	}
	var indexes []int
	for index, fault := range faults {
		indexes = append(indexes, slices.Repeat([]int{index}, fault.weight)...)
	}
	fault := faults[indexes[r.random.IntN(len(indexes))]]
	r.logFault(fault.name, host)
	fault.inject()
}

// findLatestRecord asks no group, which may have no quorum.
func (r *faultRun) findLatestRecord() (latest diskrecord.Record) {
	voters := r.controlHosts[:1]
	if r.options.hasStorageVoters {
		voters = r.hosts[:5]
	}
	for _, host := range voters {
		if host.stop == nil {
			continue
		}
		if record, _, _ := diskrecord.Type.GetLocal(host.config.Groups, testDisk); record.IsLaterThan(latest) {
			latest = record
		}
	}
	return latest
}

// drawReplicaHost returns any host if no record is known.
func (r *faultRun) drawReplicaHost() *testHost {
	record := r.findLatestRecord()
	hosts := slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return !record.HasReplica(host.id) })
	if len(hosts) == 0 {
		return r.drawHost()
	}
	return hosts[r.random.IntN(len(hosts))]
}

func isAttaching(before, after diskrecord.Record) bool {
	return after.GetWriter() != before.GetWriter()
}

func hasOtherMembers(before, after diskrecord.Record) bool {
	return !slices.Equal(before.Log.Members, after.Log.Members)
}

func hasFewerReplicas(before, after diskrecord.Record) bool {
	return slices.ContainsFunc(before.ListHosts(), func(host ids.HostID) bool { return !after.HasReplica(host) })
}

// crashAfterChange strikes within a few round trips after the record has changed as hasChanged describes.
func (r *faultRun) crashAfterChange(hasChanged func(before, after diskrecord.Record) bool) {
	before := r.findLatestRecord()
	for endTime := time.Now().Add(aimTimeout); !hasChanged(before, r.findLatestRecord()); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(endTime) {
			return
		}
	}
	time.Sleep(time.Duration(r.random.Int64N(1 << (20 + r.random.IntN(8)))))
	r.strikeHost([]*testHost{r.owner, r.drawReplicaHost(), r.drawReplicaHost()}[r.random.IntN(3)], func() {})
}

func isDeletion(_ *testHost, operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpRemove && (isDataFile(operation.Path) || strings.HasPrefix(path.Base(operation.Path), "index-"))
}

func isTableCommit(_ *testHost, operation errorfs.Op) bool {
	name := path.Base(operation.Path)
	return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (strings.HasPrefix(name, "manifest") || strings.HasPrefix(name, "index-"))
}

// makeFillMatcher matches the writes to data files on the hosts that have no complete replica now.
func (r *faultRun) makeFillMatcher() func(*testHost, errorfs.Op) bool {
	complete := r.findLatestRecord().ListCompleteHosts()
	filling := slices.DeleteFunc(slices.Clone(r.hosts), func(host *testHost) bool { return slices.Contains(complete, host.id) })
	return func(host *testHost, operation errorfs.Op) bool {
		return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && isDataFile(operation.Path) && slices.Contains(filling, host)
	}
}

// crashDuringOperation strikes a host just before one of its next file operations that match.
func (r *faultRun) crashDuringOperation(matches func(*testHost, errorfs.Op) bool) {
	reached, resumed := make(chan *testHost), make(chan struct{})
	skipped := make(chan struct{}, r.random.IntN(1<<r.random.IntN(5)))
	for _, host := range r.hosts {
		host.observeOperation.Store(new(func(operation errorfs.Op) {
			if !matches(host, operation) {
				return
			}
			select {
			case skipped <- struct{}{}:
				return
			default:
			}
			select {
			case reached <- host:
				<-resumed
			case <-resumed:
			}
		}))
	}
	resume := func() {
		for _, host := range r.hosts {
			host.observeOperation.Store(nil)
		}
		close(resumed)
	}
	select {
	case host := <-reached:
		r.strikeHost(host, resume)
	case <-time.After(aimTimeout):
		resume()
	}
}

// strikeHost crashes host, destroys it, or cuts the power of all hosts. It calls resume once their files are fixed.
func (r *faultRun) strikeHost(host *testHost, resume func()) {
	kind, hosts := r.random.IntN(6), []*testHost{host}
	if kind == 0 {
		hosts = r.hosts
	}
	r.logFault("hit", host)
	stopHosts := r.cutPower(hosts...)
	resume()
	switch stopHosts(); kind {
	case 0:
		r.logFault("power loss", host)
		r.restartHosts()
	case 1:
		r.destroyHost(host)
	case 2, 3:
		r.restartHost(host)
	}
}

func (r *faultRun) restartHost(host *testHost) {
	if host.stop == nil && !slices.Contains(r.endedHosts, host) {
		r.startHost(host)
		r.logFault("start", host)
		if deadline, isRevoked := r.deadlines[host]; isRevoked {
			host.setNotice(deadline)
		}
	}
}

func (r *faultRun) restartHosts() {
	for _, host := range r.hosts {
		r.restartHost(host)
	}
}

func (r *faultRun) pauseHost(host *testHost, duration time.Duration) {
	hostID := host.id
	r.network.Isolate(hostID)
	host.isStalled.Store(host.stop != nil)
	time.AfterFunc(duration, func() { r.network.EndIsolation(hostID); host.isStalled.Store(false) })
}

// spendDestruction reports whether the seed permits another destructive fault on host.
func (r *faultRun) spendDestruction(name string, host *testHost) bool {
	if r.destructionBudget == 0 || slices.Contains(r.endedHosts, host) {
		return false
	}
	r.logFault(name, host)
	r.destructionBudget--
	r.destructiveFaultCount++
	return true
}

// destroyHost ends a host for good.
func (r *faultRun) destroyHost(host *testHost) {
	if r.spendDestruction("destroyed", host) {
		r.endedHosts = append(r.endedHosts, host)
		r.crashHost(host)
		r.members.SetAlive(host.id, false)
	}
}

// corruptFiles changes a few of the blocks and entry pages in the data files of host.
func (r *faultRun) corruptFiles(host *testHost) {
	if !r.spendDestruction("corrupted", host) {
		return
	}
	r.hasCorruptFiles = true
	r.crashHost(host)
	names, err := host.diskFS.List(host.config.Directory)
	r.requireSuccess(err)
	slices.Sort(names)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isDataFile(name) }) {
		file, err := host.diskFS.OpenReadWrite(path.Join(host.config.Directory, name), vfs.WriteCategoryUnspecified)
		r.requireSuccess(err)
		content, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		r.requireSuccess(err)
		for offset := 0; offset < len(content); offset += blockSize {
			if decodeValue(content[offset:min(offset+blockSize, len(content))]) != 0 && r.random.IntN(10) == 0 {
				_, err = file.WriteAt([]byte("corrupt"), int64(offset))
				r.requireSuccess(err)
			}
		}
		r.requireSuccess(errors.Join(file.Sync(), file.Close()))
	}
	r.restartHost(host)
}

// revokeHost gives a notice, which endRevokedHosts enforces unless host is a voter.
func (r *faultRun) revokeHost(host *testHost, lifetime time.Duration) {
	if host.stop == nil {
		return
	}
	r.logFault("revoked", host)
	deadline := time.Now().Add(lifetime)
	if host.setNotice(deadline); !r.options.hasStorageVoters || slices.Index(r.hosts, host) >= 5 {
		r.deadlines[host] = deadline
	}
}

// endRevokedHosts replaces each revoked host that has no replica left by a new one, which is no destructive fault. One that has
// a replica at its deadline is destroyed if the seed permits that, and otherwise stays until the next repair.
func (r *faultRun) endRevokedHosts() {
	for _, host := range r.hosts {
		switch deadline, isRevoked := r.deadlines[host]; {
		case !isRevoked:
		case host.stop != nil && len(host.service.GetUsage().Replicas) == 0:
			r.logFault("released", host)
			delete(r.deadlines, host)
			r.crashHost(host)
			r.members.SetAlive(host.id, false)
			host.name, host.groupFS, host.diskFS = host.name+"+", vfs.NewCrashableMem(), newDiskVolume()
			r.restartHost(host)
		case time.Now().After(deadline):
			delete(r.deadlines, host)
			r.destroyHost(host)
		}
	}
}

// abortHandoff resumes the source, and half of the time lets a target attach all the same.
func (r *faultRun) abortHandoff(target *testHost, duration time.Duration) {
	handoff := r.device.Suspend()
	time.AfterFunc(duration/30, r.device.Resume)
	if r.random.IntN(2) == 0 {
		time.Sleep(time.Duration(r.random.Int64N(int64(200 * time.Millisecond))))
		r.startWriter(target, handoff)
	}
}

func (r *faultRun) growDisk(host *testHost) {
	if count := r.growthCount.Load(); count < maxGrowthCount {
		client := host.service.Client
		r.clients.Go(func() {
			if client.GrowDisk(r.ctx, testDisk, r.options.sizeBytes+(count+1)*growthBytes, func() error { return nil }) == nil {
				r.growthCount.CompareAndSwap(count, count+1)
			}
		})
	}
}

func (r *faultRun) removeFaults() {
	r.network.Heal()
	r.bucket.SetFaults(objectstoretest.Faults{})
	for _, host := range r.hosts {
		if host.repairStorage(); host.stop != nil {
			host.setNotice(r.deadlines[host])
		}
	}
}
