package pki

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"evac/api/client"
	"evac/internal/format/wire"
	"evac/internal/network/dialer"
)

// JoinProtocol is the ALPN name of the exchange for a node that has no working transport. The client
// verifies the server's API certificate against the hash of one CA, presents its identity if it has one,
// sends a Message and closes its direction. The server sends a joinResponse and closes the connection.
const JoinProtocol = "evac-join/2"

const (
	joinConnectTimeout = 2 * time.Second
	// joinTimeout is long, because an attempt that is abandoned adds to the load of a busy node.
	joinTimeout = 6 * time.Second
	// joinStagger is the delay before the next address is tried while an attempt is still running.
	joinStagger = 100 * time.Millisecond
	// maxTokenRequestBytes limits the request of a client that has no valid identity.
	maxTokenRequestBytes = 16 << 10
	maxJoinMessageBytes  = 32 << 20
)

type joinResponse struct {
	// Rejection is final for this token and identity.
	Rejection string `cbor:"1,keyasint"`
	// Signers is set, perhaps to no address, if IsReferral is: only a signing node can serve the request.
	IsReferral bool     `cbor:"3,keyasint,omitempty"`
	Signers    []string `cbor:"4,keyasint,omitempty"`
	Settings   Settings `cbor:"5,keyasint,omitzero"`
	Message    Message  `cbor:"6,keyasint,omitzero"`

	// address is the node that has answered.
	address string
}

// ErrRejected reports that a node of the cluster has refused the token or the identity. A retry cannot succeed.
var ErrRejected = errors.New("refused")

// Join connects from source to each HOST:PORT in addresses until a signing node accepts local.Token.
// Unless the result is a signing node, it needs Resume before it can run a host.
func Join(ctx context.Context, source netip.Addr, local Node, addresses []string) (*Authority, error) {
	token, err := joinTokenType.parseToken(local.Token)
	if err != nil {
		return nil, err
	}
	request := Message{Token: local.Token, IsStable: local.IsStable}
	response, err := sendJoinRequest(ctx, source, addresses, newPinnedTLSConfig(token.claims.CAHash), request)
	if err != nil {
		return nil, err
	}
	authority, err := newAuthority(authorityRecord{
		Version: authorityVersion, Settings: response.Settings, Cluster: token.claims.Cluster, Entries: response.Message.Entries, Clock: response.Message.Clock,
	})
	if err == nil {
		authority.joinAddresses = []string{response.address}
		authority.applyResponse(local, request, response.Message, true)
	}
	return authority, err
}

// Resume exchanges everything with a node at one of addresses. It presents the node's identity, and
// local.Token if that fails. Afterwards the node has what it needs to run.
func (a *Authority) Resume(ctx context.Context, source netip.Addr, local Node, addresses []string) error {
	var identityErr error
	addresses = slices.Concat(a.joinAddresses, addresses)
	if certificate, caHash := a.selectResumeCertificate(local); certificate != nil {
		config, anonymous := newPinnedTLSConfig(caHash), Node{Host: local.Host, IsStable: local.IsStable}
		config.Certificates = []tls.Certificate{*certificate}
		request := a.BuildRequest(anonymous, Cursor{})
		response, err := sendJoinRequest(ctx, source, addresses, config, request)
		if identityErr = err; err == nil {
			a.applyResponse(local, request, response.Message, false)
			return nil
		}
	} else {
		identityErr = fmt.Errorf("%w: the data directory has no identity, as after the release of its host", ErrRejected)
	}
	if local.Token == "" {
		return identityErr
	}
	token, err := joinTokenType.parseToken(local.Token)
	if err != nil {
		return errors.Join(identityErr, err)
	}
	if errors.Is(identityErr, ErrRejected) {
		a.mu.Lock()
		a.stored = newIdentity() // Its key may be revoked.
		a.mu.Unlock()
	}
	request := a.BuildRequest(local, Cursor{})
	request.Entries, request.Secrets = nil, nil
	response, err := sendJoinRequest(ctx, source, addresses, newPinnedTLSConfig(token.claims.CAHash), request)
	switch {
	case err == nil:
		// The operator's token vouches for the CA, also for one that this node has never heard of.
		a.applyResponse(local, request, response.Message, true)
	case !errors.Is(identityErr, ErrRejected):
		return identityErr // The identity may still be accepted.
	}
	return err
}

// selectResumeCertificate prefers the newest key, which is the last to be retired.
func (a *Authority) selectResumeCertificate(local Node) (certificate *tls.Certificate, caHash []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	keys := a.listTrustedKeysLocked()
	slices.Reverse(keys)
	if certificate = selectCertificate(a.getRunningLocked(local.Host), keys); certificate == nil {
		certificate = selectCertificate(a.stored, keys)
	}
	hash := sha256.Sum256(keys[0].certificate.Raw)
	return certificate, hash[:]
}

