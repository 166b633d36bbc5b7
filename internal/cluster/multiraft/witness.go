package multiraft

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// discoveryDuration is the time that a restarted host gives gossip to find the other agents.
	discoveryDuration = time.Second
	// witnessTimeout bounds the time for which hosts that restarted together do not verify each other.
	witnessTimeout = 2 * time.Second
	// adoptedSequence marks a boot that joined the history through adoptLostBoots.
	adoptedSequence = math.MaxUint64
)

// watermark states that a host had synced the batch with this sequence number in this boot.
type watermark struct {
	_        struct{} `cbor:",toarray"`
	Boot     bootID
	Sequence uint64
}

// witnessHeader is the part of a batch from which two hosts detect each other's rollbacks.
type witnessHeader struct {
	// Sequence is the number of the sender's last synced batch.
	Sequence uint64 `cbor:"1,keyasint,omitempty"`
	// Witnessed is the sender's watermark of the receiver.
	Witnessed watermark `cbor:"2,keyasint"`
	// Confirmed is the boot of the receiver's watermark of the sender, if the sender's history has it.
	Confirmed    bootID `cbor:"3,keyasint,omitempty"`
	IsRolledBack bool   `cbor:"4,keyasint,omitempty"`
}

// witnessMethod exchanges the watermarks that two hosts have of each other.
var witnessMethod = transport.Method[watermark, watermark]{Name: "multiraft.exchange-watermarks", Class: linksched.ClassControl}

// witnessState is the part of loopState that detects a rollback of the local store.
type witnessState struct {
	syncedSequence uint64
	// isAskingWitnesses is true until every agent has had the time to answer askWitnesses.
	isAskingWitnesses bool
	// isRolledBack stays true for the rest of the boot. No peer keeps a watermark of such a boot, so the
	// current store does not appear rolled back if it returns.
	isRolledBack bool
}

func (s *witnessState) mayBeRolledBack() bool { return s.isRolledBack || s.isAskingWitnesses }

// beginBoot durably appends the current boot to the history. sequence ends the previous one.
func (n *Node) beginBoot(sequence uint64) error {
	record := &n.store.host
	n.isRolledBack = len(record.LostBoots) > 0
	n.origin = selectOrigin(n.boot, n.keptWords.getProgress(), record.Boots, sequence)
	if count := len(record.Boots); count > 0 {
		record.Boots[count-1].Sequence = sequence
		n.isAskingWitnesses = n.config.ListAgents != nil
	}
	n.syncedSequence, record.Boots = sequence, append(record.Boots, watermark{Boot: n.boot, Sequence: sequence})
	var w writeBatch
	w.setHostRecord(*record)
	if err := n.store.commitBatch(&w); err != nil {
		return err
	}
	n.keptWords.setProgress(keptProgress{boot: n.boot, origin: n.origin, sequence: sequence})
	return nil
}

// askWitnesses also reaches the hosts that share no group with this one, which may be the only ones
// that have not been rolled back.
func (n *Node) askWitnesses(watermarks map[ids.HostID]watermark) {
	ctx, cancel := context.WithTimeout(n.lifetime, witnessTimeout)
	defer cancel()
	var calls sync.WaitGroup
	isAsked := map[ids.HostID]bool{n.host: true}
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < discoveryDuration; _ = workqueue.Sleep(ctx, tickInterval) {
		for _, host := range n.config.ListAgents() {
			if isAsked[host] {
				continue
			}
			isAsked[host] = true
			calls.Go(func() {
				if witnessed, err := witnessMethod.Call(ctx, n.config.Transport, host, watermarks[host]); err == nil {
					n.postTask(func() { n.checkWatermark(host, witnessed) })
				}
			})
		}
	}
	calls.Wait()
	n.postTask(func() { n.isAskingWitnesses = false })
}

func (n *Node) serveWitness(ctx context.Context, from ids.HostID, witnessed watermark) (watermark, error) {
	return callOnLoop(ctx, n, func(respond func(watermark)) {
		n.checkWatermark(from, witnessed)
		respond(n.getPeer(from).watermark)
	})
}

// checkWatermark compares what witness has seen of the local host with the local history.
func (n *Node) checkWatermark(witness ids.HostID, witnessed watermark) {
	p := n.getPeer(witness)
	switch p.confirmedBoot = 0; {
	case witnessed.Boot == 0, witnessed.Boot == n.boot, slices.Contains(n.store.host.LostBoots, witnessed.Boot):
	case slices.ContainsFunc(n.store.host.Boots, func(own watermark) bool { return own.Boot == witnessed.Boot && own.Sequence >= witnessed.Sequence }):
		p.confirmedBoot = witnessed.Boot
	default:
		n.logger.Warn("the data directory is an old copy; its replicas catch up, except in groups that have too few voters with current data",
			"witness", witness, "sequence", witnessed.Sequence)
		n.isRolledBack, n.store.host.LostBoots = true, append(n.store.host.LostBoots, witnessed.Boot)
		n.pending.setHostRecord(n.store.host)
		n.adoptLostBoots()
	}
}

// adoptLostBoots ends a rollback for later boots if every replica has caught up.
func (n *Node) adoptLostBoots() {
	if len(n.store.host.LostBoots) == 0 {
		return
	}
	for _, r := range n.replicas {
		if r.verification != nil {
			return
		}
	}
	for _, boot := range n.store.host.LostBoots {
		n.store.host.Boots = slices.Insert(n.store.host.Boots, 0, watermark{Boot: boot, Sequence: adoptedSequence})
	}
	n.store.host.LostBoots = nil
	n.pending.setHostRecord(n.store.host)
}

func (n *Node) createWitnessHeader(host ids.HostID) witnessHeader {
	p := n.getPeer(host)
	return witnessHeader{Sequence: n.syncedSequence, Witnessed: p.watermark, Confirmed: p.confirmedBoot, IsRolledBack: n.isRolledBack}
}

// recordWitnessHeader keeps the watermark of an earlier boot until the sender has confirmed it.
func (n *Node) recordWitnessHeader(host ids.HostID, boot bootID, header witnessHeader) {
	n.checkWatermark(host, header.Witnessed)
	p := n.getPeer(host)
	updated := p.watermark
	switch {
	case header.IsRolledBack && updated.Boot == boot:
		updated = watermark{}
	case header.IsRolledBack:
	case updated.Boot == boot:
		updated.Sequence = max(updated.Sequence, header.Sequence)
	case updated.Boot == 0, updated.Boot == header.Confirmed:
		updated = watermark{Boot: boot, Sequence: header.Sequence}
	}
	if updated != p.watermark {
		// A new boot is synced, so that a power loss of the witness does not hide a later rollback.
		n.pending.mustSync = n.pending.mustSync || updated.Boot != p.watermark.Boot
		n.pending.setValue(encodePeerKey(prefixWatermark, host), wire.Encode([]watermark{updated}))
		p.watermark = updated
	}
}
