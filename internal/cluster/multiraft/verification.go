package multiraft

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// staleBootTimeout exceeds the time for which batches of an ended boot can still arrive.
	staleBootTimeout = 10 * time.Second
	// maxWatermarkCount limits the unconfirmed boots that are stored per peer.
	maxWatermarkCount = 16
)

// bootID identifies one call of Open. It is random, because a counter repeats after a rollback.
type bootID uint64

// watermark states that a host had synced the batch with this sequence number in this boot.
type watermark struct {
	_        struct{} `cbor:",toarray"`
	Boot     bootID
	Sequence uint64
}

func findWatermark(watermarks []watermark, boot bootID) int {
	return slices.IndexFunc(watermarks, func(w watermark) bool { return w.Boot == boot })
}

var witnessMethod = transport.Method[struct{}, []watermark]{Name: "multiraft.get-witnessed", Class: linksched.ClassControl}

// HasRestarted reports whether the store records an earlier boot.
func (n *Node) HasRestarted() bool { return len(n.store.host.Boots) > 1 }

// CheckRollback compares the local history with what host has witnessed, as each batch from host
// does. It returns nil once that is done; a rollback then fails the node with ErrRolledBack.
func (n *Node) CheckRollback(ctx context.Context, host ids.HostID) error {
	witnessed, err := witnessMethod.Call(ctx, n.config.Transport, host, struct{}{})
	if err != nil {
		return fmt.Errorf("read the sequence numbers that host %s has witnessed: %w", host, err)
	}
	_, err = callOnLoop(ctx, n, func(respond func(bool)) { respond(!n.rolledBack && n.checkWitnessed(host, witnessed)) })
	return err
}

func (n *Node) serveWitnessed(ctx context.Context, from ids.HostID, _ struct{}) ([]watermark, error) {
	return callOnLoop(ctx, n, func(respond func([]watermark)) { respond(slices.Clone(n.getPeer(from).watermarks)) })
}

// checkWitnessed stops the node and returns false if watermarks prove a rollback.
func (n *Node) checkWitnessed(from ids.HostID, watermarks []watermark) bool {
	p := n.getPeer(from)
	p.confirmedBoots = nil
	for _, witnessed := range watermarks {
		if witnessed.Boot == n.durable.Boot {
			continue
		}
		history := n.store.host.Boots
		if index := findWatermark(history, witnessed.Boot); index >= 0 && witnessed.Sequence <= history[index].Sequence {
			p.confirmedBoots = append(p.confirmedBoots, witnessed.Boot)
			continue
		}
		n.stopAfterRollback(fmt.Errorf("host %s witnessed sequence number %d of boot %016x: %w",
			from, witnessed.Sequence, uint64(witnessed.Boot), ErrRolledBack))
		return false
	}
	return true
}

// stopAfterRollback disables all replicas at once, and fails the node when the finding is durable.
func (n *Node) stopAfterRollback(cause error) {
	n.rolledBack = true
	for _, r := range n.replicas {
		r.deactivateReplica()
	}
	clear(n.outbox)
	record := n.store.host
	record.RolledBack = true
	n.pending.setHostRecord(record)
	n.runAfterWrite(func() { n.reportFailure(cause) })
}

// recordSender queues the write of the sender's watermark ahead of the effects of its batch. It
// returns false for a batch from a boot that has already been reported on.
func (n *Node) recordSender(from ids.HostID, batch *messageBatch) bool {
	p, sender, now := n.getPeer(from), batch.Sender, time.Now()
	if sender.Boot == p.previousBoot && now.Sub(p.bootChangeTime) < staleBootTimeout {
		return false
	}
	p.lastBatchTime = now
	if sender.Boot != p.boot {
		p.previousBoot, p.boot, p.bootChangeTime = p.boot, sender.Boot, now
		n.handlePeerRestart(from, p)
	}
	updated := slices.DeleteFunc(slices.Clone(p.watermarks), func(w watermark) bool {
		return w.Boot != sender.Boot && slices.Contains(batch.Confirmed, w.Boot)
	})
	if index := findWatermark(updated, sender.Boot); index >= 0 {
		updated[index].Sequence = max(updated[index].Sequence, sender.Sequence)
	} else if len(updated) < maxWatermarkCount {
		updated = append(updated, sender)
	} else {
		updated[len(updated)-1] = sender
	}
	if !slices.Equal(updated, p.watermarks) {
		p.watermarks = updated
		n.pending.setValue(binary.BigEndian.AppendUint64([]byte{prefixWatermarks}, uint64(from)), wire.Encode(updated))
	}
	return true
}

