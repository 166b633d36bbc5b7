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
	"syscall"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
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
	// Rejection is final for this token and identity. Message then has at most the result of listRefusalEntries.
	Rejection string `cbor:"1,keyasint"`
	// Signers is set, perhaps to no address, if IsReferral is: only a signing node can serve the request.
	IsReferral bool     `cbor:"3,keyasint,omitempty"`
	Signers    []string `cbor:"4,keyasint,omitempty"`
	Settings   Settings `cbor:"5,keyasint,omitzero"`
	Message    Message  `cbor:"6,keyasint,omitzero"`

	// address is the node that has answered, and chain its certificates.
	address string
	chain   []*x509.Certificate
}

// ErrRejected reports that a node of the cluster has refused the token or the identity. A retry cannot succeed.
var ErrRejected = errors.New("refused")

// ErrOtherKey reports a node that does not have the expected key. Nothing proves that it belongs to the cluster.
var ErrOtherKey = errors.New("the node is not a member of the cluster")

// Join connects from source to each HOST:PORT in addresses until a signing node accepts local.Token.
// Unless the result is a signing node, it needs Resume before it can run a host.
func Join(ctx context.Context, source netip.Addr, local Node, addresses []string) (*Authority, error) {
	token, err := joinTokenType.parseToken(local.Token)
	if err != nil {
		return nil, err
	}
	request := Message{Token: local.Token, IsStable: local.IsStable}
	response, err := sendJoinRequest(ctx, addresses, newExchange(source, newPinnedTLSConfig(token.claims.CAHash), request))
	if err != nil {
		return nil, err
	}
	authority, err := newAuthority(authorityRecord{
		Version: authorityVersion, Settings: response.Settings, Cluster: token.claims.Cluster, Entries: response.Message.Entries, Clock: response.Message.Clock,
	})
	if err == nil {
		authority.applyResponse(local, request, response.Message, true)
		if !authority.IsSigner() {
			authority.joinAddresses = []string{response.address}
		}
	}
	return authority, err
}

// Resume exchanges everything with a node at one of addresses. It presents the node's identity, and
// local.Token if that is refused. Afterwards the node has what it needs to run.
//
// A token from a key that the node does not know goes first: other nodes that have missed that key would
// accept the identity, and have nothing to add. A stable node without signing keys presents only its token, because an identity
// does not say which token has admitted it.
func (a *Authority) Resume(ctx context.Context, source netip.Addr, local Node, addresses []string) error {
	a.mu.Lock()
	addresses = slices.Concat(a.joinAddresses, addresses)
	if !a.stored.belongsTo(local.Host) {
		a.stored = newIdentity() // The host has lost its Raft state, and with it its former ID.
	}
	a.mu.Unlock()
	if local.IsStable && !a.IsSigner() {
		if err := a.resumeWithToken(ctx, source, local, addresses); err != nil {
			return fmt.Errorf("an on-demand agent without the signing keys needs a join token that is not --spot-only: %w", err)
		}
		return nil
	}
	if a.LacksTokenKey(local.Token) && a.resumeWithToken(ctx, source, local, addresses) == nil {
		return nil
	}
	identityErr := a.resumeWithIdentity(ctx, source, local, addresses)
	if err := a.CheckRemoval(local.Host); err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	isRejected := errors.Is(identityErr, ErrRejected)
	if local.Token == "" || !isRejected && !errors.Is(identityErr, ErrOtherKey) {
		return identityErr
	}
	err := a.resumeWithToken(ctx, source, local, addresses)
	switch {
	case err == nil:
		return nil
	case !isRejected:
		return identityErr // The identity may still be accepted.
	}
	// Only the result for the token says whether a retry can succeed.
	return fmt.Errorf("identity: %s; token: %w", identityErr.Error(), err)
}

// LacksTokenKey reports whether token is a join token of this cluster from a key that the node does not know.
func (a *Authority) LacksTokenKey(token string) bool {
	parsed, err := joinTokenType.parseToken(token)
	a.mu.Lock()
	defer a.mu.Unlock()
	return err == nil && parsed.claims.Cluster == a.cluster && a.findKeyLocked(getKeyID(parsed.claims.CAHash)) == nil
}

var errNoIdentity = fmt.Errorf("%w: the data directory has no identity, as after the release of its host, a missed key rotation or the loss of its Raft state", ErrRejected)

