package overlay

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/route/routelease"
)

const (
	// announcementRepeatDelay is when Deliver repeats its announcement, in case the first was lost.
	announcementRepeatDelay = 20 * time.Millisecond
	// Redirects and changes of permits are repeated with exponential backoff between these intervals. A gateway that does not
	// answer may be overloaded, and receives the repetitions of every migration of a wave.
	minRedirectInterval = 5 * time.Millisecond
	maxRedirectInterval = routelease.HeartbeatInterval
	// maxForwardWait is how long Forward waits for acknowledgements. A gateway that runs has by then applied
	// the copy on its fence socket, whatever its backlog.
	maxForwardWait = 100 * time.Millisecond
	// redirectTimeout ends the redirects to a gateway that sends heartbeats but never acknowledges.
	redirectTimeout = 2 * routelease.LeaseDuration
	// urgentOutputDuration is how long after Deliver a guest's output skips the packing interval. It answers packets that
	// have already waited for the cutover.
	urgentOutputDuration = 50 * time.Millisecond
	// deliveryBatchSize limits one call of the deliver function during a flush.
	deliveryBatchSize = 256
	// typicalGatewayCount sizes a stack buffer; more gateways cost an allocation per batch.
	typicalGatewayCount = 32
)

// Port is the network attachment of one instance. Its methods are safe for concurrent use.
type Port struct {
	endpoint             *Endpoint
	vm                   ids.VMID
	address              netip.Addr
	epoch                ids.Epoch
	stale                chan struct{}
	redirectAcknowledged chan struct{}
	closed               atomic.Bool
	permits              permitIssuer
	// urgentOutputEnd is nil once that time has passed.
	urgentOutputEnd atomic.Pointer[time.Time]

	// mu guards the fields below. It is held while deliver runs.
	mu sync.Mutex
	// The port delivers if deliver is set, forwards if target is set, and otherwise holds.
	deliver     func(packets [][]byte)
	target      ids.HostID
	targetEpoch ids.Epoch
	held        holdQueue
	senders     senderTable
	// redirectedGateways have acknowledged targetEpoch.
	redirectedGateways []ids.HostID
	// redirectCount is the number of running calls of redirectGateways. While it is positive, a closed port forwards.
	redirectCount     int
	announcementTimer *time.Timer
	isStale           bool
}

// SendPackets sends guest output within the packing interval, whether or not the port holds
// its input. It drops packets with another source address.
func (p *Port) SendPackets(packets [][]byte) { p.sendOutput(packets, false) }

// SendPublicPackets is SendPackets for output with the public address of the VM's pool, which only the gateways check.
// A cloud passes it only from the gateway that has that address, so it does not avoid a slow one.
func (p *Port) SendPublicPackets(packets [][]byte) { p.sendOutput(packets, true) }

func (p *Port) sendOutput(packets [][]byte, isPublic bool) {
	if p.closed.Load() {
		return
	}
	e := p.endpoint
	if now := time.Now().Unix(); e.lastOutputTime.Load() != now {
		e.lastOutputTime.Store(now)
	}
	gateways, preferredCount := e.gateways.appendUsable(make([]ids.HostID, 0, typicalGatewayCount), p.address, isPublic)
	if len(gateways) == 0 {
		e.unroutableCount.Add(int64(len(packets)))
		return
	}
	writer := e.writer
	defer writer.Flush()
	isUrgent := p.isOutputUrgent()
	usedGateways := make([]ids.HostID, 0, typicalGatewayCount)
	for _, packet := range packets {
		if source, _, ok := tunnel.ParseAddresses(packet); !ok || source != p.address && !isPublic {
			e.invalidPacketCount.Add(1)
			continue
		}
		gateway := e.flows.selectReturnGateway(gateways, preferredCount, packet)
		if !slices.Contains(usedGateways, gateway) {
			usedGateways = append(usedGateways, gateway)
			if permit := p.issuePermit(gateway, true); permit.Expiry != 0 {
				writer.Append(gateway, tunnel.NewPermitRecord(tunnel.KindPermit, p.vm, p.epoch, permit))
			}
		}
		writer.Append(gateway, tunnel.Record{Kind: tunnel.KindFromGuest, VM: p.vm, Epoch: p.epoch, Payload: packet})
	}
	if isUrgent {
		writer.Expedite(usedGateways)
	}
}

func (p *Port) isOutputUrgent() bool {
	end := p.urgentOutputEnd.Load()
	if end != nil && time.Until(*end) <= 0 {
		p.urgentOutputEnd.CompareAndSwap(end, nil)
		return false
	}
	return end != nil
}

// Deliver passes the held packets and all later ones to deliver, in order, and announces the port to
// every gateway. The port's epoch must be committed, or confirmed by its source. The function must not block or retain the
// packets, and may call no method of the port but SendPackets. Deliver does nothing after Forward.
func (p *Port) Deliver(deliver func(packets [][]byte)) {
	p.mu.Lock()
	if p.closed.Load() || p.target != 0 {
		p.mu.Unlock()
		return
	}
	p.restorePermits()
	p.urgentOutputEnd.Store(new(time.Now().Add(urgentOutputDuration)))
	p.deliver = deliver
	for packets := range slices.Chunk(p.held.takePackets(), deliveryBatchSize) {
		p.deliverPacketsLocked(packets)
	}
	p.stopAnnouncementLocked()
	p.announcementTimer = time.AfterFunc(announcementRepeatDelay, p.sendAnnouncement)
	p.mu.Unlock()
	p.sendAnnouncement()
}

// Hold queues input, up to 16 MiB. After it returns, the deliver function is not running and will
// not be called.
func (p *Port) Hold() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deliver = nil
}

