// Package keysync keeps the pki.Authority of a running node in step with the cluster.
//
// Every syncInterval a node exchanges a pki.Message with its hub: the first node that answers, in an
// order that all nodes share and that begins with the stable signing nodes. An entry thus reaches every
// node in two exchanges, without consensus and whether or not a signing node runs. A node that reaches no
// hub, perhaps because it has missed the retirement of a key, or that no signing node renews, falls back to pki.JoinProtocol.
// Nodes that have lost the first hubs choose one among themselves, which keeps asking the rest of the cluster (reconnect.go).
// Nodes that the cluster refuses still answer each other, so every node also uses that protocol on some of the
// nodes that do not answer it.
//
// Nothing else waits for this package: a connection uses the identity and the keys that the node has.
package keysync

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/network/linksched"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

const (
	syncInterval    = time.Second
	exchangeTimeout = time.Second
	// hubAttemptCount bounds the signing nodes that one request tries.
	hubAttemptCount = 4
	// A round asks one hub, and after each failure hubGrowthFactor times as many at once, up to maxHubBatchSize.
	hubGrowthFactor, maxHubBatchSize = 8, 64
	// failureRetention is how long a node that has not answered comes last in the order of hubs.
	failureRetention = 15 * time.Second
	// resumeInterval is the time between two calls of Config.Resume.
	resumeInterval = 10 * time.Second
	// maxReferralCount bounds the signing nodes that a joining node is told of.
	maxReferralCount = 8
)

var exchangeMethod = transport.Method[pki.Message, pki.Message]{Name: "keys.exchange", Class: linksched.ClassControl}

// Config configures a Service. The functions are optional.
type Config struct {
	Transport *transport.Transport
	Members   membership.Directory
	// Save stores the authority if it has changed.
	Save func() error
	// ReadToken returns the node's join token, with which a stable node obtains the signing keys.
	ReadToken func() string
	// Resume calls pki.Authority.Resume. Unless skipped is nil, it asks only a few nodes, and none at those addresses.
	Resume func(ctx context.Context, local ids.HostID, skipped map[netip.AddrPort]bool) error
	Logger *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	Config
	authority              *pki.Authority
	local                  pki.Node
	syncSignal, saveSignal workqueue.Signal

	mu           sync.Mutex
	cursors      map[ids.HostID]pki.Cursor
	failureTimes map[ids.HostID]time.Time
	// exchangeTime is the end of the last round that has left the node current.
	exchangeTime time.Time
}

// New returns a service that answers other nodes. It sends nothing by itself until Run.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	member, _ := config.Members.GetMember(config.Transport.GetHost())
	s := &Service{
		Config: config, authority: config.Transport.GetAuthority(), local: pki.Node{Host: config.Transport.GetHost(), IsStable: member.OnDemand},
		syncSignal: workqueue.NewSignal(), saveSignal: workqueue.NewSignal(), cursors: map[ids.HostID]pki.Cursor{}, failureTimes: map[ids.HostID]time.Time{},
	}
	exchangeMethod.Handle(s.Transport, func(_ context.Context, from ids.HostID, request pki.Message) (pki.Message, error) {
		return s.authority.ServeRequest(s.local, from, request)
	})
	s.serveOperations()
	return s
}

// Run returns nil when ctx ends, or an error once the node has learned that it was removed.
func (s *Service) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	// Neither a slow disk nor a dead node must delay a revocation.
	workers.Go(func() { s.saveChanges(ctx) })
	workers.Go(func() { s.reconnectPeriodically(ctx) })
	if s.Resume != nil {
		workers.Go(func() { s.resumePeriodically(ctx) })
	}
	for round := 0; ctx.Err() == nil; round++ {
		if err := s.authority.CheckRemoval(s.local.Host); err != nil {
			return errors.Join(err, s.saveAuthority())
		}
		s.authority.AdvanceTime()
		// An old connection, or a hub that lags too, accepts an identity that every signing node refuses.
		if s.syncWithHub(ctx) && (s.authority.IsCurrent(s.local) || len(s.listSigners()) == 0) {
			s.mu.Lock()
			s.exchangeTime = time.Now()
			s.mu.Unlock()
		}
		// The hub may lack a signing key that another node has.
		signers := s.listSigners()
		if len(signers) > 0 && round%3 == 2 && !s.authority.IsCurrent(s.local) {
			_ = s.exchangeWith(ctx, signers[rand.N(len(signers))].ID)
		}
		s.publishSigners(signers)
		s.saveSignal.Notify()
		s.syncSignal.Wait(ctx, workqueue.AlignDelay(syncInterval))
	}
	return nil
}

func (s *Service) resumePeriodically(ctx context.Context) {
	for workqueue.Sleep(ctx, resumeInterval) == nil {
		skipped := s.listAnsweringAddresses()
		if s.lacksTokenKey() {
			skipped = nil
		}
		switch err := s.Resume(ctx, s.local.Host, skipped); {
		case ctx.Err() != nil:
		case errors.Is(err, pki.ErrRejected):
			s.Logger.Error("the cluster refuses this node", "error", err)
		case s.lacksTokenKey():
			s.Logger.Error("this node has missed the key of its join token, and no node that has that key admits it")
		case errors.Is(err, pki.ErrOtherKey) && skipped == nil:
			s.Logger.Warn("no node accepts this node's key; if it is retired, the node needs a new join token", "error", err)
		case err != nil:
			s.Logger.Debug("no further node exchanges keys", "error", err)
		}
	}
}

func (s *Service) lacksTokenKey() bool {
	return s.ReadToken != nil && s.authority.LacksTokenKey(s.ReadToken())
}

