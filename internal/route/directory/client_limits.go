package directory

import (
	"net"
	"net/netip"
	"sync"
)

const (
	// maxSlotCount bounds the forwarded queries in progress, each of which has a descriptor for each of its resolvers. It also
	// bounds the TCP connections.
	maxSlotCount = 512
	// A client may hold up to the number of free slots divided by freeSlotDivisor, so that is 128 for one alone. However many
	// clients hold all they can, each leaves the next one a share.
	freeSlotDivisor = 3
)

// clientLimiter shares maxSlotCount slots among clients. The zero value has none in use.
type clientLimiter struct {
	mu           sync.Mutex
	totalCount   int
	clientCounts map[netip.Addr]int
}

// tryAcquire returns false if client has its share.
func (l *clientLimiter) tryAcquire(client netip.Addr) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if freeSlotDivisor*l.clientCounts[client] >= maxSlotCount-l.totalCount {
		return false
	}
	if l.clientCounts == nil {
		l.clientCounts = map[netip.Addr]int{}
	}
	l.totalCount++
	l.clientCounts[client]++
	return true
}

func (l *clientLimiter) release(client netip.Addr) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.totalCount--
	if l.clientCounts[client]--; l.clientCounts[client] == 0 {
		delete(l.clientCounts, client)
	}
}

// limitedListener closes the connections of a client beyond its share.
type limitedListener struct {
	net.Listener
	connections clientLimiter
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		client := connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
		if l.connections.tryAcquire(client) {
			return &limitedConnection{connection, sync.OnceFunc(func() { l.connections.release(client) })}, nil
		}
		connection.Close()
	}
}

type limitedConnection struct {
	net.Conn
	releaseSlot func()
}

func (c *limitedConnection) Close() error {
	defer c.releaseSlot()
	return c.Conn.Close()
}
