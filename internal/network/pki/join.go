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
	"strings"
	"time"

	"evac/internal/format/wire"
)

// JoinProtocol is the ALPN name of the join protocol: the client verifies the server against the
// CA hash in its token and sends the token and a newline; the server sends a joinResponse and
// closes the connection.
const JoinProtocol = "evac-join/1"

const (
	joinTimeout         = 3 * time.Second
	maxJoinMessageBytes = 16 << 10
)

type joinResponse struct {
	Rejection string
	Authority []byte
}

// Join tries each HOST:PORT in addresses once and returns the Authority from the first node that
// accepts token. If the error wraps ErrInvalidToken, a retry cannot succeed.
func Join(ctx context.Context, token string, addresses []string) (*Authority, error) {
	body, _, err := joinTokenFormat.parseToken(token)
	if err != nil {
		return nil, err
	}
	if len(addresses) == 0 {
		return nil, errors.New("the list of join addresses is empty")
	}
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{JoinProtocol},
		// VerifyConnection replaces the default verification, which needs the CA certificate.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyPinnedChain(state.PeerCertificates, [sha256.Size]byte(body[expirationSize:]))
		},
	}
	var failures []error
	for _, address := range addresses {
		authority, err := requestAuthority(ctx, config, address, strings.TrimSpace(token))
		if err == nil {
			return authority, nil
		}
		failures = append(failures, fmt.Errorf("join through %s: %w", address, err))
	}
	return nil, errors.Join(failures...)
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

func requestAuthority(ctx context.Context, config *tls.Config, address, token string) (*Authority, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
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
