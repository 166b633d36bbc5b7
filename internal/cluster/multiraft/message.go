package multiraft

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"evac/internal/base/ids"
	"evac/internal/format/wire"
)

const (
	batchMessageName = "multiraft.batch"
	protocolVersion  = 2
	// maxBatchBytes is the payload size after which a batch is split. One envelope can exceed it.
	maxBatchBytes = 256 << 10
)

// messageBatch holds the envelopes that one host sends to another in one loop iteration.
type messageBatch struct {
	Version int `cbor:"1,keyasint"`
	// Cluster and Boot are those of the sender's store.
	Cluster   string        `cbor:"2,keyasint"`
	Boot      bootID        `cbor:"3,keyasint"`
	Witness   witnessHeader `cbor:"4,keyasint"`
	Envelopes []envelope    `cbor:"5,keyasint"`
	// Origin is that of Boot, or 0 if they are equal.
	Origin bootID `cbor:"6,keyasint,omitempty"`
}

type envelopeKind uint8

const (
	// kindRaft carries a Raft message.
	kindRaft envelopeKind = iota + 1
	// kindQuiesce carries a heartbeat after which the follower stops ticking.
	kindQuiesce
	// kindProbe requests a report and wakes the leader.
	kindProbe
	// kindVerify carries a verifyRequest, and is answered with a report.
	kindVerify
	// kindReport carries what the sender's host knows about the group.
	kindReport
	// kindMissing returns the header of a Raft message whose recipient does not exist yet.
	kindMissing
	// kindInactive tells the leader that the recipient of its message is not participating.
	kindInactive
	// kindSeed carries a snapshot from a candidate to a member that CreateGroup did not reach.
	kindSeed
)

// envelope is a message between two replicas, which From and To identify.
type envelope struct {
	Kind        envelopeKind `cbor:"1,keyasint"`
	Group       ids.GroupID  `cbor:"2,keyasint"`
	From        uint64       `cbor:"3,keyasint"`
	To          uint64       `cbor:"4,keyasint"`
	ConfigIndex uint64       `cbor:"5,keyasint,omitempty"`
	Payload     []byte       `cbor:"6,keyasint,omitempty"`
	// Ballots are those of the replica of Group on the sender's host.
	Ballots ballotTable `cbor:"7,keyasint,omitempty"`

	// Decoded forms of Payload.
	message       *pb.Message
	snapshot      *snapshot
	report        *report
	verifyRequest verifyRequest
}

// getGeneration returns the newest generation whose existence e proves.
func (e *envelope) getGeneration() Generation {
	if e.report != nil {
		return e.report.Generation
	}
	return GetGeneration(max(e.From, e.To))
}

func encodeProto(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return data
}

// decodeBatch decodes data and validates everything that does not depend on a replica's state.
func decodeBatch(data []byte) (*messageBatch, error) {
	batch, err := wire.Decode[messageBatch](data)
	if err != nil {
		return nil, err
	}
	if batch.Version != protocolVersion || batch.Boot == 0 {
		return nil, fmt.Errorf("batch has version %d and boot %d, expected version %d and a non-zero boot",
			batch.Version, batch.Boot, protocolVersion)
	}
	for index := range batch.Envelopes {
		e := &batch.Envelopes[index]
		if err := e.decodePayload(); err != nil {
			return nil, fmt.Errorf("envelope of kind %d for group %s: %w", e.Kind, e.Group, err)
		}
	}
	return &batch, nil
}

func (e *envelope) decodePayload() (err error) {
	switch e.Kind {
	case kindProbe, kindInactive:
		return nil
	case kindVerify:
		e.verifyRequest, err = wire.Decode[verifyRequest](e.Payload)
		return err
	case kindSeed:
		return e.decodeSnapshot(e.Payload)
	case kindReport:
		decoded, err := wire.Decode[report](e.Payload)
		if e.report = &decoded; err != nil {
			return err
		}
		return decoded.validateFields()
	case kindMissing:
		e.message = &pb.Message{}
		return proto.Unmarshal(e.Payload, e.message)
	case kindRaft, kindQuiesce:
		return e.decodeRaftMessage()
	}
	return fmt.Errorf("kind is not in [%d, %d]", kindRaft, kindSeed)
}

