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
	"maps"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/placement/copyrank"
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
//
// An assessment visits each replica of a fleet dozens of times, so the package refers to a host by its index in hosts.
type Fleet struct {
	// hosts is in the ascending order of hostIDs.
	hosts   []Host
	hostIDs []ids.HostID
	indexes map[ids.HostID]int
	staying receiverSet
	// byCapacity and byFillTime have the staying hosts with a known capacity, in ascending order.
	byCapacity, byFillTime []int
	// usage is set by AddReplicas.
	usage *spaceUsage
}

// indexedDisk is a Disk with the indexes of its running hosts, in ascending order.
type indexedDisk struct {
	id    ids.VMID
	hosts []int
	bytes int64
}

// receiverSet sums the links of hosts that are not leaving.
type receiverSet struct {
	// unlimitedCount of the hostCount hosts have no known limit.
	hostCount, unlimitedCount int
	totalRate                 int64
}

// NewFleet returns the fleet of hosts.
func NewFleet(hosts map[ids.HostID]Host) Fleet {
	fleet := Fleet{hosts: make([]Host, len(hosts)), hostIDs: slices.Sorted(maps.Keys(hosts)), indexes: make(map[ids.HostID]int, len(hosts))}
	for index, id := range fleet.hostIDs {
		fleet.hosts[index], fleet.indexes[id] = hosts[id], index
		fleet.staying.countHost(&fleet.hosts[index], 1)
	}
	fleet.indexCapacities()
	return fleet
}

// appendIndexes appends the indexes of the running ones of hosts, in ascending order.
func (f *Fleet) appendIndexes(indexes []int, hosts []ids.HostID) []int {
	start := len(indexes)
	for _, id := range hosts {
		if index, isRunning := f.indexes[id]; isRunning {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes[start:])
	return indexes
}

func (f *Fleet) indexDisks(disks []Disk) []indexedDisk {
	indexed, indexes := make([]indexedDisk, len(disks)), make([]int, 0, copyrank.FullStrengthCount*len(disks))
	for position, disk := range disks {
		start := len(indexes)
		indexes = f.appendIndexes(indexes, disk.Hosts)
		indexed[position] = indexedDisk{disk.ID, slices.Clip(indexes[start:]), disk.Bytes}
	}
	return indexed
}

func (r *receiverSet) countHost(host *Host, sign int) {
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

// noHost is the index of a host that the fleet lacks.
const noHost = -1

// notCopied is the completion time of a disk that needs no copy.
const notCopied time.Duration = -1

// indexedWave is a Wave with the outcome of its latest projection. One serves many waves of a fleet in turn.
type indexedWave struct {
	revoked            []int
	crashed, copyCount int
	// isRevoked and uplinkTimes have an element for each host, and completionTimes for each projected disk.
	isRevoked                    []bool
	uplinkTimes, completionTimes []time.Duration
}

func (f *Fleet) newWave(copyCount int) *indexedWave {
	return &indexedWave{crashed: noHost, copyCount: copyCount, isRevoked: make([]bool, len(f.hosts)), uplinkTimes: make([]time.Duration, len(f.hosts))}
}

func (w *indexedWave) setRevoked(hosts []int) {
	for _, host := range w.revoked {
		w.isRevoked[host] = false
	}
	w.revoked = w.revoked[:0]
	for _, host := range hosts {
		if !w.isRevoked[host] {
			w.isRevoked[host], w.revoked = true, append(w.revoked, host)
		}
	}
}

// isSender ignores the crash of a disk's only host, which no link could remedy.
func (w *indexedWave) isSender(host int, disk indexedDisk) bool {
	return host != w.crashed || len(disk.hosts) == 1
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
	indexed := f.newWave(wave.CopyCount)
	for id, isRevoked := range wave.Revoked {
		if host, isRunning := f.indexes[id]; isRunning && isRevoked {
			indexed.isRevoked[host], indexed.revoked = true, append(indexed.revoked, host)
		}
	}
	if host, isRunning := f.indexes[wave.Crashed]; isRunning {
		indexed.crashed = host
	}
	f.projectWave(indexed, f.indexDisks(disks))
	projection := Projection{UplinkTimes: map[ids.HostID]time.Duration{}, CompletionTimes: map[ids.VMID]time.Duration{}}
	for host, uplinkTime := range indexed.uplinkTimes {
		if uplinkTime > 0 {
			projection.UplinkTimes[f.hostIDs[host]] = uplinkTime
		}
	}
	for index, completionTime := range indexed.completionTimes {
		if completionTime != notCopied {
			projection.CompletionTimes[disks[index].ID] = completionTime
		}
	}
	return projection
}

// projectWave sets the completionTimes of wave, and its uplinkTimes for the hosts of disks.
func (f *Fleet) projectWave(wave *indexedWave, disks []indexedDisk) {
	var totalBytes int64
	copyCount, staying := 0, f.staying
	for _, host := range wave.revoked {
		staying.countHost(&f.hosts[host], -1)
	}
	wave.completionTimes = slices.Grow(wave.completionTimes[:0], len(disks))[:len(disks)]
	for _, disk := range disks {
		for _, host := range disk.hosts {
			wave.uplinkTimes[host] = 0
		}
	}
	for index, disk := range disks {
		missingCount := f.countMissingCopies(wave, disk)
		if missingCount <= 0 {
			wave.completionTimes[index] = notCopied
			continue
		}
		totalRate, lowestRate := f.sumSenderRates(wave, disk)
		uplinkTime := computeLinkTime(int64(missingCount)*disk.bytes, totalRate)
		for _, host := range disk.hosts {
			if wave.isSender(host, disk) {
				wave.uplinkTimes[host] += uplinkTime
			}
		}
		wave.completionTimes[index] = computeLinkTime(disk.bytes, lowestRate)
		receivedCount := min(missingCount, f.selectReceivers(staying, wave, disk).hostCount)
		copyCount, totalBytes = copyCount+receivedCount, totalBytes+int64(receivedCount)*disk.bytes
	}
	for index, disk := range disks {
		if completionTime := wave.completionTimes[index]; completionTime != notCopied {
			for _, host := range disk.hosts {
				completionTime = max(completionTime, wave.uplinkTimes[host])
			}
			wave.completionTimes[index] = max(completionTime, f.computeReceiveTime(staying, wave, disk, copyCount, totalBytes))
		}
	}
}

func (f *Fleet) countMissingCopies(wave *indexedWave, disk indexedDisk) int {
	missingCount := wave.copyCount
	for _, host := range disk.hosts {
		if !f.hosts[host].IsLeaving && !wave.isRevoked[host] {
			missingCount--
		}
	}
	return missingCount
}

// sumSenderRates ignores the links without a known limit.
func (f *Fleet) sumSenderRates(wave *indexedWave, disk indexedDisk) (totalRate, lowestRate int64) {
	for _, host := range disk.hosts {
		if rate := f.hosts[host].LinkBytesPerSecond; wave.isSender(host, disk) {
			totalRate, lowestRate = totalRate+rate, selectLowerLimit(lowestRate, rate)
		}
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
