package evacuation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/evacuation/completion"
)

// A source orders only its own transfers, and sources share a target's link evenly. If that would endanger a VM, the
// target grants its link to one source after the other. A transfer that waits keeps its connections and its pages,
// and gets the link time that those before it leave.

// cutoverPriority is that of a transfer past its cutover, whose VM is lost unless the transfer ends.
const cutoverPriority = math.MaxInt32

// inboundTransfer is a VM that a source sends, or plans to send, to the local host.
type inboundTransfer struct {
	plannedTransfer
	source     ids.HostID
	timeToStop time.Duration
	// sourceRate is what source can supply for all of its VMs, or zero for no limit.
	sourceRate float64
	// position is the index in the plan of source.
	position int
	// wasEndangered repeats linkGrant.wasEndangered of the previous grant.
	wasEndangered bool
}

// linkGrant is the position of one VM on the local downlink.
type linkGrant struct {
	// rank is equal for consecutive VMs of one source, which orders them itself. The lowest is served first.
	rank int
	// waitTime is the link time that the VM loses to other sources.
	waitTime time.Duration
	isLate   bool
	// wasEndangered is set if even sharing would have left the VM no margin, at any time since the order began.
	wasEndangered bool
}

// grantLink returns a grant for each of transfers on a link of rate, or nil if sharing the link evenly is as good.
// An order lasts until the VMs that needed it have arrived, unless sharing becomes better. Their slack would otherwise
// be given away as it accrues, on a prediction that ignores how many streams each source has. It is a pure function.
func grantLink(transfers []inboundTransfer, rate float64) map[ids.VMID]linkGrant {
	if !slices.ContainsFunc(transfers, func(other inboundTransfer) bool { return other.source != transfers[0].source }) {
		return nil
	}
	shared := slices.SortedFunc(slices.Values(transfers), compareByDeadline)
	sharedPredictions := predictSharedLink(shared, rate)
	endangered := findEndangered(shared, sharedPredictions)
	if len(endangered) == 0 {
		return nil
	}
	ordered := orderByUrgency(transfers, rate)
	predictions, waitTimes := predictOrderedLink(ordered, rate)
	gain := slices.Compare(scoreSchedule(ordered, predictions), scoreSchedule(shared, sharedPredictions))
	if gain < 0 || gain == 0 && !slices.ContainsFunc(transfers, func(transfer inboundTransfer) bool { return transfer.wasEndangered }) {
		return nil
	}
	grants, rank := map[ids.VMID]linkGrant{}, 0
	for index, transfer := range ordered {
		if index > 0 && transfer.source != ordered[index-1].source {
			rank++
		}
		grants[transfer.VM] = linkGrant{
			rank: rank, waitTime: waitTimes[index], isLate: predictions[index].Outcome != completion.OutcomeLive, wasEndangered: endangered[transfer.VM],
		}
	}
	return grants
}

// compareByDeadline puts the transfers past their cutover first, and keeps the order of each source's plan.
func compareByDeadline(a, b inboundTransfer) int {
	return cmp.Or(
		compareFlags(a.Priority != cutoverPriority, b.Priority != cutoverPriority),
		cmp.Compare(a.timeToStop, b.timeToStop), cmp.Compare(a.source, b.source), cmp.Compare(a.position, b.position),
	)
}

// hasMargin reports whether a transfer of duration leaves time for an error of the prediction.
func (t inboundTransfer) hasMargin(duration time.Duration) bool {
	return duration.Seconds() <= sufficientFraction*t.timeToStop.Seconds()
}

// orderByUrgency admits the transfers by priority, smallest first, while all admitted ones fit in the order of
// their deadlines. The others follow in the order in which they were refused.
func orderByUrgency(transfers []inboundTransfer, rate float64) []inboundTransfer {
	var admitted, refused []inboundTransfer
	durations := map[ids.VMID]time.Duration{}
	for _, candidate := range slices.SortedFunc(slices.Values(transfers), func(a, b inboundTransfer) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Bytes, b.Bytes), cmp.Compare(a.VM, b.VM))
	}) {
		position, _ := slices.BinarySearchFunc(admitted, candidate, compareByDeadline)
		trial := slices.Insert(slices.Clone(admitted), position, candidate)
		predictions, _ := predictOrderedLink(trial, rate)
		isFeasible := true
		for index, transfer := range trial {
			// A lower priority may use the slack of a higher one only down to its margin.
			duration := predictions[index].Duration
			isEndangered := transfer.Priority > candidate.Priority && duration > durations[transfer.VM] && !transfer.hasMargin(duration)
			isFeasible = isFeasible && predictions[index].Outcome == completion.OutcomeLive && !isEndangered
		}
		if !isFeasible {
			refused = append(refused, candidate)
			continue
		}
		admitted = trial
		for index, transfer := range trial {
			durations[transfer.VM] = predictions[index].Duration
		}
	}
	return append(admitted, refused...)
}

