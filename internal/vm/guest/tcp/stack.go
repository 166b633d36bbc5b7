// Package tcp is a server-side IPv4 TCP stack whose whole state is in guest memory.
//
// It implements passive open and all closing states (RFC 9293), window scaling (RFC 7323), the
// retransmission timer (RFC 6298), NewReno with limited transmit (RFC 5681, 6582, 3042), SACK
// blocks for the peer's benefit (RFC 2018), challenge ACKs (RFC 5961) and ICMP echo. It has no
// active open, timestamps, urgent data, keepalive, delayed ACK or IP fragment reassembly.
//
// Invariants:
//   - After Flush, the Stack value holds no state: a new Stack over the same pages continues.
//   - An idle connection has no timer and no buffer, and nothing reads or writes its control block.
//   - No method allocates Go memory in steady state. A Stack is used by one goroutine.
//
// Receive memory is shared. Each connection is offered an equal share of a quota, and more while
// most of the quota is free, because few connections are busy at once. A message that
// exceeds the share, or that arrives when the quota is exhausted, waits for one of a few grants,
// each of which guarantees memory for a message of the maximum size. Partial messages therefore
// cannot deadlock the pool.
package tcp

import (
	"math/bits"
	"time"

	"evac/internal/vm/guest/arena"
)

// ConnectionID is the index of a control block, from 1 to Stack.GetCapacity.
type ConnectionID = uint32

const (
	chunkSize              = 256
	memoryPerConnection    = 16 << 10
	minimumConnectionCount = 256
	maximumConnectionCount = 1 << 17
	minimumReceiveShare    = 8 << 10
	maximumReceiveShare    = 64 << 10
	maximumReceiveWindow   = 256 << 10
	// minimumShareCount keeps the first connections from being offered the whole quota.
	minimumShareCount = 64
	// ReplyOverheadBytes is the amount by which the send pool exceeds the maximum message size.
	ReplyOverheadBytes = 1 << 10
)

// Config holds the parameters that are not stored in guest memory.
type Config struct {
	Address [4]byte
	Port    uint16
	MTU     int
	// Identification is the IPv4 identification field of every packet.
	Identification uint16
	// SendPacket must not retain packet.
	SendPacket func(packet []byte)
	// HandleEvent is called when a connection may have new data, send space, an end of stream or
	// a reset. The application owns the ID from the first call until it calls Close.
	HandleEvent func(id ConnectionID)
}

type stackState struct {
	secret          uint64
	freeHead        ConnectionID
	highestID       ConnectionID
	connectionCount uint32 // Allocated control blocks.
	openCount       uint32 // Connections that the application owns.
	timerCount      uint32
	grantHolders    arena.List
	grantWaiters    arena.List
}

// Stack is a view of the TCP state in guest memory.
type Stack struct {
	config      Config
	state       *stackState
	connections []connection
	buckets     []ConnectionID
	timers      []timer
	grantLinks  arena.Links
	receivePool *arena.Pool
	sendPool    *arena.Pool

	maximumMessageBytes int
	receiveQuotaBytes   int
	grantLimit          uint32

	now        time.Duration
	pendingIDs []ConnectionID // Connections that Flush must visit.
	packet     []byte
}

// New returns a view of the stack at the next offsets of layout. It accesses no guest memory.
func New(layout *arena.Layout, config Config) *Stack {
	memoryBytes := layout.GetMemoryBytes()
	capacity := min(max(memoryBytes/memoryPerConnection, minimumConnectionCount), maximumConnectionCount)
	s := &Stack{
		config:              config,
		maximumMessageBytes: min(max(memoryBytes/256, 65<<10), 1<<20+1<<10),
		receiveQuotaBytes:   min(max(memoryBytes/32, 64<<10), 64<<20),
		grantLimit:          uint32(min(1+memoryBytes>>26, 16)),
		packet:              make([]byte, config.MTU),
	}
	s.state = arena.Allocate[stackState](layout)
	s.timers = arena.AllocateSlice[timer](layout, capacity+1)
	s.connections = arena.AllocateSlice[connection](layout, capacity+1)
	s.buckets = arena.AllocateSlice[ConnectionID](layout, 1<<bits.Len(uint(capacity-1)))
	s.grantLinks = arena.AllocateSlice[arena.Link](layout, capacity+1)
	grantBytes := s.maximumMessageBytes + minimumReceiveShare + 4*chunkSize
	s.receivePool = arena.NewPool(layout, s.receiveQuotaBytes+int(s.grantLimit)*grantBytes, chunkSize)
	s.sendPool = arena.NewPool(layout, min(memoryBytes/128, 64<<20)+s.maximumMessageBytes+ReplyOverheadBytes, chunkSize)
	return s
}

