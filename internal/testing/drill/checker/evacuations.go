package checker

import (
	"cmp"
	"fmt"
	"slices"

	"evac/internal/testing/drill/history"
)

// measureEvacuations judges each pair of the VM and a revoked host that it needed, and collects
// the VM's latencies and page writes while it was being evacuated.
func (c *checker) measureEvacuations(vm *vmHistory, requests []history.Request) {
	var windows []interval
	for _, r := range c.revocations {
		first, window := vm.findEvacuation(r)
		if first == nil {
			continue
		}
		var group string
		if vm.create != nil {
			group = vm.create.Group
		}
		c.pairCounts[group]++
		r.result.VMCount++
		if sample := vm.findSample(max(r.notice, first.tenure.start), first.bootID); sample != nil {
			r.result.NonZeroBytes += sample.NonZeroBytes
		}
		if vm.keptMemory(first, r) {
			c.result.Counts.MemoryKeptVMs++
		}
		if vm.stayedLive(first, r) {
			c.liveCounts[group]++
		} else {
			r.result.LostVMs = append(r.result.LostVMs, vm.name)
			if cause := first.boot.cause; cause != nil && cause.host == r.host.Name && cause.action == history.ActionRevoke {
				r.result.MissedDeadline = true
			}
		}
		// Windows start in the order of the notices, so only the last one can overlap this one.
		if last := len(windows) - 1; last >= 0 && windows[last].overlaps(window) {
			windows[last].end = max(windows[last].end, window.end)
		} else {
			windows = append(windows, window)
		}
	}
	earlierSampleCount := len(c.evacuationLoad.latencies)
	for _, window := range windows {
		c.evacuationLoad.measureLatencies(window, requests)
		c.evacuationLoad.measurePageWrites(vm, window)
	}
	vm.latencyP99MS = summarizeSamples(c.evacuationLoad.latencies[earlierSampleCount:]).P99
}

// findEvacuation returns the first instance that needed the host while it was under notice, or nil,
// and the period from the notice until the VM no longer needed the host. It corrects r.evacuated
// if the VM answered from the host after the host claimed to be evacuated.
func (vm *vmHistory) findEvacuation(r *revocation) (first *instance, window interval) {
	notice := interval{r.notice, r.gone}
	window = interval{r.notice, r.notice}
	for _, current := range vm.instances {
		if current.host != r.host.Name {
			continue
		}
		end := current.tenure.end
		if index := slices.IndexFunc(vm.migrations, func(m *migration) bool { return m.completed && m.epoch > current.epoch }); index >= 0 {
			if m := vm.migrations[index]; m.source == current.host && m.start <= end {
				end = max(end, m.end)
			}
		}
		if !notice.overlaps(interval{current.tenure.start, end}) {
			continue
		}
		if first == nil {
			first = current
		}
		window.end = max(window.end, min(end, r.gone))
		r.evacuated = max(r.evacuated, min(current.lastSend, r.gone))
	}
	return first, window
}

// stayedLive reports whether the VM had kept its memory and its connections without a suspension when the host was gone.
func (vm *vmHistory) stayedLive(first *instance, r *revocation) bool {
	return vm.keptMemory(first, r) && !vm.wasSuspendedBy(first, r) && !slices.ContainsFunc(vm.breaks, func(connection history.Connection) bool {
		return interval{max(connection.Opened, connection.LastReply), connection.Ended}.overlaps(interval{r.notice, r.gone})
	})
}