func (a *Authority) resumeWithIdentity(ctx context.Context, source netip.Addr, local Node, addresses []string) error {
	certificate, caHash := a.selectResumeCertificate(local)
	if certificate == nil {
		return errNoIdentity
	}
	config := newPinnedTLSConfig(caHash)
	config.Certificates = []tls.Certificate{*certificate}
	request := a.BuildRequest(Node{Host: local.Host, IsStable: local.IsStable}, Cursor{})
	exchange := newExchange(source, config, request)
	response, err := sendJoinRequest(ctx, addresses, func(ctx context.Context, address string) (joinResponse, error) {
		response, err := exchange(ctx, address)
		if errors.Is(err, ErrRejected) {
			a.applyRefusal(response.Message.Entries, response.chain)
		} else if errors.Is(err, ErrOtherKey) && a.fetchRefusal(ctx, source, local.Host, address) {
			err = fmt.Errorf("%w: key %s is retired; a host that has missed a rotation needs a new join token", ErrRejected, getKeyID(caHash))
		}
		return response, err
	})
	if err == nil {
		a.applyResponse(local, request, response.Message, false)
	}
	// The answer of a node within the grace period, or a refusal that came second, may have retired the identity's key.
	if certificate, _ = a.selectResumeCertificate(local); certificate == nil && !errors.Is(err, ErrRejected) {
		return errNoIdentity
	}
	return err
}

// fetchRefusal reports whether the node at address, whose key is unknown, proves that the cluster refuses host.
// The request is empty, because the node is verified only by its response.
func (a *Authority) fetchRefusal(ctx context.Context, source netip.Addr, host ids.HostID, address string) bool {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{JoinProtocol}, InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return a.getNodeCertificate(host) },
	}
	response, err := newExchange(source, config, Message{})(ctx, address)
	return errors.Is(err, ErrRejected) && a.applyRefusal(response.Message.Entries, response.chain)
}

func (a *Authority) resumeWithToken(ctx context.Context, source netip.Addr, local Node, addresses []string) error {
	token, err := joinTokenType.parseToken(local.Token)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRejected, err)
	}
	key, stored := getKeyID(token.claims.CAHash), newIdentity() // The key of the present identity may be revoked.
	a.mu.Lock()
	isRetired := a.hasEntry(kindKeyRetired, uint64(key))
	request := Message{
		Host: local.Host, Token: local.Token, IsStable: local.IsStable,
		PublicKeys: [][]byte{a.getRunningLocked(local.Host).getPublicKey(), stored.getPublicKey(), a.spare.getPublicKey()}, HasRunningKey: true,
	}
	a.mu.Unlock()
	if isRetired {
		// Only a node that has missed the retirement would accept it.
		return fmt.Errorf("%w: %w by the retirement of key %s", ErrRejected, ErrRevokedToken, key)
	}
	response, err := sendJoinRequest(ctx, addresses, newExchange(source, newPinnedTLSConfig(token.claims.CAHash), request))
	if err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stored, a.joinAddresses = stored, nil
	// The operator's token vouches for the CA, also for one that this node has never heard of.
	a.applyResponseLocked(local, request, response.Message, true)
	a.dropForkedKeysLocked(response.Message.Entries)
	a.refreshKeyringsLocked()
	return nil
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
				return fmt.Errorf("%w with key %s, or that key is retired", ErrOtherKey, getKeyID(caHash))
			}
			return verifyAPIChain(chain)
		},
	}
}

// exchangeFunc sends one request to the node at address.
type exchangeFunc func(ctx context.Context, address string) (joinResponse, error)

func newExchange(source netip.Addr, config *tls.Config, request Message) exchangeFunc {
	joinDialer, payload := &tls.Dialer{NetDialer: dialer.New(source), Config: config}, wire.Encode(request)
	joinDialer.NetDialer.Timeout = joinConnectTimeout
	return func(ctx context.Context, address string) (joinResponse, error) {
		return exchangeWithNode(ctx, joinDialer, address, payload)
	}
}

// sendJoinRequest returns the first answer. It tries addresses in order, and a referral before the rest.
func sendJoinRequest(ctx context.Context, addresses []string, exchange exchangeFunc) (joinResponse, error) {
	type result struct {
		response joinResponse
		err      error
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, tried, failures := make(chan result), map[string]bool{}, []error{}
	sendResult := func(address string, response joinResponse, err error) {
		if response.address = address; err != nil {
			err = fmt.Errorf("join through %s: %w", address, err)
		}
		select {
		case results <- result{response, err}:
		case <-ctx.Done():
		}
	}
	for queue, runningCount := slices.Clone(addresses), 0; len(queue) > 0 || runningCount > 0; {
		var stagger <-chan time.Time
		if len(queue) > 0 {
			address := queue[0]
			if queue = queue[1:]; tried[address] {
				continue
			}
			tried[address], runningCount, stagger = true, runningCount+1, time.After(joinStagger)
			attempts.Go(func() {
				response, err := exchange(ctx, address)
				sendResult(address, response, err)
				// A node without a listener may be restarting, and be back long before a silent address times out.
				for errors.Is(err, syscall.ECONNREFUSED) && workqueue.Sleep(ctx, joinStagger) == nil {
					if response, err = exchange(ctx, address); err == nil || errors.Is(err, ErrRejected) {
						sendResult(address, response, err)
					}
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
	response.chain = conn.(*tls.Conn).ConnectionState().PeerCertificates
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
		response = joinResponse{Rejection: err.Error(), Message: Message{Entries: a.listRefusalEntries(conn.ConnectionState())}}
	}
	_, writeErr := conn.Write(wire.Encode(response))
	return errors.Join(err, writeErr)
}
