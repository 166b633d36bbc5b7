package diskservice

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/cluster/ownership/diskrecord"
)

// TestRandomlyRestoredVolumesServeNoOldValue copies all volumes under load and beside random faults, cuts the power soon afterwards, and
// restores most of them. The marks stay. The disk may be lost, but each block must be a linearizable register.
func TestRandomlyRestoredVolumesServeNoOldValue(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			r, options := newFaultRun(seed)
			r.destructionBudget = 0
			runCluster(t, options, func(c *testCluster) {
				r.testCluster = c
				r.restoreVolumesUnderLoad()
				r.Log("the last read has returned", r.checkReads(r.listRunningHosts()))
			})
		})
	}
}

func (r *faultRun) restoreVolumesUnderLoad() {
	ctx, cancel := context.WithCancel(r.Context())
	defer r.clients.Wait()
	defer cancel()
	r.ctx = ctx
	r.startWriter(r.hosts[0], diskrecord.Handoff{})
	time.Sleep(time.Second)
	for range r.random.IntN(4) {
		if host := r.drawHost(); host.stop != nil {
			r.injectFault(host)
		}
		time.Sleep(time.Duration(r.random.Int64N(int64(time.Second))))
	}
	snapshots := map[*testHost]*diskVolume{}
	for _, host := range r.hosts {
		snapshots[host] = host.diskFS.CrashClone(vfs.CrashCloneCfg{})
	}
	time.Sleep(time.Duration(r.random.Int64N(1 << (22 + r.random.IntN(9)))))
	r.cutPower(r.hosts...)()
	for _, host := range r.hosts {
		if r.random.IntN(4) == 0 {
			continue
		}
		for _, path := range []string{"/progress", "/progress-1"} {
			if marks, err := durable.ReadFile(host.diskFS, path); err == nil {
				r.requireSuccess(durable.ReplaceFile(snapshots[host], path, marks))
			}
		}
		host.diskFS = snapshots[host]
	}
	clear(r.deadlines)
	r.removeFaults()
	r.restartHosts()
}
