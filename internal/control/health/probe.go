package health

import "slices"

// A probe is a datagram that its receiver returns: version (1), flags (1), round (1), and zeros.
const (
	probeVersion     = 1
	probeHeaderBytes = 3
	// controlProbeBytes fits the 576 bytes that every IP path carries.
	controlProbeBytes = 450
)

const (
	flagFullSize = 1 << iota
	flagControl
	// An agent sets these in its reply. A gateway returns a probe unchanged.
	flagReply
	// flagConnected says that the agent has recently exchanged data with another one by TCP.
	flagConnected
)

type probeHeader struct{ flags, round uint8 }

func (h probeHeader) encodeProbe(sizeBytes int) []byte {
	return slices.Concat([]byte{probeVersion, h.flags, h.round}, make([]byte, sizeBytes-probeHeaderBytes))
}

func decodeProbe(payload []byte) (probeHeader, bool) {
	if len(payload) < probeHeaderBytes || payload[0] != probeVersion {
		return probeHeader{}, false
	}
	return probeHeader{flags: payload[1], round: payload[2]}, true
}

// probeRound holds the replies on one path since its latest probes were sent.
//
// A full queue drops a large packet sooner than a small one, so one small reply proves nothing. The
// control probes follow the full-size one directly and together are larger. If all of them return,
// every queue on the path had room for it.
type probeRound struct {
	round                        uint8
	sentControlCount, replyCount int
	controlReplyCount            int
	hasFullSizeReply             bool
}

func (r *probeRound) recordReply(header probeHeader) {
	r.replyCount++
	r.hasFullSizeReply = r.hasFullSizeReply || header.flags&flagFullSize != 0
	if header.flags&flagControl != 0 && header.round == r.round {
		r.controlReplyCount++
	}
}

// isUncongested reports whether every control probe of the round has returned.
func (r *probeRound) isUncongested() bool {
	return r.sentControlCount > 0 && r.controlReplyCount >= r.sentControlCount
}

func (r *probeRound) startRound() { *r = probeRound{round: r.round + 1} }

func (r *probeRound) sendMinimalProbe(send func([]byte)) {
	send(probeHeader{round: r.round}.encodeProbe(probeHeaderBytes))
}

func (r *probeRound) sendFullSizeProbe(sizeBytes int, send func([]byte)) {
	send(probeHeader{flagFullSize, r.round}.encodeProbe(sizeBytes))
}

func countControlProbes(fullSizeBytes int) int { return fullSizeBytes/controlProbeBytes + 1 }

func (r *probeRound) sendAllProbes(fullSizeBytes int, send func([]byte)) {
	r.sendMinimalProbe(send)
	r.sendFullSizeProbe(fullSizeBytes, send)
	r.sentControlCount = countControlProbes(fullSizeBytes)
	for range r.sentControlCount {
		send(probeHeader{flagControl, r.round}.encodeProbe(controlProbeBytes))
	}
}

// countStreak returns count + 1 if condition holds, and otherwise 0.
func countStreak(count int, condition bool) int {
	if condition {
		return count + 1
	}
	return 0
}
