package main

import (
	"slices"
	"time"
)

const (
	maxPause = 200 * time.Millisecond
	// pauseContext is the number of probe replies on each side of a cutover whose gaps count as its pause.
	pauseContext = 5
	// A window of at least minJudgedWindow must have a reply and a disk write in its last servingPeriod.
	minJudgedWindow = 15 * time.Second
	servingPeriod   = 5 * time.Second
)

func isGuestReply(entry *record) bool {
	return entry.Error == "" && entry.BootID != "" && entry.Kind != kindEvent
}

// boot summarizes the replies of one boot ID.
type boot struct {
	id          string
	first, last *record
	lastHost    string
}

// listBoots returns the boots in the order of their first replies.
func listBoots(records []*record) (boots []*boot, indexByID map[string]int) {
	indexByID = map[string]int{}
	for _, entry := range records {
		if !isGuestReply(entry) {
			continue
		}
		if _, known := indexByID[entry.BootID]; !known {
			indexByID[entry.BootID] = len(boots)
			boots = append(boots, &boot{id: entry.BootID, first: entry})
		}
		current := boots[indexByID[entry.BootID]]
		if current.last = entry; entry.Kind == kindInfo {
			current.lastHost = entry.Host
		}
	}
	return boots, indexByID
}

// checkFencing rejects a reply or disk acknowledgement to a request that was sent after a later boot
// or epoch had answered. Replies to earlier requests may have been delayed by the network.
func (r *checkResult) checkFencing(records []*record) {
	boots, indexByID := listBoots(records)
	var epochStarts []*record
	bootByEpoch := map[int64]string{}
	for _, entry := range records {
		if !isGuestReply(entry) {
			continue
		}
		isStale := slices.ContainsFunc(boots[indexByID[entry.BootID]+1:], func(b *boot) bool { return r.isSentAfter(entry, b.first) })
		if entry.Epoch != 0 {
			if bootByEpoch[entry.Epoch] == "" {
				bootByEpoch[entry.Epoch] = entry.BootID
				epochStarts = append(epochStarts, entry)
			}
			isStale = isStale || bootByEpoch[entry.Epoch] != entry.BootID ||
				slices.ContainsFunc(epochStarts, func(first *record) bool { return first.Epoch > entry.Epoch && r.isSentAfter(entry, first) })
		}
		r.judge(promiseFencing, !isStale, entry, "boot %s, epoch %d answered a %s request although another instance had", entry.BootID, entry.Epoch, entry.Kind)
		if entry.Kind == kindInfo && entry.Received != entry.VM {
			r.judge(promiseFencing, false, entry, "VM %q answered at this VM's address", entry.Received)
		}
	}
}

func (r *checkResult) checkRestarts(records []*record) {
	boots, indexByID := listBoots(records)
	causes := map[string]string{}
	breaks := map[int64]*record{}
	for _, entry := range records {
		if entry.Kind == kindEvent && entry.Name == "restarted" {
			causes[entry.BootID] = entry.Received
		} else if entry.Kind == kindBreak {
			breaks[entry.Connection] = entry
		}
	}
	for index := 1; index < len(boots); index++ {
		previous, next := boots[index-1], boots[index]
		windowIndex := slices.IndexFunc(r.windows, func(w *window) bool {
			return w.permitsRestart && w.start <= next.first.End && w.end >= previous.last.End &&
				(len(w.hosts) == 0 || slices.Contains(w.hosts, previous.lastHost) || causes[next.id] == "postcopy_failure")
		})
		r.judge(promiseNoRestart, windowIndex >= 0, next.first, "boot %s on host %s ended at %s, cause %q", previous.id, previous.lastHost, formatTime(previous.last.End), causes[next.id])
		r.judge(promiseRestartEvent, causes[next.id] != "", next.first, "boot %s has no restarted event with a cause", next.id)
		w := r.findWindow(previous.last.End)
		if windowIndex >= 0 {
			w = r.windows[windowIndex]
		}
		w.restartTimes = append(w.restartTimes, time.Duration(next.first.End-previous.last.End)*time.Microsecond)
	}
	for _, entry := range records {
		if (entry.Kind != kindProbe && entry.Kind != kindSequence) || entry.Number != 1 {
			continue
		}
		if breaks[entry.Connection] == nil {
			r.judge(promiseConnections, true, entry, "")
		}
	}
	for _, entry := range breaks {
		// The boot must have been replaced, and must not have served a request sent after the break.
		index := indexByID[entry.BootID]
		isRestart := index+1 < len(boots) && boots[index].last.Start <= entry.End+r.clockTolerance
		r.judge(promiseConnections, isRestart, entry, "connection %d broke while boot %s kept running: %s", entry.Connection, entry.BootID, entry.Error)
	}
}

func (r *checkResult) checkAvailability(records []*record) {
	for _, w := range r.windows[1:max(1, len(r.windows)-1)] {
		if w.permitsOutage || w.end-w.start < minJudgedWindow.Microseconds() {
			continue
		}
		for _, kind := range []string{kindInfo, kindWrite} {
			isServing := slices.ContainsFunc(records, func(entry *record) bool {
				return entry.End > w.end-servingPeriod.Microseconds() && entry.End <= w.end && entry.Kind == kind && entry.Error == ""
			})
			r.judge(promiseAvailability, isServing, &record{VM: records[0].VM, End: w.end}, "no %s request succeeded in the window's last %v", kind, servingPeriod)
		}
	}
}

// measurePauses takes the longest gap between recorder 0's probe replies around each epoch change.
func (r *checkResult) measurePauses(records []*record) {
	var probes []*record
	for _, entry := range records {
		if entry.Kind == kindProbe && entry.Client == 0 {
			probes = append(probes, entry)
		}
	}
	for index := 1; index < len(probes); index++ {
		if probes[index].Connection != probes[index-1].Connection || probes[index].Epoch == probes[index-1].Epoch {
			continue
		}
		var pause time.Duration
		for other := max(1, index-pauseContext); other <= min(len(probes)-1, index+pauseContext); other++ {
			if probes[other].Connection == probes[other-1].Connection {
				pause = max(pause, time.Duration(probes[other].End-probes[other-1].End)*time.Microsecond)
			}
		}
		w := r.findWindow(probes[index-1].End)
		if w.pauses = append(w.pauses, pause); !w.stallsTraffic {
			r.pauses = append(r.pauses, pause)
		}
	}
}