func (e *envelope) decodeSnapshot(data []byte) error {
	decoded, err := decodeSnapshot(data)
	if err != nil {
		return err
	}
	if _, found := decoded.Config.findMember(e.To); !found {
		return fmt.Errorf("snapshot does not name its recipient %d", e.To)
	}
	e.snapshot = &decoded
	return decoded.validateFields()
}

func (e *envelope) decodeRaftMessage() error {
	m := &pb.Message{}
	if err := proto.Unmarshal(e.Payload, m); err != nil {
		return err
	}
	if m.GetFrom() != e.From || m.GetTo() != e.To || e.From == e.To || e.From == 0 || e.From >= commitHintSender ||
		m.GetTerm() == 0 || e.Kind == kindQuiesce && m.GetType() != pb.MsgHeartbeat {
		return fmt.Errorf("%s from %d to %d in term %d does not match its envelope", m.GetType(), m.GetFrom(), m.GetTo(), m.GetTerm())
	}
	e.message = m
	switch m.GetType() {
	case pb.MsgAppResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgTimeoutNow:
	case pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		if length := len(m.GetContext()); length != 0 && length != 8 {
			return fmt.Errorf("heartbeat context has %d bytes, expected 0 or 8", length)
		}
	case pb.MsgApp:
		previous := logPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}
		for _, entry := range m.GetEntries() {
			if entry.GetIndex() != previous.Index+1 || entry.GetTerm() < previous.Term || entry.GetTerm() > m.GetTerm() {
				return fmt.Errorf("entry %v cannot follow %v in term %d", getEntryPosition(entry), previous, m.GetTerm())
			}
			previous = getEntryPosition(entry)
		}
	case pb.MsgSnap:
		if err := e.decodeSnapshot(m.GetSnapshot().GetData()); err != nil {
			return err
		}
		m.Snapshot.Metadata = e.snapshot.getMetadata()
	default:
		return fmt.Errorf("message type %s is not exchanged between hosts", m.GetType())
	}
	return nil
}

// queueEnvelope adds e to the batch that host receives at the end of the loop iteration.
func (n *Node) queueEnvelope(host ids.HostID, e envelope) {
	if r := n.replicas[e.Group]; r != nil {
		e.Ballots = r.storage.Ballots
	}
	if host != 0 && host != n.host {
		n.outbox[host] = append(n.outbox[host], e)
	}
}

func (n *Node) queueReply(host ids.HostID, original *envelope, kind envelopeKind, payload []byte) {
	n.queueEnvelope(host, envelope{Kind: kind, Group: original.Group, From: original.To, To: original.From, Payload: payload})
}

func (n *Node) flushOutbox() {
	const envelopeOverheadBytes, ballotBytes = 48, 24
	for host, envelopes := range n.outbox {
		n.stats.messagesSent.Add(int64(len(envelopes)))
		for len(envelopes) > 0 {
			count, totalBytes := 0, 0
			for ; count < len(envelopes) && totalBytes < maxBatchBytes; count++ {
				totalBytes += envelopeOverheadBytes + len(envelopes[count].Payload) + ballotBytes*len(envelopes[count].Ballots)
			}
			batch := messageBatch{Version: protocolVersion, Cluster: n.cluster, Boot: n.boot, Witness: n.createWitnessHeader(host), Envelopes: envelopes[:count]}
			if n.origin != n.boot {
				batch.Origin = n.origin
			}
			n.config.Transport.Send(host, batchMessageName, wire.Encode(batch))
			envelopes = envelopes[count:]
		}
	}
	clear(n.outbox)
}
