package diskclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
)

// readOrder remembers the replicas whose reads have timed out. It is safe for concurrent use.
type readOrder struct {
	stallTimes sync.Map
	// watchedHosts has a value for each call of watchStalledReplica in progress, which is true once the replica is hung.
	watchedHosts sync.Map
}

func (o *readOrder) recordStall(host ids.HostID) { o.stallTimes.Store(host, time.Now()) }

func (o *readOrder) hasStalled(host ids.HostID) bool {
	stallTime, isRecorded := o.stallTimes.Load(host)
	return isRecorded && time.Since(stallTime.(time.Time)) < stalledHostLifetime
}

// isHung reports that host answers heartbeats, but has not answered its last read within maxReadTimeout.
func (o *readOrder) isHung(host ids.HostID) bool {
	isHung, _ := o.watchedHosts.Load(host)
	return isHung == true
}

// watchStalledReplica repeats a read that has timed out, in the background, until it ends otherwise. Without writes nothing
// else shows that the storage of a member hangs.
func (d *Device) watchStalledReplica(host ids.HostID, request diskprotocol.ReadRequest) {
	if _, isWatched := d.readOrder.watchedHosts.LoadOrStore(host, false); isWatched {
		return
	}
	request.MustFill = false // A fill would also wait for other hosts.
	go func() {
		defer d.changed.Notify()
		defer d.readOrder.watchedHosts.Delete(host)
		for {
			ctx, cancel := d.client.node.LimitCall(d.ctx, host, maxReadTimeout)
			_, err := diskprotocol.ReadMethod.Call(ctx, d.client.node.Transport, host, replicastore.EncodeMessage(request, nil))
			if cancel(); !errors.Is(err, context.DeadlineExceeded) {
				return
			}
			d.readOrder.watchedHosts.Store(host, true)
			d.changed.Notify()
		}
	}()
}
