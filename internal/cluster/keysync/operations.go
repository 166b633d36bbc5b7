package keysync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/format/wire"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

const (
	signingTimeout = 3 * time.Second
	// readinessTimeout is how long a retirement waits for the nodes to obtain the newest key.
	readinessTimeout = 10 * time.Second
	// spreadTimeout is how long a rotation waits for the same.
	spreadTimeout         = 5 * time.Second
	readinessPollInterval = 250 * time.Millisecond
)

var (
	// ErrNotReady reports a retirement that would cut off a node or its caller.
	ErrNotReady = wire.NewError("keysync.not-ready", "the older keys are still needed")

	signMethod = transport.Method[signingRequest, pki.IssuedToken]{Name: "keys.sign", Class: linksched.ClassControl}
	// readinessMethod reports whether the called node can work with a key alone.
	readinessMethod = transport.Method[pki.KeyID, bool]{Name: "keys.readiness", Class: linksched.ClassControl}
)

// signingRequest asks for Token, or for a rotation if that is nil. The signing node verifies BearerToken
// itself, so that an identity alone yields nothing that outlasts it.
type signingRequest struct {
	BearerToken string            `cbor:"1,keyasint"`
	Token       *pki.TokenRequest `cbor:"2,keyasint,omitempty"`
}

func (s *Service) serveOperations() {
	signMethod.Handle(s.Transport, func(ctx context.Context, _ ids.HostID, request signingRequest) (issued pki.IssuedToken, err error) {
		caller, err := s.authority.VerifyBearerToken(request.BearerToken)
		switch {
		case err != nil:
		case caller.Role != pki.RoleAdmin:
			err = fmt.Errorf("%w: its role is %s, expected %s", pki.ErrInvalidToken, caller.Role, pki.RoleAdmin)
		case request.Token == nil:
			err = s.authority.RotateKeys(caller.DescribeCaller())
		default:
			request.Token.Creator = caller.DescribeCaller()
			issued, err = s.authority.IssueToken(*request.Token)
		}
		if err != nil {
			return issued, err
		}
		return issued, s.saveAuthority()
	})
	readinessMethod.Handle(s.Transport, func(_ context.Context, _ ids.HostID, key pki.KeyID) (bool, error) {
		s.syncSignal.Notify()
		hasKey := slices.ContainsFunc(s.authority.ListKeys(), func(known pki.Key) bool { return known.ID == key })
		if !hasKey || !s.authority.IsCurrent(s.local) {
			return false, nil
		}
		return true, s.saveAuthority()
	})
}

// IssueToken has a signing node issue a token for the holder of bearerToken.
func (s *Service) IssueToken(ctx context.Context, bearerToken string, request pki.TokenRequest) (pki.IssuedToken, error) {
	return s.callSigner(ctx, signingRequest{bearerToken, &request})
}

// RotateKeys has a signing node add a key for the holder of bearerToken. It waits for the other nodes, at
// which the credentials from that key would fail until they have it.
func (s *Service) RotateKeys(ctx context.Context, bearerToken string) error {
	if _, err := s.callSigner(ctx, signingRequest{BearerToken: bearerToken}); err != nil {
		return err
	}
	_ = s.waitUntilNodesHaveKey(ctx, s.getNewestKey(), spreadTimeout) // The key exists, whether or not every node answers.
	return nil
}

func (s *Service) getNewestKey() pki.KeyID {
	keys := s.authority.ListKeys()
	return keys[len(keys)-1].ID
}

// callSigner tries the next node only if the previous one has certainly changed nothing. It begins
// with an exchange, which finds a dead node and gives a live one the latest revocations.
func (s *Service) callSigner(ctx context.Context, request signingRequest) (issued pki.IssuedToken, err error) {
	hosts := []ids.HostID{s.local.Host}
	for _, signer := range s.listSigners() {
		if signer.CanIssueTokens() {
			hosts = append(hosts, signer.ID)
		}
	}
	for _, host := range hosts[:min(len(hosts), 1+hubAttemptCount)] {
		if host != s.local.Host {
			if err = s.exchangeWith(ctx, host); err != nil {
				continue
			}
		}
		callCtx, cancel := context.WithTimeout(ctx, signingTimeout)
		issued, err = signMethod.Call(callCtx, s.Transport, host, request)
		cancel()
		if errors.Is(err, pki.ErrNoSigningKey) {
			continue
		}
		if host != s.local.Host {
			_ = s.exchangeWith(ctx, host) // The next round repeats it.
		}
		s.syncWithHub(ctx)
		return issued, err
	}
	return issued, fmt.Errorf("no signing node answers with the newest key; start a gateway or an on-demand agent that has run since the last rotation, or see evac keys reset: %w", err)
}

