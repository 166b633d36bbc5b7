package tunnel

import "sync/atomic"

// kindNames are the labels of the kinds. The others count as otherKindName.
var kindNames = map[Kind]string{
	KindToGuest: "packet", KindFromGuest: "packet", KindAnnounce: "announcement", KindRedirect: "redirect", KindRedirectAck: "redirect",
	KindStale: "stale", KindProbe: "fence_probe", KindEcho: "echo", KindPing: "ping", KindClock: "clock", KindServiceProbe: "service_probe",
	KindPermit: "permit", KindPermitChange: "permit_change", KindPermitAck: "permit_change", KindPermitRequest: "permit_request",
	kindPathProbe: "path_probe", kindPathAck: "path_probe", KindInputLimit: "input_limit",
}

const otherKindName = "other"

// kindCounters counts datagrams by the Kind of their last record. A control record sends its queue at once, so that is the
// record for which the datagram has left.
type kindCounters [256]atomic.Int64

// DatagramCounts holds the numbers of datagrams by the name of the kind of their last record.
type DatagramCounts struct {
	Sent     map[string]int64 `cbor:"1,keyasint,omitempty"`
	Received map[string]int64 `cbor:"2,keyasint,omitempty"`
}

func (c *kindCounters) addTo(counts map[string]int64) {
	for kind := range c {
		if name, isNamed := kindNames[Kind(kind)]; isNamed {
			counts[name] += c[kind].Load()
		} else {
			counts[otherKindName] += c[kind].Load()
		}
	}
}

// CountDatagramsByKind includes the datagrams that the kernel has refused, and omits invalid ones.
func (s *Socket) CountDatagramsByKind() DatagramCounts {
	counts := DatagramCounts{Sent: map[string]int64{}, Received: map[string]int64{}}
	for _, writer := range s.writers {
		writer.sentCounts.addTo(counts.Sent)
		writer.receivedCounts.addTo(counts.Received)
	}
	return counts
}
