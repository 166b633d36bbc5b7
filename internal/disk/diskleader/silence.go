package diskleader

import (
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/diskrecord"
)

// silenceSum adds up the periods of one silence in which the leader was in contact with its group.
type silenceSum struct{ ended, current time.Duration }

// addSample takes the host's whole silence and its latest witnessed period. A period below liveness.FailureTimeout is no evidence.
func (s silenceSum) addSample(silence, witnessed time.Duration) silenceSum {
	if witnessed < s.current && s.current >= liveness.FailureTimeout {
		s.ended += s.current
	}
	// The host has answered since those periods.
	if s.current = witnessed; s.getTotal() > silence {
		s.ended = 0
	}
	return s
}

func (s silenceSum) getTotal() time.Duration { return s.ended + s.current }

// sampleSilences updates c.silences for hosts, which are watched like voters.
func (c *controller) sampleSilences(hosts, voters []ids.HostID) {
	previous, monitor := c.silences, c.node.Hosts.Liveness
	c.silences = nil
	for _, host := range hosts {
		if status := monitor.GetStatus(host); status.Failed {
			if c.silences == nil {
				c.silences = map[ids.HostID]silenceSum{}
			}
			witnessed := monitor.GetWitnessedSilence(host, voters)
			c.silences[host] = previous[host].addSample(max(status.EffectiveSilence, witnessed), witnessed)
		}
	}
}

// continueWitnessing reports whether c keeps its watches and sums although the local host no longer leads. Otherwise an
// election in each lossTimeout would keep a lost disk from being reported.
func (c *controller) continueWitnessing(record diskrecord.Record, voters []ids.HostID) bool {
	if c.unavailableTime.IsZero() || record.Lost || record.Deleted {
		return false
	}
	c.sampleSilences(record.ListHosts(), voters)
	return len(c.silences) > 0
}
