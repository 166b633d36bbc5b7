package load

import (
	"sync"
	"time"

	"evac/internal/base/workqueue"
)

// The Generator writes one JSON command per line to a worker. The worker answers with lines that
// start with recordPrefix and hold a history line, or with replyPrefix and hold a commandReply.
// The reply to operationFinish follows every record of the worker.
const (
	protocolVersion = 1
	recordPrefix    = 'H'
	replyPrefix     = 'R'

	// operationUpdate creates or changes a session. The reply waits until the session is ready.
	operationUpdate = "update"
	// operationAwaitProbe replies when the probe of Session has had a reply since its start, or with an error when it stops.
	operationAwaitProbe = "await-probe"
	operationCapture    = "capture"
	operationFinish     = "finish"
)

type command struct {
	Version   int
	ID        uint64
	Operation string
	Session   sessionSpec
	// IgnoredInterface belongs to operationCapture.
	IgnoredInterface string
}

type commandReply struct {
	ID    uint64
	Error string
}

type sessionRole int

const (
	rolePrimary sessionRole = iota
	roleTraffic
	roleProbe
)

// sessionSpec is the complete intended state of a session.
type sessionSpec struct {
	// Index is unique among the sessions of the VM.
	Index int
	Role  sessionRole
	VM    VM
	// Seed is the same for all sessions of the VM.
	Seed uint64
	// The session holds the VM's connections whose Zipf rank, from 0, is at least FirstRank and
	// less than FirstRank+RankCount.
	FirstRank, RankCount int
	Probing              bool
	ProbeInterval        time.Duration
}

// getConnectionCount returns the number of load connections that the session keeps open.
func (s sessionSpec) getConnectionCount() int {
	return max(0, min(s.RankCount, s.VM.Load.Connections-s.FirstRank))
}

// queue is an unbounded FIFO queue with one consumer, so that producers never wait for a pipe.
type queue[Item any] struct {
	mu       sync.Mutex
	items    []Item
	nonEmpty workqueue.Signal
}

func newQueue[Item any]() *queue[Item] { return &queue[Item]{nonEmpty: workqueue.NewSignal()} }

func (q *queue[Item]) push(item Item) {
	q.mu.Lock()
	q.items = append(q.items, item)
	q.mu.Unlock()
	q.nonEmpty.Notify()
}

// popAll waits for items. It returns false when done is closed.
func (q *queue[Item]) popAll(done <-chan struct{}) ([]Item, bool) {
	select {
	case <-done:
		return nil, false
	case <-q.nonEmpty:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items, true
}
