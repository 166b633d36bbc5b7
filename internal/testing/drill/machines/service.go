package machines

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"evac/api/client"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/testbed"
)

// Service holds the messages that a machine accepts from the coordinator: each exported method is
// one. This file has those about nodes, and service_load.go those about clients.
type Service struct {
	// ctx ends with the coordinator's connection.
	ctx      context.Context
	config   Config
	layout   layout
	local    *testbed.Local
	launcher *testbed.LocalLauncher
	// nodes holds the nodes of all machines.
	nodes    map[string]testbed.Node
	exits    chan NodeExit
	hasEnded atomic.Bool
	// poolClaims are those of this machine's gateways.
	poolClaims <-chan testbed.PoolClaim

	mu sync.Mutex
	// undoFunctions is indexed by FaultID.
	undoFunctions []func() error
	clients       *clientLoad // nil until StartLoad
}

// Empty is the request or reply of a message without one.
type Empty struct{}

// Secrets are the results of evac init.
type Secrets struct {
	Credentials client.Credentials
	JoinToken   []byte
}

// LaunchRequest holds the arguments of testbed.Launcher.LaunchNode.
type LaunchRequest struct {
	Name  string
	Seeds []string
}

// FaultRequest holds the arguments of the faults that EndFault ends.
type FaultRequest struct {
	// Names may include the nodes of other machines.
	Names          []string
	OneWay         bool
	BytesPerSecond int64
	Partial        testbed.PartialFault
}

// FaultID identifies a fault on one machine.
type FaultID int

// NodeExit describes a node that has ended by itself.
type NodeExit struct{ Name, Message string }

func newService(ctx context.Context, config Config) (_ *Service, err error) {
	peers := config.Peers
	s := &Service{
		ctx: ctx, config: config, layout: computeLayout(config.Plan, len(peers.Addresses), peers.MaxHostMachineCount),
		nodes: map[string]testbed.Node{}, exits: make(chan NodeExit),
	}
	config.Testbed.Span = &testbed.Span{
		Index: peers.Index, Addresses: peers.Addresses, Port: peers.Port, Network: peers.Network,
		NodeMachines: s.layout.nodeMachines, NextGatewayMachine: s.layout.getNextGatewayMachine(peers.Index),
	}
	config.Testbed.OnExit = func(name string, err error) {
		select {
		case s.exits <- NodeExit{name, err.Error()}:
		case <-ctx.Done():
		}
	}
	if s.local, err = testbed.NewLocal(config.Testbed); err != nil {
		return nil, err
	}
	if err = s.addNodes(); err == nil && peers.Index >= s.layout.getFirstHostMachine() {
		err = s.local.TouchMemory(ctx, config.MemoryBytes/int64(s.layout.hostMachineCount))
	}
	if err == nil {
		s.poolClaims, err = s.local.WatchPoolClaims(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, s.local.Close())
	}
	return s, nil
}