// Forward sends the held packets, and later ones until Close, to target, which must be
// the owner at epoch, or confirmed as that. It returns nil when every gateway has acknowledged the new route,
// or after maxForwardWait. The port then redirects the other gateways and forwards their packets for
// up to redirectTimeout, also after Close. After an error the port still forwards.
func (p *Port) Forward(ctx context.Context, target ids.HostID, epoch ids.Epoch) error {
	if target == 0 || epoch <= p.epoch {
		return fmt.Errorf("forward VM %s: target %s must be non-zero and epoch %d greater than port epoch %d", p.vm, target, epoch, p.epoch)
	}
	p.mu.Lock()
	if p.closed.Load() {
		p.mu.Unlock()
		return fmt.Errorf("forward VM %s: %w", p.vm, net.ErrClosed)
	}
	p.deliver = nil
	if epoch > p.targetEpoch {
		p.target, p.targetEpoch, p.redirectedGateways = target, epoch, nil
	}
	p.forwardPacketsLocked(p.held.takePackets())
	redirect, done := tunnel.NewRedirect(p.vm, p.target, p.targetEpoch), make(chan struct{})
	p.redirectCount++
	p.endpoint.redirects.Go(func() {
		defer close(done)
		p.redirectGateways(redirect)
		p.mu.Lock()
		p.redirectCount--
		p.mu.Unlock()
		p.removeIfFinished()
	})
	p.mu.Unlock()
	select {
	case <-ctx.Done():
		return fmt.Errorf("forward VM %s at epoch %d: %w", p.vm, epoch, ctx.Err())
	case <-done:
	case <-time.After(maxForwardWait):
	}
	return nil
}

// redirectGateways returns when every gateway has acknowledged or has not reached this host for a lease
// duration, or after redirectTimeout.
func (p *Port) redirectGateways(redirect tunnel.Record) {
	ctx, cancel := context.WithTimeout(p.endpoint.ctx, redirectTimeout)
	defer cancel()
	interval := minRedirectInterval
	p.endpoint.writer.SendFence(p.listUnredirectedGateways(), redirect)
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for pending := p.listUnredirectedGateways(); len(pending) > 0; pending = p.listUnredirectedGateways() {
		select {
		case <-ctx.Done():
			return
		case <-p.redirectAcknowledged:
		case <-timer.C:
			p.endpoint.writer.SendFence(pending, redirect)
			interval = min(2*interval, maxRedirectInterval)
			timer.Reset(interval)
		}
	}
}

// Stale returns a channel that is closed when a gateway reports a higher epoch while the port
// delivers. A port that holds or forwards expects its successor and ignores such reports.
func (p *Port) Stale() <-chan struct{} { return p.stale }

// Close discards the held packets. After it returns, the deliver function is not running.
func (p *Port) Close() {
	p.mu.Lock()
	p.closed.Store(true)
	p.deliver, p.held = nil, holdQueue{}
	p.stopAnnouncementLocked()
	p.mu.Unlock()
	p.removeIfFinished()
}

func (p *Port) isFinishedLocked() bool { return p.closed.Load() && p.redirectCount == 0 }

func (p *Port) removeIfFinished() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isFinishedLocked() {
		p.endpoint.removePort(p)
	}
}

// receivePackets returns false if the port is closed and no longer forwards.
func (p *Port) receivePackets(packets [][]byte) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.isFinishedLocked():
		return false
	case p.deliver != nil:
		p.deliverPacketsLocked(packets)
	case p.target != 0:
		p.forwardPacketsLocked(packets)
	default:
		for _, packet := range packets {
			if !p.held.pushPacket(packet) {
				p.endpoint.holdOverflowCount.Add(1)
			}
		}
	}
	return true
}

func (p *Port) forwardPacketsLocked(packets [][]byte) {
	// The packets have waited for the cutover, so they do not wait for the packing interval.
	writer := p.endpoint.writer
	defer writer.Flush()
	// The guest's next port does not know which senders it has heard here.
	for _, packet := range slices.DeleteFunc(packets, p.rejectPacketLocked) {
		writer.AppendControl(p.target, tunnel.Record{Kind: tunnel.KindToGuest, VM: p.vm, Epoch: p.targetEpoch, Payload: packet})
	}
}

func (p *Port) listUnredirectedGateways() []ids.HostID {
	gateways := p.endpoint.gateways.appendHeardWithin(nil, routelease.LeaseDuration)
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(gateways, func(gateway ids.HostID) bool { return slices.Contains(p.redirectedGateways, gateway) })
}

func (p *Port) handleRedirectAck(gateway ids.HostID, epoch ids.Epoch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if epoch != p.targetEpoch || slices.Contains(p.redirectedGateways, gateway) {
		return
	}
	p.redirectedGateways = append(p.redirectedGateways, gateway)
	workqueue.Notify(p.redirectAcknowledged)
}

func (p *Port) handleStaleReport(currentEpoch ids.Epoch) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if currentEpoch > p.epoch && p.deliver != nil && !p.isStale {
		p.isStale = true
		close(p.stale)
	}
}

func (p *Port) isDelivering() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.deliver != nil
}

func (p *Port) buildAnnouncement() tunnel.Record {
	return tunnel.Record{Kind: tunnel.KindAnnounce, VM: p.vm, Epoch: p.epoch}
}

func (p *Port) sendAnnouncement() {
	if p.isDelivering() {
		p.endpoint.writer.SendFence(p.endpoint.gateways.appendHeardWithin(nil, gatewayRetention), p.buildAnnouncement())
	}
}

func (p *Port) stopAnnouncementLocked() {
	if p.announcementTimer != nil {
		p.announcementTimer.Stop()
	}
}
