package diskclient

import (
	"context"
	"errors"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

// refusedReadInterval is the period at which a read is repeated after diskprotocol.ErrLinkBusy.
const refusedReadInterval = 100 * time.Millisecond

// callReadMethod reads within the guest's shares of both links. timeout applies to each call, and not to the waits for those shares.
func (d *Device) callReadMethod(ctx context.Context, host ids.HostID, request diskprotocol.ReadRequest, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	node, link, chargedBytes := d.client.node, d.client.node.Transport.GetScheduler(), 0
	chargeUpTo := func(payloadBytes int) (err error) {
		if host != node.Transport.GetHost() && payloadBytes > chargedBytes {
			_, err = link.WaitForDiskShare(ctx, linksched.Ingress, d.disk, payloadBytes-chargedBytes)
			chargedBytes = payloadBytes
		}
		return err
	}
	callOnce := func() ([]byte, error) {
		// The size of the response is unknown, because zero blocks take no space. While others need the link, a read pays for the largest in advance.
		if link.AreGuestsYielding(linksched.Ingress) {
			if err := chargeUpTo(int(request.Count) * blockSize); err != nil {
				return nil, err
			}
		}
		// The round of the read removes a member that has stopped, long before its host is suspect.
		wasMember := d.getRecord().Log.HasMember(host)
		callContext, cancel := node.LimitCallUntil(ctx, host, timeout, func() bool { return wasMember && !d.getRecord().Log.HasMember(host) })
		defer cancel()
		return diskprotocol.ReadMethod.Call(callContext, node.Transport, host, replicastore.EncodeMessage(request, nil))
	}
	response, err := callOnce()
	if errors.Is(err, diskprotocol.ErrLinkBusy) {
		response, err = d.repeatRefusedRead(ctx, callOnce)
	}
	if chargedBytes == 0 {
		_ = chargeUpTo(len(response)) // The blocks are valid even if ctx ends.
	}
	return response, err
}

// repeatRefusedRead serves the refused reads one at a time, in their order.
func (d *Device) repeatRefusedRead(ctx context.Context, callOnce func() ([]byte, error)) ([]byte, error) {
	select {
	case d.refusedReadSlot <- struct{}{}:
		defer func() { <-d.refusedReadSlot }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		if response, err := callOnce(); !errors.Is(err, diskprotocol.ErrLinkBusy) {
			return response, err
		}
		if err := workqueue.Sleep(ctx, refusedReadInterval); err != nil {
			return nil, err
		}
	}
}