// keptMemory reports whether the VM had kept the boot ID and memory of first when the host was
// gone. A loss that is noticed later counts unless a later fault explains it.
func (vm *vmHistory) keptMemory(first *instance, r *revocation) bool {
	b := first.boot
	if b.lost {
		causedHere := b.cause != nil && b.cause.host == r.host.Name
		causedLater := b.cause != nil && b.cause.start > r.gone
		if causedHere || b.last.lastSend <= r.gone && !causedLater {
			return false
		}
	} else if !vm.isVerified(b.id, b.last.epoch) {
		return false
	}
	// The first verification after the VM left the host decides.
	var deciding *history.Verification
	for index, v := range vm.verifications {
		if v.BootID == b.id && v.Epoch > first.epoch && (deciding == nil || v.Sent < deciding.Sent) {
			deciding = &vm.verifications[index]
		}
	}
	return deciding == nil || deciding.Error == ""
}

// findSample returns the last sample of a boot up to t, or else its first sample, or nil.
func (vm *vmHistory) findSample(t history.Time, bootID history.BootID) (found *history.GuestSample) {
	for index, sample := range vm.samples {
		if sample.BootID == bootID && (found == nil || sample.Replied <= t) {
			found = &vm.samples[index]
		}
	}
	return found
}

// summarizeEvacuation runs after measureEvacuations has seen every VM.
func (c *checker) summarizeEvacuation(r *revocation) EvacuationResult {
	result, host := r.result, r.host
	result.Host, result.Zone, result.LinkBytesPerSecond = host.Name, host.Zone, host.LinkBytesPerSecond
	result.NoticeAtSeconds, result.DeadlineAtSeconds = c.convertToSeconds(r.notice), c.convertToSeconds(r.deadline)
	result.GoneAtSeconds, result.Seconds = c.convertToSeconds(r.gone), r.evacuated.Sub(r.notice).Seconds()
	result.LostVMs, result.LinkUse = append([]string{}, result.LostVMs...), []LinkUse{}
	if result.NonZeroBytes > 0 && host.LinkBytesPerSecond > 0 {
		// With a constant link rate, this is time / (bytes / rate).
		result.Ratio = new(host.getLinkCapacity(interval{r.notice, r.evacuated}) / float64(result.NonZeroBytes))
	}
	notice := interval{r.notice, r.gone}
	if released := host.findStableClaim(notice, func(status *history.HostStatus) bool { return status.Released }); released < r.gone {
		result.ReleasedAtSeconds = new(c.convertToSeconds(released))
	}
	if before, _ := host.findStatusesAround(r.notice); before != nil {
		result.ProjectedSeconds = before.ProjectedEvacuationTime.Seconds()
	}
	for index := 1; index < len(host.usages); index++ {
		before, after := host.usages[index-1], host.usages[index]
		period := interval{before.Time, after.Time}
		if capacity := host.getLinkCapacity(period); period.overlaps(notice) && capacity > 0 && after.SentBytes >= before.SentBytes {
			result.LinkUse = append(result.LinkUse, LinkUse{c.convertToSeconds(before.Time), c.convertToSeconds(after.Time), float64(after.SentBytes-before.SentBytes) / capacity})
		}
	}
	return result
}

// getReleaseSeconds returns the time from the notice until the host was released, or else until it was gone.
func (e EvacuationResult) getReleaseSeconds() float64 {
	return max(*cmp.Or(e.ReleasedAtSeconds, &e.GoneAtSeconds)-e.NoticeAtSeconds, e.Seconds)
}

// checkReleaseTime also fails for a host that was gone before its release, however early.
func (c *checker) checkReleaseTime(limit *float64) {
	if limit == nil {
		return
	}
	var subjects []string
	for _, evacuation := range c.result.Evacuations {
		if evacuation.ReleasedAtSeconds == nil {
			subjects = append(subjects, fmt.Sprintf("host %s (never released)", evacuation.Host))
		} else if seconds := evacuation.getReleaseSeconds(); seconds > *limit {
			subjects = append(subjects, fmt.Sprintf("host %s (%.1f s)", evacuation.Host, seconds))
		}
	}
	if len(subjects) > 0 || c.result.ReleaseSeconds == nil {
		c.addFailedExpectation("max_release_time", "at most", " s", c.result.ReleaseSeconds, *limit, subjects)
	}
}
