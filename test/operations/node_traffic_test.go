//go:build cluster

package operations

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/ids"
	"evac/internal/control/hostcontrol"
	"evac/internal/format/wire"
	"evac/internal/network/datagram"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

// This file sends the traffic between nodes to an agent of the test's cluster.

const (
	datagramPurpose = "transport datagram"
	answerTimeout   = 2 * time.Second
)

type peerNode struct {
	id      ids.HostID
	address netip.AddrPort
}

func (c *cluster) findPeer(host string) peerNode {
	response, err := c.api.GetHost(c.Context(), &evacv1.GetHostRequest{Name: host})
	c.requireNoError(err)
	id, err := ids.Parse[ids.HostID](response.Host.Id)
	c.requireNoError(err)
	return peerNode{id, netip.MustParseAddrPort(response.Host.Address)}
}

// deriveKeyring takes the hash of the cluster's secret, which a spot host stores, for the secret.
func (c *cluster) deriveKeyring(directory string) *pki.Keyring {
	content, err := os.ReadFile(filepath.Join(directory, pki.AgentFile))
	c.requireNoError(err)
	record, err := wire.DecodeKnownFields[struct {
		Entries []pki.Entry `cbor:"7,keyasint"`
	}](content)
	c.requireNoError(err)
	mac := hmac.New(sha256.New, record.Entries[0].SecretHash)
	mac.Write([]byte(datagramPurpose))
	return pki.NewKeyring([32]byte(mac.Sum(nil)))
}

// callWithStoredIdentity asks peer for its status, as host and with nothing but the files in directory.
func (c *cluster) callWithStoredIdentity(directory string, host ids.HostID, peer peerNode) error {
	authority, err := pki.LoadAuthority(vfs.Default, directory)
	c.requireNoError(err)
	authority.GetKeyring(datagramPurpose).SetKeys(c.deriveKeyring(directory).GetKeys()...)
	peers, err := transport.New(transport.Config{
		Host: host, Address: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), Authority: authority,
		Resolve: func(ids.HostID) (netip.AddrPort, bool) { return peer.address, true },
	})
	c.requireNoError(err)
	defer peers.Close()
	ctx, cancel := context.WithTimeout(c.Context(), answerTimeout)
	defer cancel()
	_, err = hostcontrol.StatusMethod.Call(ctx, peers, peer.id, hostcontrol.StatusRequest{})
	return err
}

// isProbeAnswered sends round-trip probes from a new host ID, to which peer replies at their source address.
func (c *cluster) isProbeAnswered(keys *pki.Keyring, peer peerNode) bool {
	const probeKind, probeCount = 2, 4
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(peer.address))
	c.requireNoError(err)
	defer socket.Close()
	sealer := datagram.NewSealer(keys, ids.New[ids.HostID]())
	for range probeCount {
		_, err = socket.Write(sealer.Seal(nil, append([]byte{probeKind}, make([]byte, 8)...), peer.id))
		c.requireNoError(err)
	}
	c.requireNoError(socket.SetReadDeadline(time.Now().Add(answerTimeout)))
	_, err = socket.Read(make([]byte, 2048))
	return err == nil
}
