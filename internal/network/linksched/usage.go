package linksched

import "evac/internal/base/ids"

// Counters holds wire bytes by Direction and Class.
type Counters [2][ClassCount]int64

// GetBytesByPeer returns the counters of each peer. They omit the bytes of RecordReceived.
func (s *Scheduler) GetBytesByPeer() map[ids.HostID]Counters {
	s.mu.Lock()
	defer s.mu.Unlock()
	copied := make(map[ids.HostID]Counters, len(s.peerCounters))
	for peer, counters := range s.peerCounters {
		copied[peer] = *counters
	}
	return copied
}

// SumSentBytes counts the traffic of lowestClass and of the classes that outrank it.
func (s *Scheduler) SumSentBytes(lowestClass Class) (byteCount int64) {
	for class := ClassControl; class <= lowestClass; class++ {
		byteCount += s.GetSentBytes(class)
	}
	return byteCount
}