// listAnsweringAddresses returns the addresses of the alive nodes that have not failed an exchange, or nil
// if no exchange has left the node current for half of resumeInterval.
func (s *Service) listAnsweringAddresses() map[netip.AddrPort]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.exchangeTime) >= resumeInterval/2 {
		return nil
	}
	addresses := map[netip.AddrPort]bool{}
	for _, member := range s.Members.ListMembers() {
		addresses[member.Address] = time.Since(s.failureTimes[member.ID]) >= failureRetention
	}
	return addresses
}

func (s *Service) saveChanges(ctx context.Context) {
	var savedRevision, failedRevision uint64
	for s.saveSignal.Wait(ctx, 0) {
		revision := s.authority.GetRevision()
		if revision == savedRevision {
			continue
		}
		if err := s.saveAuthority(); err == nil {
			savedRevision = revision
		} else if revision != failedRevision {
			failedRevision = revision
			s.Logger.Error("the node's keys and revocations are not stored", "error", err)
		}
	}
}

func (s *Service) saveAuthority() error {
	if s.Save == nil {
		return nil
	}
	return s.Save()
}

// listSigners returns the other signing nodes that gossip reports alive, stable ones first.
func (s *Service) listSigners() []*membership.Member {
	return slices.DeleteFunc(s.listHubs(), func(member *membership.Member) bool { return member.LacksSigningKeys })
}

// listSharedOrder returns the alive nodes, including the local one, in the order that all nodes share.
func (s *Service) listSharedOrder() []*membership.Member {
	var ranks [3][]*membership.Member
	members := s.Members.ListMembers()
	for index := range members {
		member, rank := &members[index], 0
		switch {
		case member.LacksSigningKeys:
			rank = 2
		case !member.OnDemand:
			rank = 1
		}
		ranks[rank] = append(ranks[rank], member)
	}
	return slices.Concat(ranks[:]...)
}

func (s *Service) hasFailed(host ids.HostID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.failureTimes[host]) < failureRetention
}

// listHubs returns the other alive nodes in the order in which they are asked.
func (s *Service) listHubs() (hubs []*membership.Member) {
	var failed []*membership.Member
	for _, member := range s.listSharedOrder() {
		switch {
		case member.ID == s.local.Host:
		case s.hasFailed(member.ID):
			failed = append(failed, member)
		default:
			hubs = append(hubs, member)
		}
	}
	return append(hubs, failed...)
}

// syncWithHub reports whether a node has answered.
func (s *Service) syncWithHub(ctx context.Context) bool {
	hubs := s.listHubs()
	var hasAnswer atomic.Bool
	for batchSize := 1; batchSize <= maxHubBatchSize && len(hubs) > 0 && !hasAnswer.Load() && ctx.Err() == nil; batchSize *= hubGrowthFactor {
		batch := hubs[:min(len(hubs), batchSize)]
		hubs = hubs[len(batch):]
		var exchanges sync.WaitGroup
		for _, hub := range batch {
			exchanges.Go(func() {
				if s.exchangeWith(ctx, hub.ID) == nil {
					hasAnswer.Store(true)
				}
			})
		}
		exchanges.Wait()
	}
	return hasAnswer.Load()
}

func (s *Service) exchangeWith(ctx context.Context, peer ids.HostID) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	local := s.local
	if local.IsStable && s.ReadToken != nil && !s.authority.IsSigner() {
		local.Token = s.ReadToken()
	}
	s.mu.Lock()
	cursor := s.cursors[peer]
	s.mu.Unlock()
	request := s.authority.BuildRequest(local, cursor)
	response, err := exchangeMethod.Call(ctx, s.Transport, peer, request)
	if err == nil {
		cursor = s.authority.ApplyResponse(local, request, response)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cursors[peer] = cursor; err == nil {
		delete(s.failureTimes, peer)
		return nil
	}
	s.failureTimes[peer] = time.Now()
	for host := range s.cursors {
		if _, isKnown := s.Members.GetMember(host); !isKnown {
			delete(s.cursors, host)
			delete(s.failureTimes, host)
		}
	}
	return err
}

// publishSigners tells gossip whether the local node signs, and the authority which others do.
func (s *Service) publishSigners(signers []*membership.Member) {
	lacksKeys, lacksNewestKey := !s.authority.IsSigner(), s.authority.LacksNewestKey()
	if member, _ := s.Members.GetMember(s.local.Host); member.LacksSigningKeys != lacksKeys || member.LacksNewestKey != lacksNewestKey {
		s.Logger.Info("the node's role has changed", "has_signing_keys", !lacksKeys, "lacks_newest_key", lacksNewestKey)
		s.Members.UpdateLocal(func(member *membership.Member) {
			member.LacksSigningKeys, member.LacksNewestKey = lacksKeys, lacksNewestKey
		})
	}
	var addresses []string
	for _, signer := range signers[:min(len(signers), maxReferralCount)] {
		addresses = append(addresses, signer.Address.String())
	}
	s.authority.SetSigners(addresses, s.local.IsStable || slices.ContainsFunc(signers, func(signer *membership.Member) bool { return signer.OnDemand }))
}

// SetDiscarded calls pki.Authority.SetDiscarded. It does not block: Run stores and spreads the change.
func (s *Service) SetDiscarded(isDiscarded bool) {
	if s.authority.SetDiscarded(s.local.Host, isDiscarded) {
		s.saveSignal.Notify()
		s.syncSignal.Notify()
	}
}

// WaitUntilSaved stores the authority, unless ctx ends first.
func (s *Service) WaitUntilSaved(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- s.saveAuthority() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