// predictOrderedLink predicts transfers on a link that serves them in their order.
func predictOrderedLink(transfers []inboundTransfer, rate float64) (_ []completion.Prediction, waitTimes []time.Duration) {
	type supply struct {
		source          ids.HostID
		wireBytes, rate float64
	}
	var supplies []supply
	flows, waitTimes := make([]completion.Flow, len(transfers)), make([]time.Duration, len(transfers))
	for index, transfer := range transfers {
		var precedingBytes, precedingRate float64
		for _, other := range supplies {
			if other.source != transfer.source {
				precedingBytes, precedingRate = precedingBytes+other.wireBytes, min(precedingRate+other.rate, rate)
			}
		}
		// While the preceding sources send, this one gets what they leave, up to its own rate.
		ownRate := min(cmp.Or(transfer.sourceRate, rate), rate)
		if lostFraction := 1 - (rate-precedingRate)/ownRate; lostFraction > 0 {
			waitTimes[index] = computeLinkTime(int64(lostFraction*precedingBytes), precedingRate)
		}
		uplink := newLinkUse(completion.Resource{Kind: completion.KindUplink, Host: transfer.source}, transfer.Bytes, ownRate)
		uplink.Delay += waitTimes[index]
		flows[index] = completion.NewLiveFlow(transfer.timeToStop, uplink, newLinkUse(completion.Resource{Kind: completion.KindDownlink}, transfer.Bytes, rate))
		if position := slices.IndexFunc(supplies, func(other supply) bool { return other.source == transfer.source }); position >= 0 {
			supplies[position].wireBytes += float64(transfer.Bytes)
		} else {
			supplies = append(supplies, supply{transfer.source, float64(transfer.Bytes), ownRate})
		}
	}
	return completion.Predict(flows), waitTimes
}

// predictSharedLink predicts transfers on a link that their sources share evenly. Until a source has delivered
// some bytes, each other one delivers as many, unless it has fewer or is slower.
func predictSharedLink(transfers []inboundTransfer, rate float64) []completion.Prediction {
	totalBytes, sentBytes, sourceRates := map[ids.HostID]int64{}, map[ids.HostID]int64{}, map[ids.HostID]float64{}
	for _, transfer := range transfers {
		totalBytes[transfer.source] += transfer.Bytes
		sourceRates[transfer.source] = min(cmp.Or(transfer.sourceRate, rate), rate)
	}
	flows := make([]completion.Flow, len(transfers))
	for index, transfer := range transfers {
		sentBytes[transfer.source] += transfer.Bytes
		ownBytes := sentBytes[transfer.source]
		linkBytes := ownBytes
		for source, wireBytes := range totalBytes {
			// A source that is slower than half of the link leaves the rest of it to this one.
			if rateRatio := min(sourceRates[source]/max(rate-sourceRates[source], 1), 1); source != transfer.source {
				linkBytes += min(wireBytes, int64(rateRatio*float64(ownBytes)))
			}
		}
		flows[index] = completion.NewLiveFlow(transfer.timeToStop, newLinkUse(exclusiveLink, linkBytes, rate), newLinkUse(exclusiveLink, ownBytes, sourceRates[transfer.source]))
	}
	return completion.Predict(flows)
}

func findEndangered(transfers []inboundTransfer, predictions []completion.Prediction) map[ids.VMID]bool {
	endangered := map[ids.VMID]bool{}
	for index, transfer := range transfers {
		if transfer.wasEndangered || !transfer.hasMargin(predictions[index].Duration) {
			endangered[transfer.VM] = true
		}
	}
	return endangered
}

// scoreSchedule returns the number of VMs that arrive in time for each priority, highest first, followed by the
// numbers of those that do so with a margin. Scores of the same transfers compare lexicographically.
func scoreSchedule(transfers []inboundTransfer, predictions []completion.Prediction) []int {
	var priorities []int32
	for _, transfer := range transfers {
		priorities = append(priorities, transfer.Priority)
	}
	slices.Sort(priorities)
	priorities = slices.Compact(priorities)
	slices.Reverse(priorities)
	score := make([]int, 2*len(priorities))
	for index, transfer := range transfers {
		position := slices.Index(priorities, transfer.Priority)
		if predictions[index].Outcome == completion.OutcomeLive {
			score[position]++
		}
		if transfer.hasMargin(predictions[index].Duration) {
			score[len(priorities)+position]++
		}
	}
	return score
}
