// Package transport carries calls, one-way messages, streams and datagrams between hosts.
//
// # Connections
//
// Every TCP connection begins with TLS 1.3, with certificates of the cluster's CA on both sides. The
// certificate names the HostID, and the dialer checks it, so a new host at an old address never
// receives traffic for its predecessor. The dialer offers its cluster versions by ALPN, and the
// listener refuses it unless the current one is among them. The same listener serves pki.JoinProtocol.
//
// A host dials one multiplexed connection per peer and class on first use, so a large disk write
// never delays Raft. At most one dial per such connection is in flight. A connection closes after
// idleTimeout without calls or messages. Each Stream has a connection of its own.
//
// A connection fails when the peer's kernel stops acknowledging data (see SystemNetwork). A frozen
// process does not fail its connections; callers need a context deadline for that.
//
// # Congestion
//
// Every timeout for a dial, an acknowledgment, a retransmission or a probe is multiplied by Congestion.DelayFactor. A timeout
// below the round trip would replace each late packet by several new ones.
//
// # Relays
//
// With EnableRelays, a late heartbeat or a slow dial starts rounds of probes to the peer: directly, and through a few
// other hosts. Datagrams are copied through a relay at once. Connections move to one after four rounds in which only
// relays have answered, and back after four in which the direct path has. A path has at most one relay, which passes on
// bytes that are encrypted between the two ends. Callers see only that a connection fails when the path changes.
//
// The probes use three relays, of different zones if possible. Connections move about 2 s after the direct path fails, and
// return about 1 s after it works again. A relay spends its own link, and its path may cross a further zone. Guest packets and
// route leases are not relayed.
//
// Datagrams can pass where connections do not. A failed dial to a peer that sends datagrams therefore starts rounds of test
// dials, directly and through relays. New connections take the first path that completes a handshake, until a test of the direct
// path succeeds. Connections move about 5 s after TCP alone fails. If no path works although other hosts accept connections,
// IsDisconnected reports the peer.
//
// All peers share one budget for probes and one for copies, because loss that an overload causes makes every peer late at once.
// When those are spent, or many peers are relayed, paths change later.
//
// # Guarantees
//
// A call runs at most once and is never retried. Messages to one peer are handled in the order of
// Send, but any of them may be lost. Datagrams may be lost, reordered or duplicated.
//
// # Wire format
//
// All integers are big-endian. After the handshake both directions consist of frames, which package
// record encrypts:
//
//	kind (1) | name length (1) | payload length (4) | value (8) | name | payload
//
// The dialer's first frame is frameHello, frameOpenStream or frameOpenRelay. frame.go lists the kinds and the
// meaning of their fields. An unknown kind or an oversized payload closes the connection.
package transport
