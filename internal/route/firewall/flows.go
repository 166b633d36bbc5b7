package firewall

import (
	"sync/atomic"
	"time"
)

const (
	// FlowTableWordCount is the length of a FlowTable: 8,192 flows.
	FlowTableWordCount = bucketWordCount << bucketBits
	bucketBits         = 10
	bucketWordCount    = 16
	// flowLifetimeSeconds follows the last datagram in either direction. RFC 4787 recommends 5 minutes.
	flowLifetimeSeconds = 300
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// Flow identifies a UDP exchange or a TCP connection by the remote address, the remote port and the guest's port.
type Flow uint64

func newFlow(remote uint32, remotePort, localPort uint16) Flow {
	return Flow(remote)<<32 | Flow(remotePort)<<16 | Flow(localPort)
}

// FlowTable holds pairs of a Flow and its expiry in Unix seconds. It has no pointers, so that it can be
// in memory that outlives the agent. A full bucket replaces the flow that has been idle longest.
type FlowTable []uint64

func getCurrentSecond() uint64 { return uint64(time.Now().Unix()) }

func (t FlowTable) getBucket(flow Flow) []uint64 {
	return t[flow*fibonacciMultiplier>>(64-bucketBits)*bucketWordCount:][:bucketWordCount]
}

func (t FlowTable) recordFlow(flow Flow, expiry uint64) {
	bucket, selected := t.getBucket(flow), 0
	for index := 0; index < bucketWordCount; index += 2 {
		if atomic.LoadUint64(&bucket[index]) == uint64(flow) {
			selected = index
			break
		} else if atomic.LoadUint64(&bucket[index+1]) < atomic.LoadUint64(&bucket[selected+1]) {
			selected = index
		}
	}
	if atomic.LoadUint64(&bucket[selected]) != uint64(flow) || atomic.LoadUint64(&bucket[selected+1]) != expiry {
		atomic.StoreUint64(&bucket[selected], uint64(flow))
		atomic.StoreUint64(&bucket[selected+1], expiry)
	}
}

// renewFlow reports whether the table has flow.
func (t FlowTable) renewFlow(flow Flow, now uint64) bool {
	bucket := t.getBucket(flow)
	for index := 0; index < bucketWordCount; index += 2 {
		if expiry := atomic.LoadUint64(&bucket[index+1]); atomic.LoadUint64(&bucket[index]) == uint64(flow) && expiry > now {
			if expiry != now+flowLifetimeSeconds {
				atomic.StoreUint64(&bucket[index+1], now+flowLifetimeSeconds)
			}
			return true
		}
	}
	return false
}

// ExportFlows returns the seconds that each current flow has left, which do not depend on the host's clock.
func (t FlowTable) ExportFlows() map[Flow]uint16 {
	flows, now := map[Flow]uint16{}, getCurrentSecond()
	for index := 0; index < len(t); index += 2 {
		if expiry := atomic.LoadUint64(&t[index+1]); expiry > now {
			flows[Flow(atomic.LoadUint64(&t[index]))] = uint16(min(expiry-now, flowLifetimeSeconds))
		}
	}
	return flows
}

// ImportFlows adds the result of ExportFlows.
func (t FlowTable) ImportFlows(flows map[Flow]uint16) {
	now := getCurrentSecond()
	for flow, secondCount := range flows {
		t.recordFlow(flow, now+uint64(secondCount))
	}
}
