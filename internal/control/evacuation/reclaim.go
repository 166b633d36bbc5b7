package evacuation

import (
	"cmp"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
)

// reclaimIterations halves the error of the projected duration that many times.
const reclaimIterations = 20

// pendingLoad is the part of a VM that its standby holder has yet to supply.
type pendingLoad struct {
	holder ids.HostID
	// pageBytes is uncompressed, as is bytesPerSecond, which is zero if it is unlimited.
	pageBytes, bytesPerSecond float64
	compressionRatio          float64
}

func getPendingLoad(instance supervisor.InstanceStatus) pendingLoad {
	pageBytes := instance.Standby.CurrentBytes
	if outgoing := instance.Outgoing; outgoing != nil && outgoing.Phase != supervisor.PhasePreparing {
		pageBytes = outgoing.DelegatedBytes
	}
	return pendingLoad{
		holder: instance.Standby.Holder, pageBytes: float64(pageBytes), bytesPerSecond: float64(instance.Standby.LoadBytesPerSecond),
		compressionRatio: cmp.Or(instance.Profile.CompressionRatio, 1),
	}
}

// addReclaimedBytes adds to each transfer the standby pages that the source will send itself,
// because loads[i], the load of transfers[i], would end after all transfers. The loads of one
// holder share its rate.
func addReclaimedBytes(transfers []Transfer, loads []pendingLoad, linkBytesPerSecond int64) {
	var transferBytes, loadBytes float64
	holderBytes := map[ids.HostID]float64{}
	for index, load := range loads {
		transferBytes += float64(transfers[index].Bytes)
		loadBytes += load.pageBytes
		holderBytes[load.holder] += load.pageBytes
	}
	computeReclaimedBytes := func(load pendingLoad, seconds float64) float64 {
		if load.pageBytes == 0 || load.bytesPerSecond == 0 {
			return 0
		}
		return load.pageBytes * load.compressionRatio * max(0, 1-load.bytesPerSecond*seconds/holderBytes[load.holder])
	}
	payloadRate := payloadFraction * float64(max(linkBytesPerSecond, 1))
	lowSeconds, highSeconds := transferBytes/payloadRate, (transferBytes+loadBytes)/payloadRate
	for range reclaimIterations {
		seconds, sentBytes := (lowSeconds+highSeconds)/2, transferBytes
		for _, load := range loads {
			sentBytes += computeReclaimedBytes(load, seconds)
		}
		if sentBytes > seconds*payloadRate {
			lowSeconds = seconds
		} else {
			highSeconds = seconds
		}
	}
	for index, load := range loads {
		transfers[index].Bytes += int64(computeReclaimedBytes(load, highSeconds))
	}
}
