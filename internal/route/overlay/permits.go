package overlay

import (
	"context"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/route/overlay/tunnel"
)

const (
	// A permit normally lasts for basePermitLifetime plus two round trips to its gateway. That is how long
	// a gateway that does not answer delays the start of a pause.
	basePermitLifetime = 400 * time.Millisecond
	// A short permit lasts for shortPermitLifetime plus the path's round trip: one way for the age of the clock sample, and one for
	// its own transit. A revocation takes that round trip anyway, so this is how long a gateway that does not answer prolongs a pause.
	shortPermitLifetime = 80 * time.Millisecond
	// shortPermitPeriod is how long after ShortenPermits a port without a pause returns to normal permits.
	shortPermitPeriod = 2 * time.Second
	// renewalsPerLifetime is the number of permits that a sending port issues to a gateway per lifetime.
	renewalsPerLifetime = 4
	// clockRateDivisor expresses that clock rates differ by less than 5%.
	clockRateDivisor = 20
	// unknownGateway stands for the gateways with permits of a previous agent process, which gossip need not list. It acknowledges nothing.
	unknownGateway ids.HostID = 0
)

type permitMode uint8

const (
	permitsNormal permitMode = iota
	permitsShort
	permitsRevoked
)

// issuedPermits describes the permits of one port for one gateway, in local time.
type issuedPermits struct {
	gateway     ids.HostID
	renewalTime time.Time
	// All permits with the current sequence have expired at currentExpiry, and all others at formerExpiry,
	// which is zero once the gateway has acknowledged the current sequence.
	currentExpiry, formerExpiry time.Time
}

// permitIssuer is the permit state of a port. Its mutex may be acquired while the port's is held.
type permitIssuer struct {
	acknowledged chan struct{}

	mu   sync.Mutex
	mode permitMode
	// sequence increases with each change of mode. It starts at the wall-clock time in nanoseconds, and so
	// normally exceeds that of a previous agent process with the same instance.
	sequence uint64
	// changeTime is the latest time at which a change of mode was in progress.
	changeTime time.Time
	issued     []issuedPermits
}

