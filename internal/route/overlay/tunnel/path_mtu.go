package tunnel

import (
	"time"

	"evac/internal/base/ids"
)

const (
	// confirmationInterval is the time between two rounds of probes, and so bounds how long a path that has shrunk loses datagrams.
	confirmationInterval = 200 * time.Millisecond
	// searchInterval is the time between two rounds that also probe larger sizes.
	searchInterval = 10 * time.Second
	// minSavedDatagramCount is what large datagrams must save between two rounds. It is twice the datagrams of a round.
	minSavedDatagramCount = 8
)

// probedMTUs are, in descending order, the jumbo frames of GCP (which fit those of AWS and of Ethernet), of an AWS
// transit gateway and of an AWS interface with XDP, and PathMTU.
var probedMTUs = []int{8896, 8500, 3498, PathMTU}

// pathState finds the MTU of the path to one peer without ICMP and without a timeout. A round sends a padded
// probe per size, the largest first, and ends with an unpadded one that stands for PathMTU. Records keep their order, so the
// first acknowledgement of a round has the largest size that passes. A peer that is slow or silent changes
// nothing, because smaller datagrams would only add to its load. The zero value has PathMTU.
type pathState struct {
	// mtu is zero until a round has ended.
	mtu int
	// round is the number of the latest round, and answeredRound that of the latest with an acknowledgement.
	round, answeredRound ids.Epoch
	// The next round, and the next search, are due at these times on readClock.
	roundTime, searchTime time.Duration
	// savedDatagramCount is the number of datagrams that an unlimited MTU would have saved since a round was last due.
	savedDatagramCount int
	// isIdle is set if that was too little at that time. The path then has no probes and no large datagrams.
	isIdle bool
}

func (p *pathState) getMTU() int {
	if p.isIdle {
		return PathMTU
	}
	return max(p.mtu, PathMTU)
}

// startRound follows a send of byteCount bytes. It returns the MTUs to probe in a new round, or none if no round is due.
func (p *pathState) startRound(now time.Duration, byteCount int) []int {
	if p.savedDatagramCount += byteCount / basePlaintextSize; now < p.roundTime {
		return nil
	}
	p.isIdle, p.savedDatagramCount, p.roundTime = p.savedDatagramCount < minSavedDatagramCount, 0, now+confirmationInterval
	isSearchDue := now >= p.searchTime
	if p.isIdle || !isSearchDue && p.getMTU() == PathMTU {
		return nil
	}
	if p.round++; isSearchDue {
		p.searchTime = now + searchInterval
		return probedMTUs
	}
	return []int{p.mtu, PathMTU}
}

// recordAcknowledgement takes the answer to the probe of a round for mtu.
func (p *pathState) recordAcknowledgement(round ids.Epoch, mtu int) {
	if round > p.round || round < p.answeredRound || mtu > probedMTUs[0] {
		return
	}
	if round == p.answeredRound { // The network has reordered the probes, or this one is smaller.
		mtu = max(mtu, p.mtu)
	} else if mtu < p.mtu {
		p.searchTime = 0 // The loss may have been an accident, or a size in between may pass.
	}
	p.answeredRound, p.mtu = round, mtu
}
