package load

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/zeebo/xxh3"

	"evac/internal/testing/drill/history"
)

const (
	// workerConnectionLimit leaves room under 20,000 descriptors for every connection to be
	// replaced after a restart while the old one still waits for its reset.
	workerConnectionLimit = 8000
	sessionRankLimit      = 5000
	// workerSessionLimit keeps the request rate and the heap of one worker small.
	workerSessionLimit = 200
	// sessionExtraConnections covers the monitor, command and disk connections of a session.
	sessionExtraConnections = 2 + maxDiskConnections
)

var errFinished = errors.New("the load generator has finished")

// Driver puts VMs under load. Generator documents its methods.
type Driver interface {
	AddVM(ctx context.Context, vm VM) error
	SetLoad(ctx context.Context, name string, load Load) error
	StartProbes(ctx context.Context, names ...string) error
	WaitForProbeReply(ctx context.Context, name string) error
	StopProbes(names ...string)
	Finish(ctx context.Context) error
	Close()
}

// Generator controls the workers. Its methods are safe for concurrent use.
type Generator struct {
	config Config
	probes *workerProcess

	mu       sync.Mutex
	workers  []*workerProcess // all of them; the last one takes new sessions
	vms      map[string]*drivenVM
	finished bool
}

// drivenVM tracks the sessions of a VM. Generator.mu guards it.
type drivenVM struct {
	vm       VM
	probing  bool
	sessions []placedSession
	// rankCount is the number of Zipf ranks that the sessions cover.
	rankCount int
}

type placedSession struct {
	worker               *workerProcess
	role                 sessionRole
	firstRank, rankCount int
}

// Start starts the packet capture and the probe worker. The caller must call Close.
func Start(ctx context.Context, config Config) (*Generator, error) {
	if config.History == nil || len(config.WorkerCommand) == 0 || config.ProbeInterval <= 0 {
		return nil, errors.New("start load: Config needs History, WorkerCommand and a positive ProbeInterval")
	}
	g := &Generator{config: config, vms: map[string]*drivenVM{}}
	capture, err := g.startWorkerLocked()
	if err == nil {
		g.probes, err = g.startWorkerLocked()
	}
	if err == nil {
		err = waitForReplies(ctx, capture.sendCommand(command{Operation: operationCapture, IgnoredInterface: config.TunnelInterface}))
	}
	if err != nil {
		g.Close()
		return nil, fmt.Errorf("start load: %w", err)
	}
	return g, nil
}

func (g *Generator) startWorkerLocked() (*workerProcess, error) {
	worker, err := startWorkerProcess(g.config)
	if err == nil {
		g.workers = append(g.workers, worker)
	}
	return worker, err
}

// AddVM starts the load on a VM. It returns when the guest has filled its memory, the disk is
// seeded and the connections are open. If ctx ends first, that work continues.
func (g *Generator) AddVM(ctx context.Context, vm VM) error {
	replies, err := g.addVM(vm)
	if err == nil {
		err = waitForReplies(ctx, replies...)
	}
	if err != nil {
		return fmt.Errorf("start the load on VM %s at %s: %w", vm.Name, vm.Address, err)
	}
	return nil
}

func (g *Generator) addVM(vm VM) ([]pendingReply, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.vms[vm.Name] != nil {
		return nil, errors.New("the VM was already added")
	}
	driven := &drivenVM{vm: vm, sessions: []placedSession{{worker: g.probes, role: roleProbe}}}
	replies, err := g.setLoadLocked(driven, vm.Load)
	if err == nil {
		g.vms[vm.Name] = driven
		g.config.History.Append(history.Client{
			Time: history.Now(), VM: vm.Name, Address: formatServiceAddress(vm.Address), SeededBlockCount: vm.getSeededBlockCount(),
			MachineIndex: g.config.MachineIndex,
		})
	}
	return replies, err
}

// SetLoad replaces the load of a VM. It does not wait for the VM, which may be down.
func (g *Generator) SetLoad(ctx context.Context, name string, load Load) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	err := ctx.Err()
	if driven := g.vms[name]; driven == nil {
		err = errors.New("the VM was not added")
	} else if err == nil {
		_, err = g.setLoadLocked(driven, load)
	}
	if err != nil {
		return fmt.Errorf("set the load of VM %s: %w", name, err)
	}
	return nil
}