func addClockMargin(duration time.Duration) time.Duration {
	return duration + duration/clockRateDivisor
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// ShortenPermits precedes a pause, while the guest runs. It returns nil when no gateway has a permit other than
// a short one, which takes one round trip if the gateways that carry the guest's output answer.
// In an agent's first seconds it also waits out the permits of the previous process.
func (p *Port) ShortenPermits(ctx context.Context) error { return p.changePermits(ctx, permitsShort) }

// RevokePermits returns when no gateway can pass any more output of the port, until the next Deliver. The
// earlier output first passes each gateway that answers within the lifetime of its permit.
func (p *Port) RevokePermits() { _ = p.changePermits(context.Background(), permitsRevoked) }

// StartRevocation is the part of RevokePermits that does not wait. Whatever the gateways answer, none can pass
// output of the port from the returned time on, which may be in the past.
func (p *Port) StartRevocation() (lastExpiry time.Time) {
	p.setPermitMode(permitsRevoked)
	gateways, _ := p.listUnacknowledgedGateways()
	p.sendPermits(tunnel.KindPermitChange, gateways...)
	p.permits.mu.Lock()
	defer p.permits.mu.Unlock()
	lastExpiry = p.endpoint.inheritedPermitExpiry
	for _, issued := range p.permits.issued {
		lastExpiry = getLaterTime(lastExpiry, issued.formerExpiry)
	}
	return lastExpiry
}

// changePermits returns nil when every permit of an earlier mode is void or has expired.
func (p *Port) changePermits(ctx context.Context, mode permitMode) error {
	p.setPermitMode(mode)
	var sendTime time.Time
	for interval := minRedirectInterval; ; {
		gateways, expiry := p.listUnacknowledgedGateways()
		if len(gateways) == 0 {
			return nil
		}
		if time.Until(sendTime) <= 0 {
			p.sendPermits(tunnel.KindPermitChange, gateways...)
			sendTime, interval = time.Now().Add(interval), min(2*interval, maxRedirectInterval)
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.permits.acknowledged:
		case <-time.After(min(time.Until(sendTime), time.Until(expiry))):
		}
	}
}

// restorePermits returns to normal permits, and releases the packets that gateways hold for lack of one.
func (p *Port) restorePermits() {
	p.sendPermits(tunnel.KindPermit, p.setPermitMode(permitsNormal)...)
}

// setPermitMode returns the gateways that have had a permit, if mode is a change.
func (p *Port) setPermitMode(mode permitMode) (gateways []ids.HostID) {
	p.permits.mu.Lock()
	defer p.permits.mu.Unlock()
	p.permits.changeTime = time.Now()
	if !p.permits.setModeLocked(mode) {
		return nil
	}
	for _, issued := range p.permits.issued {
		gateways = append(gateways, issued.gateway)
	}
	return gateways
}

func (s *permitIssuer) setModeLocked(mode permitMode) (hasChanged bool) {
	if mode == s.mode {
		return false
	}
	s.mode = mode
	s.sequence++
	for index, issued := range s.issued {
		s.issued[index] = issuedPermits{gateway: issued.gateway, formerExpiry: getLaterTime(issued.formerExpiry, issued.currentExpiry)}
	}
	return true
}

// ensureIssuedPermitsLocked returns a pointer that is valid until the next call.
func (p *Port) ensureIssuedPermitsLocked(gateway ids.HostID) *issuedPermits {
	s := &p.permits
	for index := range s.issued {
		if s.issued[index].gateway == gateway {
			return &s.issued[index]
		}
	}
	// Each start of a gateway has a new ID, so the entries without a live permit are dropped.
	s.issued = slices.DeleteFunc(s.issued, func(issued issuedPermits) bool {
		return time.Since(getLaterTime(issued.formerExpiry, issued.currentExpiry)) > gatewayRetention
	})
	s.issued = append(s.issued, issuedPermits{gateway: gateway})
	return &s.issued[len(s.issued)-1]
}

// listUnacknowledgedGateways returns the gateways that may have a permit of an earlier mode, and the first expiry of those.
func (p *Port) listUnacknowledgedGateways() (gateways []ids.HostID, firstExpiry time.Time) {
	p.permits.mu.Lock()
	defer p.permits.mu.Unlock()
	p.permits.changeTime = time.Now()
	if expiry := p.endpoint.inheritedPermitExpiry; time.Until(expiry) > 0 {
		gateways, firstExpiry = []ids.HostID{unknownGateway}, expiry
	}
	for _, issued := range p.permits.issued {
		if time.Until(issued.formerExpiry) <= 0 {
			continue
		}
		if gateways = append(gateways, issued.gateway); len(gateways) == 1 || issued.formerExpiry.Before(firstExpiry) {
			firstExpiry = issued.formerExpiry
		}
	}
	return gateways, firstExpiry
}

func (p *Port) sendPermits(kind tunnel.Kind, gateways ...ids.HostID) {
	if len(gateways) == 0 {
		return
	}
	writer := p.endpoint.writer
	defer writer.Flush()
	for _, gateway := range gateways {
		if gateway == unknownGateway {
			continue
		}
		if permit := p.issuePermit(gateway, false); permit.Expiry != 0 || kind == tunnel.KindPermitChange {
			writer.AppendControl(gateway, tunnel.NewPermitRecord(kind, p.vm, p.epoch, permit))
		}
	}
}

// issuePermit returns a permit without an Expiry if permits are revoked, if the gateway's clock is unknown,
// or if isRenewal is set and no renewal is due.
func (p *Port) issuePermit(gateway ids.HostID, isRenewal bool) tunnel.Permit {
	s := &p.permits
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mode == permitsShort && time.Since(s.changeTime) > shortPermitPeriod {
		s.setModeLocked(permitsNormal)
	}
	issued, permit := p.ensureIssuedPermitsLocked(gateway), tunnel.Permit{Sequence: s.sequence}
	if s.mode == permitsRevoked || isRenewal && time.Until(issued.renewalTime) > 0 {
		return permit
	}
	clock, roundTrip, pathDelay := p.endpoint.gateways.estimateClock(gateway)
	if clock == 0 {
		return permit
	}
	lifetime, renewalInterval := min(shortPermitLifetime+pathDelay, tunnel.MaxPermitLifetime), shortPermitLifetime/renewalsPerLifetime
	if s.mode == permitsNormal {
		lifetime, renewalInterval = min(basePermitLifetime+2*roundTrip, tunnel.MaxPermitLifetime), basePermitLifetime/renewalsPerLifetime
	}
	now := time.Now()
	issued.renewalTime, issued.currentExpiry = now.Add(renewalInterval), getLaterTime(issued.currentExpiry, now.Add(addClockMargin(lifetime)))
	permit.Expiry = clock + lifetime
	return permit
}

func (p *Port) handlePermitMessage(message tunnel.Message) {
	if message.Epoch != p.epoch {
		return
	}
	if message.Kind == tunnel.KindPermitRequest {
		p.sendPermits(tunnel.KindPermit, message.From)
		return
	}
	p.permits.mu.Lock()
	defer p.permits.mu.Unlock()
	if permit, ok := message.GetPermit(); ok && permit.Sequence == p.permits.sequence {
		p.ensureIssuedPermitsLocked(message.From).formerExpiry = time.Time{}
		workqueue.Notify(p.permits.acknowledged)
	}
}

// clockSample is a reading of a gateway's clock, and a local time after that reading.
type clockSample struct {
	clock       time.Duration
	receiveTime time.Time
}

// estimateClock returns a lower bound of the gateway's clock, or zero for the zero sample.
func (c clockSample) estimateClock() time.Duration {
	if c.clock == 0 {
		return 0
	}
	elapsed := time.Since(c.receiveTime)
	return c.clock + elapsed - elapsed/clockRateDivisor
}

// recordClock keeps the sample with the highest bound, so a delayed one shortens no permit.
func (s *gatewaySet) recordClock(gateway ids.HostID, clock time.Duration) {
	s.updateContact(gateway, func(contact *gatewayContact) {
		if clock > contact.clockSample.estimateClock() {
			contact.clockSample = clockSample{clock, time.Now()}
		}
	})
}

// estimateClock returns zero for a gateway that has not sent its clock.
func (s *gatewaySet) estimateClock(gateway ids.HostID) (clock, roundTrip, pathDelay time.Duration) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for index := range s.contacts {
		if contact := &s.contacts[index]; contact.id == gateway {
			return contact.clockSample.estimateClock(), contact.roundTrip, contact.getPathDelay()
		}
	}
	return 0, 0, 0
}
