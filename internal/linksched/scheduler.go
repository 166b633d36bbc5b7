// Package linksched shares the network link of a host between traffic classes.
package linksched

import (
	"maps"
	"sync"

	"evac/internal/ids"
)

// Scheduler counts and paces the traffic of one host.
type Scheduler struct {
	rate int64

	mu          sync.Mutex
	sent        [ClassCount]int64
	received    [ClassCount]int64
	sentPerPeer map[ids.HostID]int64
}

// New returns a scheduler for a link of the given rate. Zero disables pacing.
func New(linkBytesPerSecond int64) *Scheduler {
	return &Scheduler{rate: linkBytesPerSecond, sentPerPeer: map[ids.HostID]int64{}}
}

// RecordSent counts traffic that was sent without pacing.
func (s *Scheduler) RecordSent(class Class, peer ids.HostID, wireBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[class] += int64(wireBytes)
	s.sentPerPeer[peer] += int64(wireBytes)
}

// RecordReceived counts traffic that was received without pacing.
func (s *Scheduler) RecordReceived(class Class, wireBytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.received[class] += int64(wireBytes)
}

// GetRate returns the measured link rate in wire bytes per second.
func (s *Scheduler) GetRate() int64 { return s.rate }

// GetSentBytes returns the wire bytes sent in the class.
func (s *Scheduler) GetSentBytes(class Class) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sent[class]
}

// GetSentBytesByPeer returns the wire bytes sent to each peer.
func (s *Scheduler) GetSentBytesByPeer() map[ids.HostID]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.sentPerPeer)
}

// Close stops pacing.
func (s *Scheduler) Close() {}
