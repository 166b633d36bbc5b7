package pki

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"

	"evac/internal/base/ids"
	"evac/internal/network/dialer"
)

// IdentifyNode connects from source to the HOST:PORT in address. It returns the ID and the resolved
// address of the node of this cluster that listens there. Unless protocols is empty, the node must accept one of these
// ALPN protocols. The connection has no effect on the node.
func (a *Authority) IdentifyNode(ctx context.Context, source netip.Addr, address string, protocols ...string) (host ids.HostID, _ netip.AddrPort, _ error) {
	config := &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: protocols, InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) (err error) {
		host, err = a.VerifyPeer(state)
		return err
	}}
	conn, err := (&tls.Dialer{NetDialer: dialer.New(source), Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return 0, netip.AddrPort{}, err
	}
	defer conn.Close()
	return host, conn.RemoteAddr().(*net.TCPAddr).AddrPort(), nil
}