// Boot initializes zeroed memory. secret selects the initial sequence numbers.
func (s *Stack) Boot(secret uint64) { s.state.secret = secret }

// SetTime sets the clock for later calls. It must not decrease, also across processes.
func (s *Stack) SetTime(now time.Duration) { s.now = now }

// GetCapacity returns the highest possible ConnectionID.
func (s *Stack) GetCapacity() int { return len(s.connections) - 1 }

// GetOpenCount returns the number of connections that the application owns.
func (s *Stack) GetOpenCount() int { return int(s.state.openCount) }

// GetMaximumMessageBytes returns the highest byteCount that RequireBytes accepts.
func (s *Stack) GetMaximumMessageBytes() int { return s.maximumMessageBytes }

// GetTouchedBytes estimates how much of the stack's memory has ever been written.
func (s *Stack) GetTouchedBytes() int {
	return int(s.state.highestID)*connectionSize + s.receivePool.GetTouchedBytes() + s.sendPool.GetTouchedBytes()
}

// Flush sends the segments that earlier calls made due, and frees finished connections.
func (s *Stack) Flush() {
	for index := 0; index < len(s.pendingIDs); index++ {
		id := s.pendingIDs[index]
		c := &s.connections[id]
		c.isPending = false
		if c.state != stateClosed {
			s.transmitSegments(id)
		} else if !c.isOwned {
			*c = connection{next: s.state.freeHead}
			s.state.freeHead = id
			s.state.connectionCount--
		}
	}
	s.pendingIDs = s.pendingIDs[:0]
}

func (s *Stack) markPending(id ConnectionID) {
	if c := &s.connections[id]; !c.isPending {
		c.isPending = true
		s.pendingIDs = append(s.pendingIDs, id)
	}
}

func (s *Stack) notifyApplication(id ConnectionID) {
	if s.connections[id].isOwned {
		s.config.HandleEvent(id)
	}
}

func (s *Stack) hashEndpoint(remote endpoint) uint64 {
	value := (uint64(remote.address)<<16 | uint64(remote.port)) ^ s.state.secret
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// findLink returns the hash chain link that holds the ID for remote, or 0 at the chain's end.
func (s *Stack) findLink(remote endpoint) *ConnectionID {
	link := &s.buckets[s.hashEndpoint(remote)&uint64(len(s.buckets)-1)]
	for *link != 0 && s.connections[*link].remote != remote {
		link = &s.connections[*link].next
	}
	return link
}

// allocateConnection returns 0 if all control blocks are in use.
func (s *Stack) allocateConnection(remote endpoint) ConnectionID {
	id := s.state.freeHead
	switch {
	case id != 0:
		s.state.freeHead = s.connections[id].next
	case int(s.state.highestID) < s.GetCapacity():
		s.state.highestID++
		id = s.state.highestID
	default:
		return 0
	}
	s.connections[id] = connection{remote: remote}
	*s.findLink(remote) = id
	s.state.connectionCount++
	return id
}

// terminateConnection enters stateClosed. Received data stays readable until Close.
func (s *Stack) terminateConnection(id ConnectionID) {
	c := &s.connections[id]
	*s.findLink(c.remote) = c.next
	c.state = stateClosed
	s.cancelTimer(id)
	s.sendPool.Clear(&c.sendQueue)
	s.markPending(id)
	s.notifyApplication(id)
}
