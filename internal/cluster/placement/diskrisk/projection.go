// Package diskrisk computes whether the copies of disks can leave revoked hosts in time.
//
// Fleet.ProjectWave is the one computation. evac host plan applies it to the hosts that the operator names. The functions of
// invariant.go apply it to the replica hosts of each disk, for admission, placement, rebalancing and evac status. Those of zone_waves.go
// apply it to whole zones, for admission and evac status.
//
// The package does no I/O and knows no replication protocol. Its callers say which hosts have a sufficient copy of a disk, and how many
// bytes a new copy needs.
//
// The disks of one set of replica hosts must fit through two of their links, and through the links of all other hosts.
package diskrisk

import (
	"slices"
	"time"

	"evac/internal/base/ids"
)

// payloadFraction is the part of a link that carries the blocks of a copy. The rest is headers and pacing headroom.
const payloadFraction = 0.9

// Host is a running agent.
type Host struct {
	Zone string
	// LinkBytesPerSecond is zero for a link without a known limit.
	LinkBytesPerSecond int64
	// CapacityBytes is the host's space for replicas, or zero if it is not known.
	CapacityBytes int64
	// ExpectedNotice is zero for a host that is not revoked, or states no notice.
	ExpectedNotice time.Duration
	// IsOnDemand is true if no cloud revokes the host.
	IsOnDemand bool
	// IsLeaving is true if the host ends with every wave, and receives no copy.
	IsLeaving bool
	// HasFailedVolume is true if the host can store no new copy, whatever its capacity.
	HasFailedVolume bool
}

// Disk is the data that one new copy needs.
type Disk struct {
	ID ids.VMID `cbor:"1,keyasint,omitempty"`
	// Hosts have a sufficient copy each.
	Hosts []ids.HostID `cbor:"2,keyasint,omitempty"`
	Bytes int64        `cbor:"3,keyasint,omitempty"`
}

// Fleet is an immutable set of hosts. A host that it lacks has ended.
type Fleet struct {
	hosts   map[ids.HostID]Host
	staying receiverSet
	// byCapacity and byFillTime have the staying hosts with a known capacity, in ascending order.
	byCapacity, byFillTime []ids.HostID
	// usage is set by AddReplicas.
	usage *spaceUsage
}

// receiverSet sums the links of hosts that are not leaving.
type receiverSet struct {
	// unlimitedCount of the hostCount hosts have no known limit.
	hostCount, unlimitedCount int
	totalRate                 int64
}

// NewFleet takes ownership of hosts.
func NewFleet(hosts map[ids.HostID]Host) Fleet {
	fleet := Fleet{hosts: hosts}
	for _, host := range hosts {
		fleet.staying.countHost(host, 1)
	}
	fleet.indexCapacities()
	return fleet
}

func (r *receiverSet) countHost(host Host, sign int) {
	if host.IsLeaving {
		return
	}
	if r.hostCount, r.totalRate = r.hostCount+sign, r.totalRate+int64(sign)*host.LinkBytesPerSecond; host.LinkBytesPerSecond == 0 {
		r.unlimitedCount += sign
	}
}

// computeEndTime bounds the end of a copy of diskBytes that is one of copyCount with totalBytes. A copy cannot be split among receivers,
// so in the worst order it begins when all are equally far with the others. It returns zero for a set without hosts or without a limit.
func (r receiverSet) computeEndTime(diskBytes int64, copyCount int, totalBytes int64) time.Duration {
	if r.hostCount == 0 || r.unlimitedCount > 0 {
		return 0
	}
	endTime := computeLinkTime(diskBytes, r.totalRate/int64(r.hostCount))
	if copyCount > r.hostCount {
		endTime += computeLinkTime(totalBytes-diskBytes, r.totalRate)
	}
	return endTime
}

// Wave is a set of simultaneous notices.
type Wave struct {
	Revoked map[ids.HostID]bool
	// Crashed is a revoked host that sends nothing, or zero.
	Crashed ids.HostID
	// CopyCount is the number of copies that each disk must have on the other hosts.
	CopyCount int
}