func (s *Service) addNodes() (err error) {
	if s.launcher, err = testbed.NewLocalLauncher(s.local, s.config.Cluster); err != nil {
		return err
	}
	if store, exists := s.launcher.GetObjectStore(); exists {
		s.nodes[store.Name] = store
	}
	for _, host := range s.layout.hosts {
		if s.nodes[host.Name], err = s.launcher.AddHost(host); err != nil {
			return err
		}
	}
	for _, name := range s.config.Plan.Gateways {
		if s.nodes[name], err = s.launcher.AddGateway(name); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) close() error {
	if clients, err := s.getClients(); err == nil {
		clients.close()
	}
	return s.local.Close()
}

func (s *Service) getTokenPath() string {
	return filepath.Join(s.config.Cluster.SecretDirectory, testbed.TokenFileName)
}

// CheckDigest fails unless this machine runs the same drill as the coordinator.
func (s *Service) CheckDigest(digest [sha256.Size]byte, _ *Empty) error {
	localDigest, err := s.config.computeDigest()
	if err == nil && localDigest != digest {
		err = errors.New("its evac version, scenario, options or peer list differ from those of machine 0")
	}
	return err
}

// EndDrill announces that the coordinator will close the connection.
func (s *Service) EndDrill(Empty, *Empty) error {
	s.hasEnded.Store(true)
	return nil
}

// InitializeCluster creates the cluster on the named host.
func (s *Service) InitializeCluster(name string, secrets *Secrets) (err error) {
	if secrets.Credentials, err = s.launcher.InitializeCluster(s.ctx, name); err == nil {
		secrets.JoinToken, err = os.ReadFile(s.getTokenPath())
	}
	return err
}

// SaveJoinToken stores the token with which this machine's nodes join.
func (s *Service) SaveJoinToken(token []byte, _ *Empty) error {
	return os.WriteFile(s.getTokenPath(), token, 0o600)
}

// LaunchNode starts a node.
func (s *Service) LaunchNode(request LaunchRequest, _ *Empty) error {
	return s.launcher.LaunchNode(s.ctx, request.Name, request.Seeds)
}

// WaitForExit returns when a node has ended by itself.
func (s *Service) WaitForExit(_ Empty, exit *NodeExit) error {
	select {
	case *exit = <-s.exits:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// CrashNodes crashes the named nodes.
func (s *Service) CrashNodes(names []string, _ *Empty) error { return s.local.Crash(names...) }

// PauseNodes freezes the named nodes.
func (s *Service) PauseNodes(request FaultRequest, id *FaultID) (err error) {
	*id, err = s.registerFault(s.local.Pause(request.Names...))
	return err
}

// PartitionNodes cuts the named nodes off from all others.
func (s *Service) PartitionNodes(request FaultRequest, id *FaultID) (err error) {
	*id, err = s.registerFault(s.local.Partition(request.Names, request.OneWay))
	return err
}

// SetLinks overrides the link rate of the named nodes.
func (s *Service) SetLinks(request FaultRequest, id *FaultID) (err error) {
	*id, err = s.registerFault(s.local.SetLink(request.Names, request.BytesPerSecond))
	return err
}

// InjectFault applies a partial fault to the named nodes.
func (s *Service) InjectFault(request FaultRequest, id *FaultID) (err error) {
	*id, err = s.registerFault(s.local.InjectFault(request.Names, request.Partial))
	return err
}

func (s *Service) registerFault(undo func() error, err error) (FaultID, error) {
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.undoFunctions = append(s.undoFunctions, undo)
	return FaultID(len(s.undoFunctions) - 1), nil
}

// EndFault ends a pause, a partition, a partial fault or the override of a link rate. It is idempotent.
func (s *Service) EndFault(id FaultID, _ *Empty) error {
	s.mu.Lock()
	undoFunctions := s.undoFunctions
	s.mu.Unlock()
	if id < 0 || int(id) >= len(undoFunctions) {
		return fmt.Errorf("fault %d is not among the %d faults of this machine", id, len(undoFunctions))
	}
	return undoFunctions[id]()
}

// SaveData copies the data directory of the named node.
func (s *Service) SaveData(name string, _ *Empty) error { return s.local.SaveData(name, func(bool) {}) }

// RestoreData rolls the named node back to the copy from SaveData.
func (s *Service) RestoreData(name string, _ *Empty) error {
	if _, exists := s.nodes[name]; !exists {
		return fmt.Errorf("the plan has no node %.80q", name)
	}
	return s.local.RestoreData(name)
}

// EraseData empties the data directory of the named node.
func (s *Service) EraseData(name string, _ *Empty) error { return s.local.EraseData(name) }

// GetUsages returns what the operating system shows of the named nodes.
func (s *Service) GetUsages(names []string, usages *[]history.HostUsage) (err error) {
	*usages, err = s.local.GetUsages(names)
	return err
}
