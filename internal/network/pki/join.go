package pki

import (
	"bufio"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/format/wire"
	"evac/internal/network/dialer"
)

// JoinProtocol is the ALPN name of the join protocol: the client verifies the server against the
// CA hash in its token and sends the token and a newline; the server sends a joinResponse and
// closes the connection.
const JoinProtocol = "evac-join/1"

const (
	joinTimeout         = 3 * time.Second
	maxJoinMessageBytes = 16 << 10
	maxConcurrentJoins  = 64
)

type joinResponse struct {
	Rejection string `cbor:"1,keyasint"`
	Authority []byte `cbor:"2,keyasint"`
}

// Join connects from source to each HOST:PORT in addresses, concurrently, and returns the Authority
// from the first node that accepts token. If the error wraps ErrInvalidToken, a retry cannot succeed.
func Join(ctx context.Context, source netip.Addr, token string, addresses []string) (*Authority, error) {
	caHash, err := parseCAHash(token)
	if err != nil {
		return nil, err
	}
	if len(addresses) == 0 {
		return nil, errors.New("the list of join addresses is empty")
	}
	joinDialer := &tls.Dialer{NetDialer: dialer.New(source), Config: newPinnedTLSConfig(caHash)}
	joinDialer.Config.NextProtos = []string{JoinProtocol}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var received atomic.Pointer[Authority]
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentJoins)
	failures := make([]error, len(addresses))
	for index, address := range addresses {
		requests.Go(func() error {
			if authority, err := requestAuthority(ctx, joinDialer, address, strings.TrimSpace(token)); err != nil {
				failures[index] = fmt.Errorf("join through %s: %w", address, err)
			} else {
				received.Store(authority)
				cancel()
			}
			return nil
		})
	}
	_ = requests.Wait() // The errors are in failures.
	if authority := received.Load(); authority != nil {
		return authority, nil
	}
	return nil, errors.Join(failures...)
}

// newPinnedTLSConfig returns a client configuration that accepts any node of the cluster with caHash.
func newPinnedTLSConfig(caHash [sha256.Size]byte) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection replaces the default verification, which needs the CA certificate and a name.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verifyPinnedChain(state.PeerCertificates, caHash) },
	}
}

func verifyPinnedChain(chain []*x509.Certificate, caHash [sha256.Size]byte) error {
	if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != caHash {
		return fmt.Errorf("the node is not a member of cluster %x, which issued the token", caHash[:8])
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[1])
	_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots})
	return err
}

func requestAuthority(ctx context.Context, joinDialer *tls.Dialer, address, token string) (*Authority, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	conn, err := joinDialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	if _, err := io.WriteString(conn, token+"\n"); err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(conn, maxJoinMessageBytes))
	if err != nil {
		return nil, err
	}
	response, err := wire.Decode[joinResponse](data)
	if err != nil {
		return nil, err
	}
	if response.Rejection != "" {
		return nil, fmt.Errorf("%w%s", ErrInvalidToken, strings.TrimPrefix(response.Rejection, ErrInvalidToken.Error()))
	}
	return decodeAuthority(response.Authority)
}

// ServeJoin answers one request on a TLS connection that negotiated JoinProtocol. The caller sets
// a deadline and closes conn.
func (a *Authority) ServeJoin(conn net.Conn) error {
	token, err := bufio.NewReader(io.LimitReader(conn, maxJoinMessageBytes)).ReadString('\n')
	if err != nil {
		return fmt.Errorf("read join token: %w", err)
	}
	var response joinResponse
	_, rejection := a.verifyToken(joinTokenFormat, token)
	if rejection != nil {
		response.Rejection = rejection.Error()
	} else {
		response.Authority = wire.Encode(a.record)
	}
	_, err = conn.Write(wire.Encode(response))
	return errors.Join(rejection, err)
}
