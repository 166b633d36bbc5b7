package pki

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"net/netip"

	"evac/internal/base/ids"
	"evac/internal/network/dialer"
)

// IdentifyNode connects from source to the HOST:PORT in address. It returns the ID and the resolved
// address of the node of this cluster that listens there.
func (a *Authority) IdentifyNode(ctx context.Context, source netip.Addr, address string) (ids.HostID, netip.AddrPort, error) {
	config := newPinnedTLSConfig(sha256.Sum256(a.record.Certificate))
	conn, err := (&tls.Dialer{NetDialer: dialer.New(source), Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	defer conn.Close()
	host, err := parseNodeName(conn.(*tls.Conn).ConnectionState().PeerCertificates[0].DNSNames)
	return host, conn.RemoteAddr().(*net.TCPAddr).AddrPort(), err
}