// newPinnedTLSConfig returns a client configuration that accepts the API certificate from the CA with caHash.
func newPinnedTLSConfig(caHash []byte) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: getServerName(getKeyID(caHash)), NextProtos: []string{JoinProtocol},
		// VerifyConnection replaces the default verification, which needs the CA certificate.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			if len(chain) != 2 || sha256.Sum256(chain[1].Raw) != [sha256.Size]byte(caHash) {
				return fmt.Errorf("the node is not a member of the cluster with key %s, or that key is retired", getKeyID(caHash))
			}
			roots := x509.NewCertPool()
			roots.AddCert(chain[1])
			_, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: client.ServerName})
			return err
		},
	}
}

// sendJoinRequest returns the first answer. It tries addresses in order, and a referral before the rest.
func sendJoinRequest(ctx context.Context, source netip.Addr, addresses []string, config *tls.Config, request Message) (joinResponse, error) {
	type result struct {
		response joinResponse
		err      error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	joinDialer, payload := &tls.Dialer{NetDialer: dialer.New(source), Config: config}, wire.Encode(request)
	joinDialer.NetDialer.Timeout = joinConnectTimeout
	results, tried, failures := make(chan result), map[string]bool{}, []error{}
	for queue, runningCount := slices.Clone(addresses), 0; len(queue) > 0 || runningCount > 0; {
		var stagger <-chan time.Time
		if len(queue) > 0 {
			address := queue[0]
			if queue = queue[1:]; tried[address] {
				continue
			}
			tried[address], runningCount, stagger = true, runningCount+1, time.After(joinStagger)
			attempts.Go(func() {
				response, err := exchangeWithNode(ctx, joinDialer, address, payload)
				if response.address = address; err != nil {
					err = fmt.Errorf("join through %s: %w", address, err)
				}
				select {
				case results <- result{response, err}:
				case <-ctx.Done():
				}
			})
		}
		select {
		case <-ctx.Done():
			return joinResponse{}, ctx.Err()
		case <-stagger:
		case answer := <-results:
			if answer.err == nil || errors.Is(answer.err, ErrRejected) {
				return answer.response, answer.err
			}
			runningCount, queue, failures = runningCount-1, append(answer.response.Signers, queue...), append(failures, answer.err)
		}
	}
	if len(failures) == 0 {
		return joinResponse{}, errors.New("the list of join addresses is empty")
	}
	return joinResponse{}, errors.Join(failures...)
}

func exchangeWithNode(ctx context.Context, joinDialer *tls.Dialer, address string, payload []byte) (response joinResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	conn, err := joinDialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return response, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })()
	_, err = conn.Write(payload)
	if err = errors.Join(err, conn.(*tls.Conn).CloseWrite()); err != nil {
		return response, err
	}
	data, err := io.ReadAll(io.LimitReader(conn, maxJoinMessageBytes))
	if err == nil {
		response, err = wire.Decode[joinResponse](data)
	}
	switch {
	case err == nil && response.Rejection != "":
		err = fmt.Errorf("%w: %s", ErrRejected, response.Rejection)
	case err == nil && response.IsReferral:
		err = fmt.Errorf("only a gateway or an on-demand agent can admit a node; it knows [%s]", strings.Join(response.Signers, ", "))
	}
	return response, err
}

// ServeJoin answers one request on a connection that negotiated JoinProtocol. The caller sets a deadline
// and closes conn.
func (a *Authority) ServeJoin(conn *tls.Conn) error {
	peer, identityErr := a.VerifyPeer(conn.ConnectionState())
	limit := int64(maxJoinMessageBytes)
	if identityErr != nil {
		limit = maxTokenRequestBytes
	}
	data, err := io.ReadAll(io.LimitReader(conn, limit))
	if err == nil {
		_, err = io.CopyN(io.Discard, conn, maxJoinMessageBytes) // A reset for unread data would hide the answer.
	}
	if !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("the join request is incomplete or too long"), err)
	}
	a.mu.Lock()
	response := joinResponse{Signers: a.signerAddresses}
	a.mu.Unlock()
	request, err := wire.Decode[Message](data)
	if identityErr != nil && request.Token == "" {
		err = identityErr
	} else if err == nil {
		response.Message, err = a.ServeRequest(Node{}, peer, request)
	}
	switch {
	case err == nil:
		response.Settings = a.settings
	case errors.Is(err, ErrNoSigningKey):
		response.IsReferral = true
	default:
		response = joinResponse{Rejection: err.Error()}
	}
	_, writeErr := conn.Write(wire.Encode(response))
	return errors.Join(err, writeErr)
}