// Projection is the outcome of a Wave. A copy outranks guest memory, so only the links limit it.
type Projection struct {
	// UplinkTimes has the time for which each host sends copies.
	UplinkTimes map[ids.HostID]time.Duration
	// CompletionTimes has the latest time at which each disk that needs a copy has Wave.CopyCount.
	CompletionTimes map[ids.VMID]time.Duration
}

// ProjectWave bounds the end of each copy by three resources:
//
//   - Its own stream. A copy has one receiver, so it gets one link however many hosts send it. The receiver is not known yet, and is
//     assumed to be as slow as the slowest sender.
//   - The uplinks. The hosts of a disk send parts in proportion to their links, and each host sends the parts of all its disks.
//   - The links of the hosts that stay, have no copy of the disk, and are large enough for it. Each carries at most what its host
//     can still store. If there is none, the replacements of the revoked hosts are assumed to have enough.
//
// The order of the copies is not known, so each is assumed to be the last.
func (f Fleet) ProjectWave(wave Wave, disks []Disk) Projection {
	projection := Projection{UplinkTimes: map[ids.HostID]time.Duration{}, CompletionTimes: map[ids.VMID]time.Duration{}}
	var totalBytes int64
	copyCount, staying := 0, f.staying
	for id := range wave.Revoked {
		if host, isRunning := f.hosts[id]; isRunning {
			staying.countHost(host, -1)
		}
	}
	for _, disk := range disks {
		missingCount := f.countMissingCopies(wave, disk)
		if missingCount <= 0 {
			continue
		}
		senders, copyBytes := f.listSenders(wave, disk), int64(missingCount)*disk.Bytes
		totalRate, lowestRate := f.sumLinkRates(senders)
		for _, sender := range senders {
			projection.UplinkTimes[sender] += computeLinkTime(copyBytes, totalRate)
		}
		projection.CompletionTimes[disk.ID] = computeLinkTime(disk.Bytes, lowestRate)
		receivedCount := min(missingCount, f.selectReceivers(staying, wave, disk).hostCount)
		copyCount, totalBytes = copyCount+receivedCount, totalBytes+int64(receivedCount)*disk.Bytes
	}
	for _, disk := range disks {
		if completionTime, isCopied := projection.CompletionTimes[disk.ID]; isCopied {
			for _, host := range disk.Hosts {
				completionTime = max(completionTime, projection.UplinkTimes[host])
			}
			projection.CompletionTimes[disk.ID] = max(completionTime, f.computeReceiveTime(staying, wave, disk, copyCount, totalBytes))
		}
	}
	return projection
}

func (f Fleet) countMissingCopies(wave Wave, disk Disk) int {
	missingCount := wave.CopyCount
	for _, id := range disk.Hosts {
		if host, isRunning := f.hosts[id]; isRunning && !host.IsLeaving && !wave.Revoked[id] {
			missingCount--
		}
	}
	return missingCount
}

// listSenders ignores the crash of a disk's only host, which no link could remedy.
func (f Fleet) listSenders(wave Wave, disk Disk) []ids.HostID {
	running := f.selectRunningHosts(disk.Hosts)
	if len(running) == 1 {
		return running
	}
	return slices.DeleteFunc(running, func(host ids.HostID) bool { return host == wave.Crashed })
}

func (f Fleet) selectRunningHosts(hosts []ids.HostID) []ids.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(id ids.HostID) bool {
		_, isRunning := f.hosts[id]
		return !isRunning
	})
}

// sumLinkRates ignores the links without a known limit.
func (f Fleet) sumLinkRates(hosts []ids.HostID) (totalRate, lowestRate int64) {
	for _, host := range hosts {
		rate := f.hosts[host].LinkBytesPerSecond
		totalRate, lowestRate = totalRate+rate, selectLowerLimit(lowestRate, rate)
	}
	return totalRate, lowestRate
}

// selectLowerLimit treats zero as no limit.
func selectLowerLimit[Limit ~int64](a, b Limit) Limit {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// computeLinkTime returns zero for a rate of zero.
func computeLinkTime(byteCount, bytesPerSecond int64) time.Duration {
	if bytesPerSecond == 0 {
		return 0
	}
	const maxSeconds = 1e6 // The sum over all disks must not overflow.
	return time.Duration(min(float64(byteCount)/(payloadFraction*float64(bytesPerSecond)), maxSeconds) * float64(time.Second))
}
