# Peer transport

## Connections

One multiplexed TLS connection per peer, class and dialing side, and one connection per stream.
HTTP/2 over one connection would put disk writes ahead of Raft messages. QUIC would move congestion
control and segmentation into the process, on links of 25 Gbit/s. Streams packed TLS records into socket
writes of up to 256 KiB, because `crypto/tls` makes one system call per 16 KiB record. [Larger records](../security/record-layer.md) later replaced that.

## Dead peers

`TCP_USER_TIMEOUT` also expires on a zero window, which a frozen but healthy process causes. A
connection instead polls `TCP_INFO` while it has unacknowledged data and fails after two unanswered
retransmissions and 2 s of silence (4 s for streams). A pending call sends a ping every 500 ms to have
such data. Measured: a call into a silent partition failed after 2.14 s, and a connection survived a
zero window of 3.5 s. A frozen peer never fails a call, so callers need deadlines.

## Trust

Every node holds the CA key and renews its own certificate every 12 hours, with 12 hours of tolerance
for clock skew. A central issuer would need its own failover on hosts that are all revocable. The cost:
a compromised node compromises the cluster, and neither certificates nor tokens can be revoked.

## Datagram replay

A handshake per pair would give complete replay protection, but it would delay the first packet to a new
owner of a VM. Datagrams instead use a random session per sender start and receiver, a counter window,
and a timestamp with one hour of tolerance, which lets the receiver forget old sessions. A restart of
the sender permits no replay. After a restart of the receiver, a packet recorded in the last hour can
be accepted once more, so protocols must take freshness from echoed values or epochs.
