package liveness

import (
	"encoding/binary"
	"fmt"
	"time"

	"evac/internal/base/ids"
)

const (
	formatVersion = 3
	headerSize    = 3
	heartbeatSize = headerSize + 7*8 + 4
)

const (
	// flagWatching asks the receiver for periodic heartbeats.
	flagWatching = 1 << iota
	// flagReplyRequested asks the receiver for one immediate heartbeat.
	flagReplyRequested
	flagLeaving
	flagHasDeadline
	flagMigrating
	flagDrainTimeout
	// flagSlow is Status.Slow, and flagLate says that the sender's latest tick was late.
	flagSlow
	flagLate
	// flagLoss says that a heartbeat from the receiver was lost since the sender's previous one.
	flagLoss
	// flagSlowReplica says that the receiver's disk replicas delay the sender's writes.
	flagSlowReplica
	// flagAcceptsSparse says that the sender's timeouts allow for a heartbeat in every second tick.
	flagAcceptsSparse
)

// heartbeat is the only message. It is encoded as formatVersion followed by the fields in order,
// little-endian. A receiver ignores trailing bytes.
type heartbeat struct {
	flags       uint16
	incarnation ids.Incarnation
	// sequence increases with every heartbeat of one incarnation, by one while both hosts stay peers.
	sequence uint64
	// sendTime is on the sender's activeClock.
	sendTime time.Duration
	// echoIncarnation and echoTime repeat the latest heartbeat from the receiver.
	echoIncarnation ids.Incarnation
	echoTime        time.Duration
	// echoDelay is the time since that heartbeat arrived.
	echoDelay time.Duration
	// timeToDeadline is relative, so that hosts need no synchronized clocks.
	timeToDeadline time.Duration
	// leavingVersion counts the sender's SetLeaving calls.
	leavingVersion uint32

	// isDisconnected is not encoded. It is true if the receiver could not connect to the sender at the arrival.
	isDisconnected bool
}

func (h heartbeat) encode() []byte {
	data := binary.LittleEndian.AppendUint16(append(make([]byte, 0, heartbeatSize), formatVersion), h.flags)
	for _, value := range [...]uint64{
		uint64(h.incarnation), h.sequence, uint64(h.sendTime),
		uint64(h.echoIncarnation), uint64(h.echoTime), uint64(h.echoDelay), uint64(h.timeToDeadline),
	} {
		data = binary.LittleEndian.AppendUint64(data, value)
	}
	return binary.LittleEndian.AppendUint32(data, h.leavingVersion)
}

func decodeHeartbeat(data []byte) (heartbeat, error) {
	if len(data) < heartbeatSize {
		return heartbeat{}, fmt.Errorf("heartbeat has %d bytes, expected at least %d", len(data), heartbeatSize)
	}
	if data[0] != formatVersion {
		return heartbeat{}, fmt.Errorf("heartbeat has format version %d, expected %d", data[0], formatVersion)
	}
	getField := func(index int) uint64 { return binary.LittleEndian.Uint64(data[headerSize+8*index:]) }
	return heartbeat{
		flags:           binary.LittleEndian.Uint16(data[1:]),
		incarnation:     ids.Incarnation(getField(0)),
		sequence:        getField(1),
		sendTime:        time.Duration(getField(2)),
		echoIncarnation: ids.Incarnation(getField(3)),
		echoTime:        time.Duration(getField(4)),
		echoDelay:       time.Duration(getField(5)),
		timeToDeadline:  time.Duration(getField(6)),
		leavingVersion:  binary.LittleEndian.Uint32(data[headerSize+8*7:]),
	}, nil
}

// maxClockStep is the longest time between two readings that activeClock counts in full.
const maxClockStep = heartbeatInterval + 100*time.Millisecond

// activeClock measures the time during which the local process ran. The monitor reads it at
// least once per heartbeatInterval, so a longer step is a local freeze, not a peer's silence.
type activeClock struct {
	lastReading time.Time
	elapsed     time.Duration
}

func (c *activeClock) advance(now time.Time) time.Duration {
	c.elapsed += min(now.Sub(c.lastReading), maxClockStep)
	c.lastReading = now
	return c.elapsed
}
