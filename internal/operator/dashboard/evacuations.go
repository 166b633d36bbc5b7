package dashboard

import (
	"maps"
	"slices"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
)

// lossRetention is how long the table of evacuations lists a VM that one of them has not saved.
const lossRetention = time.Hour

// evacuationHistory is what the events add to the hosts' own reports.
type evacuationHistory struct {
	Losses []*loss `json:"losses,omitempty"`
	// LeavingHosts have a notice or a drain, and have not been released.
	LeavingHosts []string `json:"leavingHosts,omitempty"`
}

// loss holds the VMs that were evicted during one evacuation, the first of them at Time.
type loss struct {
	Host   string    `json:"host"`
	Time   time.Time `json:"time"`
	Causes []string  `json:"causes"`
	VMs    []string  `json:"vms"`
	// IsCurrent is false once that notice or drain has ended.
	IsCurrent bool `json:"isCurrent"`
}

// summarizeEvacuations takes events in order of time.
func summarizeEvacuations(events []*eventRow) (history evacuationHistory) {
	isLeaving, currentLosses, cutoff := map[string]bool{}, map[string]*loss{}, time.Now().Add(-lossRetention)
	for _, event := range events {
		switch vmrecord.EventType(event.Type) {
		case vmrecord.EventHostRevoked, vmrecord.EventHostDraining:
			if !isLeaving[event.Host] {
				delete(currentLosses, event.Host)
			}
			isLeaving[event.Host] = true
		case vmrecord.EventHostNoticeEnded, vmrecord.EventHostDrainEnded:
			delete(currentLosses, event.Host)
			delete(isLeaving, event.Host)
		case vmrecord.EventHostReleased, vmrecord.EventHostDown:
			delete(isLeaving, event.Host)
		case vmrecord.EventEvicted:
			host, cause := event.PreviousHost, vmrecord.Cause(event.Cause)
			isLoss := cause == vmrecord.CauseMissedDeadline || isLeaving[host] && cause != vmrecord.CauseRequested && !cause.IsGuestFailure()
			if !isLoss || event.Time.Before(cutoff) {
				continue
			}
			if currentLosses[host] == nil {
				currentLosses[host] = &loss{Host: host, Time: event.Time}
				history.Losses = append(history.Losses, currentLosses[host])
			}
			currentLosses[host].addEviction(event)
		default:
		}
	}
	for _, current := range currentLosses {
		current.IsCurrent = true
	}
	history.LeavingHosts = slices.Sorted(maps.Keys(isLeaving))
	return history
}

func (l *loss) addEviction(event *eventRow) {
	if l.VMs = append(l.VMs, event.VM); !slices.Contains(l.Causes, event.Cause) {
		l.Causes = append(l.Causes, event.Cause)
	}
}
