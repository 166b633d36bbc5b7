package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/vmrecord"
)

// outcomeTimeout is how long the events of an evacuation may take to reach the catalog. Tests shorten it.
var outcomeTimeout = 15 * time.Second

// shutdownWaitTime is how long a guest that has moved after its power button or the warning of a restart may take to power off.
var shutdownWaitTime = time.Minute

// guestOutcome is what became of a guest. It completes the sentence "VMs ...".
type guestOutcome string

const (
	outcomeUnknown              guestOutcome = "whose outcome is unknown"
	outcomeMigrated             guestOutcome = "migrated live"
	outcomeMigratedAfterWarning guestOutcome = "migrated live after a warning, which restart if they still obey it"
	outcomeStopped              guestOutcome = "stopped meanwhile"
	outcomeSuspended            guestOutcome = "that were suspended with their memory"
	outcomeMemoryLost           guestOutcome = "that lost their memory"
)

// observedGuest is a guest that ran on an evacuated host.
type observedGuest struct {
	vm, host string
	epoch    uint64
}

// guestTracker holds the first observation of each VM. It is safe for concurrent use.
type guestTracker struct {
	mu     sync.Mutex
	guests map[string]observedGuest
}

func (t *guestTracker) addGuests(response *evacv1.GetHostResponse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.guests == nil {
		t.guests = map[string]observedGuest{}
	}
	for _, instance := range response.GetDetail().GetInstances() {
		// The source of a switchover or a post-copy is paused.
		isLeaving := slices.ContainsFunc(response.Host.GetMigrations(), func(migration *evacv1.Migration) bool {
			return migration.Vm == instance.Vm && migration.Source == response.Host.Name
		})
		if _, isKnown := t.guests[instance.Vm]; (instance.Running || isLeaving) && !isKnown {
			t.guests[instance.Vm] = observedGuest{vm: instance.Vm, host: response.Host.Name, epoch: instance.Epoch}
		}
	}
}

// findVMID takes the events of the guest's name, of which other VMs may have had a part.
func (g observedGuest) findVMID(events []*evacv1.Event) (vmID string) {
	for _, event := range events {
		if event.Host == g.host && event.Epoch == g.epoch || event.PreviousHost == g.host && event.Epoch > g.epoch {
			vmID = event.VmId
		}
	}
	return vmID
}

// findOutcome interprets the events of the guest's name.
func (g observedGuest) findOutcome(events []*evacv1.Event) guestOutcome {
	vmID, outcome, isSaved := g.findVMID(events), outcomeUnknown, false
	for _, event := range events {
		if event.VmId != vmID || event.Epoch <= g.epoch {
			continue
		}
		switch eventType := vmrecord.EventType(event.Type); {
		case eventType == vmrecord.EventEvicted && (!isSaved || vmrecord.Cause(event.Cause).EndsSavedState()), eventType == vmrecord.EventRecovered:
			return outcomeMemoryLost
		case eventType == vmrecord.EventSuspended, eventType == vmrecord.EventResumed:
			outcome, isSaved = outcomeSuspended, eventType == vmrecord.EventSuspended
		case eventType == vmrecord.EventMigrated && outcome != outcomeSuspended:
			outcome = outcomeMigrated
		case eventType == vmrecord.EventStopped && outcome == outcomeUnknown:
			return outcomeStopped
		case eventType == vmrecord.EventStopped:
			return outcome
		}
	}
	return outcome
}

// mayObeyWarning reports whether the guest may still power off on a warning of a restart. It reads the VM's record,
// because the event of a warning is dropped if it reaches the catalog after the move.
func (s *session) mayObeyWarning(ctx context.Context, guest observedGuest) (bool, error) {
	vm, err := s.FindVM(ctx, guest.vm)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return false, nil
	}
	return vm.GetRestartOnPowerOffUntil() != nil && vm.GetSpec().GetDriver() != defaultDriver, err
}

// waitForOutcome returns outcomeUnknown if no event shows the outcome before ctx ends. The guest's outcome is final
// once its VM has left all of evacuatedHosts and, if it may be shutting down, shutdownWaitTime has passed since startTime.
func (s *session) waitForOutcome(ctx context.Context, guest observedGuest, evacuatedHosts []*evacv1.Host, startTime time.Time) guestOutcome {
	outcome := s.pollOutcome(ctx, guest, evacuatedHosts, startTime)
	mayShutDown := slices.ContainsFunc(evacuatedHosts, func(host *evacv1.Host) bool { return slices.Contains(host.StoppedVms, guest.vm) })
	if outcome == outcomeMigrated && !mayShutDown {
		wasWarned, err := s.mayObeyWarning(ctx, guest)
		mayShutDown = wasWarned || err != nil
	}
	if !mayShutDown || outcome != outcomeUnknown && outcome != outcomeMigrated {
		return outcome
	}
	if outcome = s.pollOutcome(ctx, guest, evacuatedHosts, startTime.Add(shutdownWaitTime)); outcome != outcomeMigrated {
		return outcome
	}
	if wasWarned, err := s.mayObeyWarning(ctx, guest); wasWarned || err != nil {
		return outcomeMigratedAfterWarning
	}
	// A restart since the last poll has also cleared the warning.
	return s.pollOutcome(ctx, guest, evacuatedHosts, time.Now())
}

