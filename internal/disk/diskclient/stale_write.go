package diskclient

import (
	"errors"
	"slices"

	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/diskprotocol"
)

// attemptStaleWrite follows the end of the pipeline of a superseded device, which has failed with cause. While the failpoint
// for stale instances is armed, it sends the guest's next write to the former members until one has rejected it, like a
// writer that has not seen cause. It commits nothing.
func (p *pipeline) attemptStaleWrite(cause error) {
	d := p.device
	for d.client.failpoints.IsHoldingStaleInstances() && d.ctx.Err() == nil {
		d.cancelReads(cause) // A pending read could block the guest's next write.
		p.startRound()
		if p.rounds = slices.DeleteFunc(p.rounds, (*round).isProbe); len(p.rounds) > 0 && p.isRejectedAsStale(p.rounds[0]) {
			return
		}
		d.queue.submitted.Wait(d.ctx, retryInterval)
	}
}

func (p *pipeline) isRejectedAsStale(r *round) bool {
	node := p.device.client.node
	return slices.ContainsFunc(p.members.required, func(member diskrecord.Member) bool {
		ctx, cancel := node.LimitCall(p.device.ctx, member.Host, diskpeers.CallTimeout)
		defer cancel()
		response, err := diskprotocol.AppendMethod.Call(ctx, node.Transport, member.Host, r.payload.Bytes)
		return err == nil && errors.Is(diskprotocol.ValidateAppendResponse(response, member.Incarnation), diskrecord.ErrStaleEpoch)
	})
}
