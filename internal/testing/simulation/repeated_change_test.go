package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/multiraft"
)

// The disk is idle, so the time of the later snapshot's content precedes the request and cannot reveal its delay.
func TestDelayedRequestDoesNotApplyToALaterSnapshot(t *testing.T) {
	for name, test := range map[string]struct{ hasVersion, isRestore bool }{
		"deletion without version": {}, "deletion with an equal version": {hasVersion: true}, "restore without version": {isRestore: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBackupCluster(t, nil, func(b *backupCluster) {
				b.checkDelayedSnapshotRequest(test.hasVersion, test.isRestore)
			})
		})
	}
}

func (b *backupCluster) checkDelayedSnapshotRequest(hasVersion, isRestore bool) {
	b.createFilledVM(1)
	snapshotVersion := createSnapshot(b.Cluster, subjectVM, "daily").Version
	if !hasVersion {
		snapshotVersion = 0
		b.fillDisk(2)
	}
	gate := &sendGate{}
	api := startAPINetwork(b.Cluster).newPlainClient(gate, b.ListHosts()[0])
	sendRequest := func() error {
		if isRestore {
			return getError(api.RestoreSnapshot(b.t.Context(), &evacv1.RestoreSnapshotRequest{Name: subjectVM, Snapshot: "daily", Version: snapshotVersion}))
		}
		return getError(api.DeleteSnapshot(b.t.Context(), &evacv1.DeleteSnapshotRequest{Name: subjectVM, Snapshot: "daily", Version: snapshotVersion}))
	}
	readSubjectVM(b.Cluster, api)
	b.RequireNoError(getError(api.ListSnapshots(b.t.Context(), &evacv1.ListSnapshotsRequest{Name: subjectVM})))
	release, result := gate.holdWrites(), make(chan error, 1)
	go func() { result <- sendRequest() }()
	time.Sleep(2 * time.Second)
	b.RequireNoError(b.deleteSnapshot("daily"))
	createSnapshot(b.Cluster, subjectVM, "daily")
	release()
	if err, snapshots := <-result, listSnapshots(b.Cluster, subjectVM); client.GetRefusal(err) != client.RefusalDelayed || len(snapshots) != 1 {
		b.t.Fatalf("the delayed request returned %v and left the snapshots %v, expected a refusal and the later snapshot", err, snapshots)
	}
	time.Sleep(2 * time.Second)
	b.RequireNoError(sendRequest())
}

func TestDelayedDeletionWithoutIDKeepsALaterImage(t *testing.T) {
	t.Parallel()
	runBackupCluster(t, nil, func(b *backupCluster) {
		b.importBaseImage(1, 4096)
		gate := &sendGate{}
		api := startAPINetwork(b.Cluster).newPlainClient(gate, b.ListHosts()[0])
		deleteImage := func() error {
			return getError(api.DeleteImage(b.t.Context(), &evacv1.DeleteImageRequest{Name: "base"}))
		}
		b.RequireNoError(getError(api.ListImages(b.t.Context(), &evacv1.ListImagesRequest{})))
		release, result := gate.holdWrites(), make(chan error, 1)
		go func() { result <- deleteImage() }()
		time.Sleep(2 * time.Second)
		b.RequireNoError(getError(b.api.DeleteImage(b.t.Context(), &evacv1.DeleteImageRequest{Name: "base"})))
		b.importBaseImage(2, 4096)
		time.Sleep(time.Second)
		release()
		requireErrorCode(b.Cluster, connect.CodeUnavailable, <-result)
		time.Sleep(2 * time.Second)
		b.RequireNoError(deleteImage())
	})
}

func TestStoreSettingWhoseReplyIsLostDoesNotUndoALaterChange(t *testing.T) {
	runLostSettingReply(t, func(ctx context.Context, node *agent.Node, rate int64) error {
		return node.Objects.SetFetchRate(ctx, rate)
	}, func(ctx context.Context, node *agent.Node) (int64, error) {
		setting, err := node.Objects.ReadSetting(ctx)
		return setting.FetchRate, err
	})
}

func TestSetValueWhoseReplyIsLostSucceedsAndDoesNotUndoALaterChange(t *testing.T) {
	setting := catalog.Setting[int64]{Name: "rate"}
	runLostSettingReply(t, func(ctx context.Context, node *agent.Node, rate int64) error {
		err := setting.SetValue(ctx, node.API.Catalog, rate)
		if err != nil {
			t.Errorf("SetValue(%d) returned %v, expected success", rate, err)
		}
		return err
	}, func(ctx context.Context, node *agent.Node) (int64, error) { return setting.Read(ctx, node.API.Catalog) })
}

// runLostSettingReply changes a setting through a second host while the first waits for the reply to its committed change.
func runLostSettingReply(t *testing.T, setRate func(context.Context, *agent.Node, int64) error, getRate func(context.Context, *agent.Node) (int64, error)) {
	const initialRate, firstRate, laterRate = 1 << 20, 2 << 20, 3 << 20
	runParallelCluster(t, Options{HasObjectStore: true, HostCount: 7, GroupSize: 3}, func(t *testing.T, c *Cluster) {
		time.Sleep(time.Minute)
		var hosts []*Host
		for _, host := range c.ListHosts() {
			if !slices.ContainsFunc(host.GetNode().Groups.ListLocalGroups(), func(info multiraft.GroupInfo) bool { return info.Group == catalog.Shard(0).GetGroup() }) {
				hosts = append(hosts, host) // It has no replica of the settings.
			}
		}
		first, second := hosts[0].GetNode(), hosts[1].GetNode()
		readRate := func() int64 {
			rate, err := getRate(t.Context(), second)
			c.RequireNoError(err)
			return rate
		}
		// The loop ends at the first delay that lies between the proposal and its reply.
		for delay := time.Millisecond / 4; delay < 50*time.Millisecond; delay += delay / 10 {
			c.RequireNoError(setRate(t.Context(), first, initialRate))
			result := make(chan error, 1)
			time.AfterFunc(delay, hosts[0].BlockInput)
			go func() { result <- setRate(t.Context(), first, firstRate) }()
			time.Sleep(time.Second)
			wasCommitted := readRate() == firstRate
			c.RequireNoError(setRate(t.Context(), second, laterRate))
			time.Sleep(6 * time.Second) // The call to the leader times out.
			c.Heal()
			if err := <-result; wasCommitted {
				if rate := readRate(); rate != laterRate {
					t.Errorf("the change returned %v, and the rate is %d, expected the later %d", err, rate, laterRate)
				}
				return
			}
			c.WaitUntilConverged()
		}
		t.Fatal("no change was committed before the partition")
	})
}