// pollOutcome returns outcomeMigrated only from shutdownEnd on.
func (s *session) pollOutcome(ctx context.Context, guest observedGuest, evacuatedHosts []*evacv1.Host, shutdownEnd time.Time) guestOutcome {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(shutdownEnd), 0)+outcomeTimeout)
	defer cancel()
	for {
		response, _ := s.ListEvents(ctx, &evacv1.ListEventsRequest{Vm: guest.vm}) // A failure shows no outcome.
		events := response.GetEvents()
		latestHost := findLatestHost(events)
		isSafe := !slices.ContainsFunc(evacuatedHosts, func(host *evacv1.Host) bool { return host.Name == latestHost }) && !time.Now().Before(shutdownEnd)
		if outcome := guest.findOutcome(events); outcome != outcomeUnknown && (outcome != outcomeMigrated || isSafe) {
			return outcome
		}
		// A guest whose turn comes after the waits for others still gets one attempt.
		if time.Since(shutdownEnd) > outcomeTimeout || workqueue.Sleep(ctx, readinessPollInterval) != nil {
			return outcomeUnknown
		}
	}
}

// findLatestHost returns the owner after the event with the highest epoch of the latest VM.
func findLatestHost(events []*evacv1.Event) string {
	var latest *evacv1.Event
	for _, event := range events {
		if event.Epoch > 0 && (event.VmId != latest.GetVmId() || event.Epoch > latest.GetEpoch()) {
			latest = event
		}
	}
	return latest.GetHost()
}

// reportOutcome reads the events of the guests, because a host is also empty after it has stopped its VMs.
func (s *session) reportOutcome(ctx context.Context, hosts []*evacv1.Host, tracker *guestTracker) error {
	namesByOutcome := map[guestOutcome][]string{}
	var silentHosts, neededHosts []string
	for _, host := range hosts {
		if host.State == evacv1.HostState_HOST_STATE_UNREACHABLE {
			silentHosts = append(silentHosts, host.Name)
		} else if !host.Released {
			neededHosts = append(neededHosts, host.Name)
		}
		// These were never seen running, for example because they arrived just before the deadline.
		for _, name := range host.StoppedVms {
			if _, isKnown := tracker.guests[name]; !isKnown {
				namesByOutcome[outcomeMemoryLost] = append(namesByOutcome[outcomeMemoryLost], name)
			}
		}
	}
	if len(silentHosts) > 0 {
		return newExitError(exitUnavailable, "%s stopped answering before the evacuation ended; see evac status and evac events", formatNames(silentHosts))
	}
	startTime, names := time.Now(), slices.Sorted(maps.Keys(tracker.guests))
	for index, outcome := range mapConcurrently(names, maxConcurrentCalls, func(name string) guestOutcome {
		return s.waitForOutcome(ctx, tracker.guests[name], hosts, startTime)
	}) {
		namesByOutcome[outcome] = append(namesByOutcome[outcome], names[index])
	}
	for _, outcome := range []guestOutcome{outcomeMigrated, outcomeMigratedAfterWarning, outcomeStopped, outcomeUnknown} {
		if names := namesByOutcome[outcome]; len(names) > 0 {
			printLine(s.messages, "VMs %s: %s", outcome, formatCountedNames(names))
		}
	}
	if len(neededHosts) > 0 {
		printLine(s.messages, "Disk replicas or Raft members are still moving off %s in the background. Before you turn a host off yourself, repeat this with --wait released.", strings.Join(neededHosts, ", "))
	}
	var failures []string
	for _, outcome := range []guestOutcome{outcomeMemoryLost, outcomeSuspended} {
		if names := namesByOutcome[outcome]; len(names) > 0 {
			failures = append(failures, fmt.Sprintf("VMs %s: %s", outcome, formatCountedNames(names)))
		}
	}
	if len(failures) > 0 {
		return newExitError(exitAtRisk, "%s; see evac events", strings.Join(failures, "; "))
	}
	if names := namesByOutcome[outcomeUnknown]; len(names) > 0 {
		return cmp.Or(ctx.Err(), newExitError(exitUnavailable, "the hosts have no VMs left, but no event shows whether %s kept their memory; see evac status and evac events", formatNames(names)))
	}
	return nil
}
