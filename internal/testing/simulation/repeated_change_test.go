package simulation

import (
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
	"evac/internal/testing/knownbug"
)

// The disk is idle, so the time of the later snapshot precedes the request and cannot reveal its delay.
func TestDelayedDeletionWithoutVersionKeepsALaterSnapshot(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.createFilledVM(1)
		createSnapshot(b.Cluster, subjectVM, "daily")
		b.fillDisk(2)
		gate := &sendGate{}
		api := startAPINetwork(b.Cluster).newPlainClient(gate, b.ListHosts()[0])
		readSubjectVM(b.Cluster, api)
		release, result := gate.holdWrites(), make(chan error, 1)
		go func() {
			result <- getError(api.DeleteSnapshot(b.t.Context(), &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: "daily"}))
		}()
		time.Sleep(2 * time.Second)
		b.RequireNoError(b.deleteSnapshot("daily"))
		later := createSnapshot(b.Cluster, subjectVM, "daily")
		release()
		err := <-result
		snapshots := listSnapshots(b.Cluster, subjectVM)
		knownbug.ExpectFailure(t, "delayed-snapshot-deletion", func(t testing.TB) {
			if len(snapshots) == 0 {
				t.Errorf("the delayed DeleteSnapshot returned %v and has deleted the later snapshot, whose time is %v old; expected a refusal", err, time.Since(later.Time.AsTime()))
			}
		})
	})
}

func TestStoreSettingWhoseReplyIsLostDoesNotUndoALaterChange(t *testing.T) {
	const initialRate, firstRate, laterRate = 1 << 20, 2 << 20, 3 << 20
	runParallelCluster(t, Options{HasObjectStore: true, HostCount: 7, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		time.Sleep(time.Minute)
		var hosts []*Host
		for _, host := range c.ListHosts() {
			if !slices.ContainsFunc(host.GetNode().Groups.ListLocalGroups(), func(info multiraft.GroupInfo) bool { return info.Group == catalog.Shard(0).GetGroup() }) {
				hosts = append(hosts, host) // It has no replica of the settings.
			}
		}
		first, second := hosts[0].GetNode().Objects, hosts[1].GetNode().Objects
		readRate := func() int64 {
			setting, err := second.ReadSetting(t.Context())
			c.RequireNoError(err)
			return setting.FetchRate
		}
		// The loop ends at the first delay that lies between the proposal and its reply.
		for delay := time.Millisecond / 4; delay < 50*time.Millisecond; delay += delay / 10 {
			c.RequireNoError(first.SetFetchRate(t.Context(), initialRate))
			result := make(chan error, 1)
			time.AfterFunc(delay, hosts[0].BlockInput)
			go func() { result <- first.SetFetchRate(t.Context(), firstRate) }()
			time.Sleep(time.Second)
			wasCommitted := readRate() == firstRate
			c.RequireNoError(second.SetFetchRate(t.Context(), laterRate))
			time.Sleep(6 * time.Second) // The call to the leader times out.
			c.Heal()
			if err := <-result; wasCommitted {
				if rate := readRate(); rate != laterRate {
					t.Errorf("SetFetchRate returned %v, and the rate is %d, expected the later %d", err, rate, laterRate)
				}
				return
			}
			c.WaitUntilConverged()
		}
		t.Fatal("no change was committed before the partition")
	})
}