// RevokeToken returns once the revocation is stored locally and another node has it, if there is one.
func (s *Service) RevokeToken(ctx context.Context, id pki.TokenID, caller string) error {
	s.syncWithHub(ctx) // The token may be newer than the last round.
	if err := s.authority.RevokeToken(id, caller); err != nil {
		return err
	}
	return s.commitChange(ctx)
}

// RemoveHost revokes the identities of host, with the guarantee of RevokeToken.
func (s *Service) RemoveHost(ctx context.Context, host ids.HostID, caller string) error {
	s.authority.RemoveHost(host, caller)
	return s.commitChange(ctx)
}

// Refresh fetches what the hub knows. It reports no error, since the local view is at most a few seconds old.
func (s *Service) Refresh(ctx context.Context) { s.syncWithHub(ctx) }

func (s *Service) commitChange(ctx context.Context) error {
	if !s.syncWithHub(ctx) && len(s.listHubs()) > 0 {
		return errors.Join(errors.New("no other node answers; the change takes effect there when one does"), s.saveAuthority())
	}
	return s.saveAuthority()
}

// RetireKeys ends the trust in all keys but the newest, once every running node has that one. It returns nil only
// when all of them refuse the old tokens.
func (s *Service) RetireKeys(ctx context.Context, caller pki.Token) error {
	s.syncWithHub(ctx)
	newest := s.getNewestKey()
	if caller.Key != newest {
		return fmt.Errorf("%w: these credentials would stop working; use new ones from evac credentials create", ErrNotReady)
	}
	if err := s.waitUntilNodesHaveKey(ctx, newest, readinessTimeout); err != nil {
		return err
	}
	s.authority.RetireKeys(newest, caller.DescribeCaller())
	if err := s.commitChange(ctx); err != nil {
		return err
	}
	if err := s.waitUntilNodesConfirm(ctx, spreadTimeout, func(ctx context.Context, host ids.HostID) bool {
		return host == s.local.Host || s.exchangeWith(ctx, host) == nil
	}); err != nil {
		return fmt.Errorf("the older keys are retired, but %w that, and accepts their tokens until it reaches another node", err)
	}
	return nil
}

// waitUntilNodesHaveKey returns ErrNotReady if an alive node does not confirm key within timeout.
func (s *Service) waitUntilNodesHaveKey(ctx context.Context, key pki.KeyID, timeout time.Duration) error {
	if err := s.waitUntilNodesConfirm(ctx, timeout, func(ctx context.Context, host ids.HostID) bool {
		isReady, err := readinessMethod.Call(ctx, s.Transport, host, key)
		return isReady && err == nil
	}); err != nil {
		return fmt.Errorf("%w: %w that it has stored key %s", ErrNotReady, err, key)
	}
	return nil
}

// waitUntilNodesConfirm repeats isConfirmed for each running node until it returns true, for at most timeout.
func (s *Service) waitUntilNodesConfirm(ctx context.Context, timeout time.Duration, isConfirmed func(context.Context, ids.HostID) bool) error {
	return workqueue.RunForEach(slices.Concat(s.Members.ListMembers(), s.Members.ListDeadMembers(membership.RecentDeathAge)), func(member membership.Member) error {
		hasEnded := func() bool {
			current, _ := s.Members.GetMember(member.ID)
			return !current.Alive && !membership.IsAnswering(ctx, s.Transport, member.ID) && ctx.Err() == nil
		}
		if hasEnded() {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for !isConfirmed(ctx, member.ID) {
			if hasEnded() {
				return nil
			}
			if workqueue.Sleep(ctx, readinessPollInterval) != nil {
				return fmt.Errorf("host %s does not confirm", member.Name)
			}
		}
		return nil
	})
}
