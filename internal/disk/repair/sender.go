package repair

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/bufferpool"
	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/cluster/placement/copyrank"
	"evac/internal/disk/coverage"
	"evac/internal/disk/diskpeers"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

var (
	describeMethod = transport.Method[describeRequest, description]{Name: "disk.v4.describe", Class: linksched.ClassControl}
	// offerMethod fills the blocks that a guest waits for. It takes a replicastore.EncodeMessage of an offerRequest, and
	// returns a result of encodeOffer.
	offerMethod = transport.RawMethod{Name: "disk.v4.offer", Class: linksched.ClassGuestIO}
)

type describeRequest struct {
	Disk ids.VMID `cbor:"1,keyasint"`
	// CommitPoint is a committed stamp. The pending entries up to it count as covered.
	CommitPoint diskrecord.Stamp `cbor:"2,keyasint,omitzero"`
	// After is the stamp from which description.ByteCount counts.
	After diskrecord.Stamp `cbor:"3,keyasint,omitzero"`
}

type description struct {
	Coverage coverage.Coverage `cbor:"1,keyasint,omitzero"`
	// ByteCount is roughly an upper bound on the data that was written after describeRequest.After.
	ByteCount int64 `cbor:"2,keyasint,omitempty"`
}

type offerRequest struct {
	Disk ids.VMID                 `cbor:"1,keyasint"`
	Fill replicastore.FillRequest `cbor:"2,keyasint"`
}

// sender serves the local copies as sources. It needs neither a record nor a writable volume.
type sender struct {
	ctx    context.Context
	node   diskpeers.Node
	engine *replicastore.Engine
	slots  *copyrank.Limiter
}

// ServeFills makes the copies of engine sources for other hosts. Its streams end with ctx.
func ServeFills(ctx context.Context, node diskpeers.Node, engine *replicastore.Engine) {
	s := &sender{ctx: ctx, node: node, engine: engine, slots: copyrank.NewOutgoingLimiter()}
	describeMethod.Handle(node.Transport, s.handleDescribe)
	digestsMethod.Handle(node.Transport, s.handleDigests)
	offerMethod.Handle(node.Transport, s.handleOffer)
	node.Transport.HandleStream(streamName, s.handleStream)
}

func (s *sender) handleDescribe(_ context.Context, _ ids.HostID, request describeRequest) (description, error) {
	source, err := s.engine.GetCopy(request.Disk)
	if err != nil {
		return description{}, err
	}
	return description{Coverage: source.GetCoverage(request.CommitPoint), ByteCount: source.EstimateBytesAfter(request.After)}, nil
}

func (s *sender) handleOffer(_ context.Context, _ ids.HostID, payload []byte) ([]byte, error) {
	request, _, err := replicastore.DecodeMessage[offerRequest](payload)
	if err != nil {
		return nil, err
	}
	return encodeOffer(s.readOffer(request.Disk, request.Fill)), nil
}

// readOffer looks the copy up each time, because a replay replaces it.
func (s *sender) readOffer(disk ids.VMID, request replicastore.FillRequest) (replicastore.Offer, error) {
	source, err := s.engine.GetCopy(disk)
	if err != nil {
		return replicastore.Offer{}, err
	}
	return source.ReadOffer(request)
}

func (s *sender) handleStream(from ids.HostID, stream *transport.Stream) {
	defer stream.Close()
	stream.PrioritizeRequests(linksched.Ingress)
	if err := s.serveStream(frameStream{stream}); !errors.Is(err, io.EOF) {
		s.node.Logger.Debug("disk fill stream ended", "receiver", from, "error", err)
	}
}

func (s *sender) serveStream(frames frameStream) error {
	header, err := readRequest[streamHeader](frames)
	if err != nil {
		return err
	}
	ctx, uplink := s.ctx, s.node.Transport.GetScheduler().NewReservation(linksched.Egress)
	uplink.SetDemand(header.Demand)
	frames.stream.SetSendReservation(uplink)
	if header.NeedsSlot {
		slotContext, release, isAcquired := s.slots.TryAcquire(ctx, header.Rank, header.TimeToDeadline)
		if !isAcquired {
			time.AfterFunc(sourceRetryInterval, uplink.Release) // The copies that have the slots must end in time for this one.
			return errors.Join(errSourceBusy, frames.writeFrame(encodeOfferFrame(replicastore.Offer{}, errSourceBusy)))
		}
		defer release()
		ctx = slotContext
	}
	defer uplink.Release()
	defer context.AfterFunc(ctx, func() { frames.stream.Close() })()
	// A request may take as long as the responses before it, so sendResponses measures the idle time.
	if err := errors.Join(frames.writeFrame(encodeOfferFrame(replicastore.Offer{}, nil)), frames.stream.SetReadDeadline(time.Time{})); err != nil {
		return err
	}
	responses := make(chan chan *bufferpool.Buffer, requestCount)
	work, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { frames.stream.Close() })()
	work.Go(func() error { return sendResponses(ctx, frames, responses) })
	work.Go(func() error {
		for {
			request, err := readRequest[streamRequest](frames.stream)
			if err != nil {
				return err
			}
			uplink.SetDemand(request.Demand)
			response := make(chan *bufferpool.Buffer, 1)
			select {
			case responses <- response:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			work.Go(func() error {
				response <- encodeOfferFrame(s.readOffer(header.Disk, request.Fill))
				return nil
			})
		}
	})
	return work.Wait()
}

// sendResponses writes the responses in the order of their requests, while the later ones are being read from the copy.
func sendResponses(ctx context.Context, frames frameStream, responses <-chan chan *bufferpool.Buffer) error {
	for {
		select {
		case response := <-responses:
			select {
			case frame := <-response:
				if err := frames.writeFrame(frame); err != nil {
					return err
				}
			case <-ctx.Done():
			}
		case <-time.After(streamIdleTimeout):
			return fmt.Errorf("no request has arrived for %v", streamIdleTimeout)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
