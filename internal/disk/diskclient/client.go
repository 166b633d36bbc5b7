// Package diskclient attaches disks for the VMs of one host, and creates, grows and deletes them. It is the writer of
// package diskprotocol, which has the invariants.
//
// A Device takes over the log and then runs one pipeline, whose goroutine owns all protocol state. The pipeline turns
// queued writes into entries, commits them in order, and changes the members as planMembers decides. Each block is a
// linearizable register; a write of several blocks is not atomic.
//
// A leader may close the log of a device that it takes for dead. If nobody else has attached, the device then takes
// the log over again, acknowledges the writes that the end includes, and repeats the others.
package diskclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicalag"
)

// ErrClosed reports that a Device or its Client has been closed.
var ErrClosed = errors.New("block device is closed")

// stallTimeout exceeds the time for which a device waits for a replica on a failed host.
const stallTimeout = 6 * time.Second

// Client holds the devices of one host. It is safe for concurrent use.
type Client struct {
	node           diskpeers.Node
	failpoints     *failpoint.Set
	hasObjectStore func() bool
	ctx            context.Context
	cancel         context.CancelCauseFunc
	unsubscribe    func()
	goroutines     sync.WaitGroup
	// firstWaits has the recent waits of all devices for the first acknowledgement of a round.
	firstWaits replicalag.Timeouts
	latencies  replicalag.PeerLatencies
	slowHosts  replicalag.Detector
	removals   replicalag.Removals
	outliers   replicalag.Outliers
	// limitRaises paces the commit limits of all devices.
	limitRaises     *rate.Limiter
	slowRequestLogs retry.Budget

	// mu guards devices, and orders the start of goroutines before the wait in Close.
	mu      sync.Mutex
	devices map[*Device]struct{}
}

// Stall describes a device that has completed nothing for stallTimeout, although it has work.
type Stall struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// Hosts have the disk's replicas.
	Hosts []ids.HostID `cbor:"2,keyasint,omitempty"`
}

// New returns a client without devices. failpoints may be nil. The caller must call Close.
func New(node diskpeers.Node, failpoints *failpoint.Set, hasObjectStore func() bool) *Client {
	c := &Client{node: node, failpoints: failpoints, hasObjectStore: hasObjectStore, limitRaises: rate.NewLimiter(maxLimitRaiseRate, maxLimitRaiseRate/10), devices: make(map[*Device]struct{})}
	c.slowRequestLogs = retry.NewBudget(slowRequestLogRate, slowRequestLogBurstCount)
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.unsubscribe = node.Hosts.Liveness.Subscribe(c.handleHostChange)
	diskprotocol.WriterMethod.Handle(node.Transport, c.handleWriterQuery)
	diskprotocol.CommitPointMethod.Handle(node.Transport, c.handleCommitPointQuery)
	return c
}

// Close stops all devices. Their logs stay open for the next takeover.
func (c *Client) Close() {
	c.unsubscribe()
	c.mu.Lock()
	c.cancel(ErrClosed)
	c.mu.Unlock()
	c.goroutines.Wait()
}

// Attach returns a device for disk at once. In the background it records the local host as the owner of epoch, and
// takes over the log; I/O waits for that. A later Attach with the same or a higher epoch supersedes the device.
func (c *Client) Attach(disk ids.VMID, sizeBytes int64, epoch ids.Epoch) *Device {
	return c.AttachAfterHandoff(disk, sizeBytes, epoch, diskrecord.Handoff{})
}

// AttachAfterHandoff is Attach with the result of the previous device's Suspend. It needs one Raft commit and no replica,
// unless another attachment has come between the two.
func (c *Client) AttachAfterHandoff(disk ids.VMID, sizeBytes int64, epoch ids.Epoch, handoff diskrecord.Handoff) *Device {
	return c.startDevice(newDevice(c, disk, sizeBytes, epoch), handoff)
}

func (c *Client) startDevice(d *Device, handoff diskrecord.Handoff) *Device {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() != nil {
		close(d.stopped)
		return d
	}
	c.devices[d] = struct{}{}
	c.goroutines.Go(func() {
		d.runWriter(handoff)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.devices, d)
	})
	return d
}

// ObserveRecord passes a committed, possibly outdated record to the devices of disk. It does not block.
func (c *Client) ObserveRecord(disk ids.VMID, record diskrecord.Record) {
	for _, d := range c.listDevices() {
		if d.disk == disk {
			d.observeRecord(record)
		}
	}
}

// ListStalls describes the devices that are stalled.
func (c *Client) ListStalls() (stalls []Stall) {
	for _, d := range c.listDevices() {
		if startTime := d.waitStartTime.Load(); startTime != nil && time.Since(*startTime) >= stallTimeout && d.Err() == nil {
			stalls = append(stalls, Stall{Disk: d.disk, Hosts: d.getRecord().ListHosts()})
		}
	}
	return stalls
}

func (c *Client) listDevices() []*Device {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Keys(c.devices))
}

func (c *Client) handleHostChange(host ids.HostID) {
	if c.node.Hosts.GetState(host).IsSuspect() {
		c.outliers.RecordSilence(host)
	}
	for _, d := range c.listDevices() {
		if d.watches.HasHost(host) {
			d.changed.Notify()
		}
	}
}

func (c *Client) handleWriterQuery(_ context.Context, _ ids.HostID, request diskprotocol.WriterRequest) (bool, error) {
	c.ObserveRecord(request.Disk, request.Record)
	return slices.ContainsFunc(c.listDevices(), func(d *Device) bool { return d.disk == request.Disk && d.attachID == request.AttachID }), nil
}

func (c *Client) handleCommitPointQuery(_ context.Context, _ ids.HostID, request diskprotocol.WriterRequest) (diskprotocol.CommitPointResponse, error) {
	for _, d := range c.listDevices() {
		if progress := d.getProgress(); d.disk == request.Disk && d.attachID == request.AttachID && progress.Writer == request.Record.Log.Writer {
			return diskprotocol.CommitPointResponse{CommitPoint: progress.Final, IsKnown: true}, nil
		}
	}
	return diskprotocol.CommitPointResponse{}, nil
}