// verification is the progress of a replica that may have existed in an earlier boot. It is
// discarded when the replica is verified and its log has reached every reported position.
type verification struct {
	requiredHosts []ids.HostID
	lastPositions map[ids.HostID]logPosition
}

func (r *replica) beginVerification() {
	r.verification = &verification{
		requiredHosts: appendMissing(r.storage.Config.listHosts(member.isVoter), r.listPendingVoters()...),
		lastPositions: map[ids.HostID]logPosition{r.node.host: {}},
	}
	r.completeVerification()
}

// recordReport takes a report that was created after the sender had seen the current boot.
func (r *replica) recordReport(from ids.HostID, received *report) {
	v := r.verification
	if v == nil || !slices.Contains(v.requiredHosts, from) {
		return
	}
	if v.lastPositions[from] = received.Last; received.IsLearner {
		v.lastPositions[from] = logPosition{}
	}
	if r.verified {
		return
	}
	knownCount := len(v.requiredHosts)
	if received.Config != nil && received.Config.Position.Index > r.storage.Config.Position.Index {
		v.requiredHosts = appendMissing(v.requiredHosts, received.Config.listHosts(member.isVoter)...)
	}
	if r.storage.getLastPosition().isBefore(received.Last) {
		v.requiredHosts = appendMissing(v.requiredHosts, received.PendingVoters...)
	}
	for _, host := range v.requiredHosts[knownCount:] {
		r.sendEnvelope(member{Host: host}, kindVerify, nil)
	}
	r.completeVerification()
}

func (r *replica) completeVerification() {
	for _, host := range r.verification.requiredHosts {
		if _, reported := r.verification.lastPositions[host]; !reported {
			return
		}
	}
	r.verified = true
	r.markDirty()
	if r.isActive() {
		r.probeMembers()
		r.scheduleCampaign(rejoinDelayTicks)
	}
}

// canSupportCandidate reports whether a log that ends at last has reached every reported position.
func (r *replica) canSupportCandidate(last logPosition) bool {
	if r.verification != nil {
		for _, reported := range r.verification.lastPositions {
			if last.isBefore(reported) {
				return false
			}
		}
	}
	return true
}

// probeMembers requests reports, which verify r or tell it of its removal.
func (r *replica) probeMembers() {
	kind, hosts := kindProbe, r.storage.Config.listAllHosts()
	if !r.isActive() {
		kind = kindVerify
	}
	if r.verification != nil {
		hosts = appendMissing(hosts, r.verification.requiredHosts...)
	}
	// All members may have been replaced, and their tombstones lost, while this host was down.
	if r.leaderID == 0 && r.awakeTicks >= 2*probeIntervalTicks {
		hosts = appendMissing(hosts, r.node.hints.listHosts(r.group)...)
	}
	for _, host := range hosts {
		r.sendEnvelope(member{Host: host}, kind, nil)
	}
}

// createReport describes the local replica or tombstone of group to a replica that has the
// configuration with index knownConfigIndex.
func (n *Node) createReport(group ids.GroupID, knownConfigIndex uint64) report {
	removed := n.tombstones[group]
	created, config := report{Destroyed: removed.Destroyed}, removed.Config
	if r := n.replicas[group]; r != nil {
		config = r.storage.Config
		created.Last, created.PendingVoters = r.storage.getLastPosition(), r.listPendingVoters()
		created.IsLearner = !r.isVoter() && r.storage.Applied.Index >= r.storage.Commit
	}
	if config.Position.Index > knownConfigIndex {
		created.Config = &config
	}
	return created
}

func (n *Node) replyWithReport(host ids.HostID, e *envelope) {
	n.queueReply(host, e, kindReport, wire.Encode(n.createReport(e.Group, e.ConfigIndex)))
}

func (r *replica) listPendingVoters() []ids.HostID {
	var hosts []ids.HostID
	for _, entry := range r.storage.getUnappliedEntries() {
		if config, err := decodeConfigurationEntry(entry); err == nil {
			hosts = appendMissing(hosts, config.listHosts(member.isVoter)...)
		}
	}
	return hosts
}