// setLoadLocked adds sessions until they cover load.Connections, and updates all sessions.
func (g *Generator) setLoadLocked(driven *drivenVM, load Load) ([]pendingReply, error) {
	if g.finished {
		return nil, errFinished
	}
	if err := load.validate(); err != nil {
		return nil, err
	}
	for len(driven.sessions) == 1 || driven.rankCount < load.Connections {
		placed := placedSession{role: roleTraffic, firstRank: driven.rankCount, rankCount: min(sessionRankLimit, load.Connections-driven.rankCount)}
		if len(driven.sessions) == 1 {
			placed.role = rolePrimary
		}
		var err error
		if placed.worker, err = g.reserveWorkerLocked(placed.rankCount + sessionExtraConnections); err != nil {
			return nil, err
		}
		driven.sessions = append(driven.sessions, placed)
		driven.rankCount += placed.rankCount
	}
	driven.vm.Load = load
	return g.updateSessionsLocked(driven), nil
}

func (g *Generator) reserveWorkerLocked(connectionCount int) (*workerProcess, error) {
	worker := g.workers[len(g.workers)-1]
	if worker == g.probes || worker.sessionCount == workerSessionLimit || worker.connectionCount+connectionCount > workerConnectionLimit {
		var err error
		if worker, err = g.startWorkerLocked(); err != nil {
			return nil, err
		}
	}
	worker.sessionCount++
	worker.connectionCount += connectionCount
	return worker, nil
}

// updateSessionsLocked sends every session its state. The first reply is the probe session's.
func (g *Generator) updateSessionsLocked(driven *drivenVM) []pendingReply {
	var replies []pendingReply
	for index, placed := range driven.sessions {
		replies = append(replies, placed.worker.sendCommand(command{Operation: operationUpdate, Session: sessionSpec{
			Index: index, Role: placed.role, VM: driven.vm, Seed: xxh3.HashStringSeed(driven.vm.Name, g.config.Seed),
			FirstRank: placed.firstRank, RankCount: placed.rankCount,
			Probing: driven.probing, ProbeInterval: g.config.ProbeInterval,
		}}))
	}
	return replies
}

// StartProbes starts the probes of the named VMs, and waits for the first reply on each new probe
// for at most 1 s. It ignores names that were not added.
func (g *Generator) StartProbes(ctx context.Context, names ...string) error {
	if err := waitForReplies(ctx, g.setProbing(names, true)...); err != nil {
		return fmt.Errorf("start probes: %w", err)
	}
	return nil
}

// WaitForProbeReply returns nil when the probe of the named VM has had a reply since its start. It fails if the probe is off.
func (g *Generator) WaitForProbeReply(ctx context.Context, name string) error {
	return waitForReplies(ctx, g.probes.sendCommand(command{Operation: operationAwaitProbe, Session: sessionSpec{VM: VM{Name: name}}}))
}

// StopProbes stops the probes of the named VMs after 1.5 s, which covers the second that a pause
// sample extends past its migration. A VM that has moved is then verified.
func (g *Generator) StopProbes(names ...string) { g.setProbing(names, false) }

func (g *Generator) setProbing(names []string, probing bool) []pendingReply {
	g.mu.Lock()
	defer g.mu.Unlock()
	var replies []pendingReply
	for _, name := range names {
		if driven := g.vms[name]; driven != nil && driven.probing != probing && !g.finished {
			driven.probing = probing
			replies = append(replies, g.updateSessionsLocked(driven)[0])
		}
	}
	return replies
}

// Finish stops the load, makes the final checks, and returns when all records are in the history.
// A VM that fails a check or does not answer is not an error; the history shows it.
func (g *Generator) Finish(ctx context.Context) error {
	workers := g.markFinished()
	var replies []pendingReply
	for _, worker := range workers[1:] {
		replies = append(replies, worker.sendCommand(command{Operation: operationFinish}))
	}
	err := waitForReplies(ctx, replies...)
	// The capture ends last, so that it sees the packets of the final checks.
	if err = errors.Join(err, waitForReplies(ctx, workers[0].sendCommand(command{Operation: operationFinish}))); err != nil {
		g.config.History.Append(history.LoadError{Time: history.Now(), Message: "finish: " + err.Error()})
		return fmt.Errorf("finish load: %w", err)
	}
	return nil
}

// Close kills the workers and waits for them. It is idempotent.
func (g *Generator) Close() {
	for _, worker := range g.markFinished() {
		worker.kill()
	}
}

func (g *Generator) markFinished() []*workerProcess {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.finished = true
	return g.workers
}
