package evacuation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/control/supervisor"
	"evac/internal/memory/migration"
	"evac/internal/memory/standby"
	"evac/internal/network/linksched"
)

const testRate = 10_000_000

// newVM returns a waiting VM whose pages take the given seconds of the link, with a target of its own.
func newVM(id ids.VMID, seconds float64, changes ...func(*VM)) *VM {
	vm := &VM{}
	vm.Key.VM, vm.Movable, vm.Profile.NonZeroBytes = id, true, int64(seconds*testRate)
	vm.Target.Host, vm.Target.Rate = ids.HostID(id), testRate
	for _, change := range changes {
		change(vm)
	}
	return vm
}

func setStarted(vm *VM) {
	vm.Movable, vm.IsManaged = false, true
	vm.Outgoing = &supervisor.MigrationStatus{Phase: supervisor.PhasePrecopy}
	vm.Outgoing.RemainingBytes, vm.Outgoing.DelegatedBytes = vm.Profile.NonZeroBytes, vm.Standby.CurrentBytes
}

func setQueued(vm *VM) {
	setStarted(vm)
	vm.Outgoing.Queued = true
}

func setTarget(host ids.HostID, linkFraction float64) func(*VM) {
	return func(vm *VM) { vm.Target.Host, vm.Target.Rate = host, linkFraction*testRate }
}

// addCopy adds standby pages that holder loads in the given seconds.
func addCopy(holder ids.HostID, seconds float64) func(*VM) {
	return func(vm *VM) {
		vm.Standby = standby.Status{Holder: holder, CurrentBytes: int64(seconds * 100 * testRate), LoadBytesPerSecond: 100 * testRate}
		vm.Profile.NonZeroBytes += vm.Standby.CurrentBytes
	}
}

func newSnapshot(notice time.Duration, vms ...*VM) *Snapshot {
	return &Snapshot{
		TimeToDeadline: notice, TimeToGoal: computeTimeToGoal(notice), TimeSinceLoad: time.Hour,
		LinkRate: testRate, Budget: linksched.Budget{Capacity: testRate, PeakCapacity: testRate}, VMs: vms,
	}
}

// Each rule has a case in which it acts, and one that differs only in its condition.
func setRetargeted(vm *VM) { vm.RetargetCount = maxRetargetCount }

func TestDecideActions(t *testing.T) {
	setArriving := func(vm *VM) { vm.Incoming = &supervisor.MigrationStatus{} }
	setImportant := func(vm *VM) { vm.Record.Spec.Priority = 1 }
	setEarly := func(vm *VM) { vm.IsEarly = true }
	setDegraded := func(vm *VM) { vm.Target.IsDegraded = true }
	setStarved := func(vm *VM) { vm.Target.Rate, vm.Target.StarvedCount = testRate/10, safetyFactor+1 }
	setCongested := func(vm *VM) { vm.Target.Rate, vm.Target.UnsharedRate = testRate/5, testRate/5 }
	setCollapsed := func(vm *VM) { vm.Target.UnsharedRate = testRate / 20 }
	setPatching := func(vm *VM) { vm.Outgoing.PatchGain, vm.Outgoing.SavedBytes = 5, 1 }
	setDelayed := func(vm *VM) { vm.Target.Delay = 5 * time.Second }
	setResident := func(vm *VM) { vm.Standby.IsResident = true }
	setRefusing := func(vm *VM) { vm.Target.IsRefusingLoads = true }
	setAbandoned := func(linkFraction float64) func(*VM) {
		return func(vm *VM) { vm.AbandonedRate = linkFraction * testRate }
	}
	setShortOfCPU := func(s *Snapshot) { s.IsShortOfCPU = true }
	setLoads := func(vm *VM) { vm.Target.LoadTime = 3 * time.Second }
	setSerial := func(s *Snapshot) { s.IsSerial = true }
	setIdle := func(s *Snapshot) { s.IdleFraction = 0.2 }
	setNotice := func(seconds time.Duration) func(*Snapshot) {
		return func(s *Snapshot) { *s = *newSnapshot(seconds*time.Second, s.VMs...) }
	}
	// The target is assumed to be full, and so to be a minute late.
	setLeaving := func(seconds time.Duration) func(*VM) {
		return func(vm *VM) {
			vm.Target.IsLeaving, vm.Target.TimeToDeadline, vm.Target.Slack = true, seconds*time.Second, -time.Minute
		}
	}
	setNearlyDone := func(vm *VM) { vm.Outgoing.SentBytes, vm.Outgoing.RemainingBytes = 18*testRate, 2*testRate }
	setLoadDuration := func(seconds time.Duration) func(*VM) {
		return func(vm *VM) { vm.Target.LoadDuration = seconds * time.Second }
	}
	setOutranked := func(isLate bool) func(*VM) {
		return func(vm *VM) { vm.Target.WaitTime, vm.Target.IsLate = time.Minute, isLate }
	}
	setLongPath := func(vm *VM) { vm.Target.RoundTrip = 50 * time.Millisecond }
	finishing := newVM(1, 0.01, setStarted, setLongPath)
	running, next := newVM(1, 5, setStarted), newVM(2, 6)
	for name, test := range map[string]struct {
		vms      []*VM
		change   func(*Snapshot)
		expected string
	}{
		"smallest first":                           {[]*VM{newVM(1, 7), next}, nil, "start 2"},
		"no target":                                {[]*VM{newVM(1, 1, setTarget(0, 0)), next}, nil, "start 2"},
		"the link is full":                         {[]*VM{running, newVM(2, 1)}, nil, ""},
		"a higher priority":                        {[]*VM{running, newVM(2, 6, setImportant)}, nil, "start 2"},
		"ends within the setup":                    {[]*VM{newVM(1, 0.1, setStarted), next}, nil, "start 2"},
		"a serial drain":                           {[]*VM{newVM(1, 0.1, setStarted), next, newVM(3, 1, addCopy(9, 0.05))}, setSerial, ""},
		"the first of a serial drain":              {[]*VM{next, newVM(3, 1, addCopy(9, 0.05))}, setSerial, "start 2"},
		"the queued one of a serial drain":         {[]*VM{next, newVM(3, 7, addCopy(9, 0.05), setQueued)}, setSerial, "start 3"},
		"ends after the setup":                     {[]*VM{newVM(1, 0.5, setStarted), next}, nil, ""},
		"setup over a long path":                   {[]*VM{newVM(1, 0.5, setStarted, func(vm *VM) { vm.Target.RoundTrip = 100 * time.Millisecond }), next}, nil, "start 2"},
		"unused target first":                      {[]*VM{newVM(1, 0.1, setStarted), newVM(3, 1, setTarget(1, 1)), next}, nil, "start 2"},
		"arriving VM last":                         {[]*VM{newVM(1, 1, setArriving), next}, nil, "start 2"},
		"a slow target":                            {[]*VM{newVM(1, 5, setStarted, setTarget(1, 0.6)), next}, nil, "start 2"},
		"two slow targets":                         {[]*VM{newVM(1, 5, setStarted, setTarget(1, 0.6)), newVM(3, 5, setStarted, setTarget(3, 0.6)), next}, nil, ""},
		"one slow target for two":                  {[]*VM{newVM(1, 5, setStarted, setTarget(1, 0.6)), newVM(3, 5, setStarted, setTarget(1, 0.6)), next}, nil, "start 2"},
		"underused by one":                         {[]*VM{running, next}, setIdle, "start 2"},
		"underused by two":                         {[]*VM{running, newVM(3, 5, setStarted), next}, setIdle, ""},
		"too many transfers":                       {[]*VM{running, running, running, running, next}, func(s *Snapshot) { s.IdleFraction = 1 }, ""},
		"time for the round trips":                 {[]*VM{finishing, finishing, finishing, finishing, newVM(2, 0.1, addCopy(2, 0.05), setQueued)}, setNotice(20), ""},
		"short of round trips":                     {[]*VM{finishing, finishing, finishing, finishing, newVM(2, 0.1, addCopy(2, 0.05), setQueued)}, setNotice(10), "start 2"},
		"short of round trips, without a copy":     {[]*VM{finishing, finishing, finishing, finishing, newVM(2, 0.1)}, setNotice(10), ""},
		"four behind schedule":                     {[]*VM{running, running, running, running, next}, func(s *Snapshot) { s.UnderusedRate = testRate / 10 }, "start 2"},
		"behind on one target":                     {[]*VM{running, newVM(2, 6, setTarget(1, 1))}, func(s *Snapshot) { s.UnderusedRate = testRate / 100 }, ""},
		"starved, without time for another target": {[]*VM{newVM(1, 5, addCopy(1, 1), setStarted, setStarved)}, setNotice(60), ""},
		"a congested holder":                       {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setCongested)}, setNotice(10), "retarget 1"},
		"congested, with time to spare":            {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setCongested)}, setNotice(30), ""},
		"too congested for a pause":                {[]*VM{newVM(1, 0.01, addCopy(1, 0.05), setStarted, setCongested, setCollapsed)}, setNotice(30), "retarget 1"},
		"a long pause, but a late full copy":       {[]*VM{newVM(1, 0.01, addCopy(1, 0.05), setStarted, setCongested, setCollapsed)}, setNotice(7), ""},
		"congested, and shared":                    {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setCongested, func(vm *VM) { vm.Target.CompetingBytes = 2 * testRate })}, setNotice(30), "retarget 1"},
		"congested, and receiving less":            {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setCongested, func(vm *VM) { vm.Target.ReceivedRate = testRate / 20 })}, setNotice(30), "retarget 1"},
		"receiving little on a free link":          {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, func(vm *VM) { vm.Target.ReceivedRate = testRate / 20 })}, setNotice(30), ""},
		"congested, but slower for another reason": {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setCongested, setTarget(1, 0.05))}, setNotice(30), ""},
		"congested, and too large":                 {[]*VM{newVM(1, 1, addCopy(1, 0.1), setStarted, setCongested)}, setNotice(10), ""},
		"a target that makes room":                 {[]*VM{newVM(1, 1, func(vm *VM) { vm.Target.IsMakingRoom = true }), next}, nil, "start 2"},
		"a reclaiming transfer":                    {[]*VM{newVM(1, 5, setStarted, func(vm *VM) { vm.Outgoing.IsReclaiming = true }), next}, nil, "start 2"},
		"critical":                                 {[]*VM{running, newVM(2, 20, setTarget(2, 0.6))}, setNotice(40), "start 2 early"},
		"not critical yet":                         {[]*VM{running, newVM(2, 4, setTarget(2, 0.6))}, nil, ""},
		"just critical":                            {[]*VM{running, newVM(2, 8, setTarget(2, 0.6))}, nil, "start 2 early"},
		"nearly critical":                          {[]*VM{running, newVM(2, 7, setTarget(2, 0.6))}, nil, ""},
		"a target that is nearly as fast":          {[]*VM{running, newVM(2, 60, setTarget(2, 0.9))}, nil, ""},
		"critical without time":                    {[]*VM{running, newVM(2, 20, setTarget(2, 0.6)), newVM(3, 1, setTarget(2, 0.6))}, setNotice(60), ""},
		"critical with time":                       {[]*VM{running, newVM(2, 20, setTarget(2, 0.6)), newVM(3, 1, setTarget(2, 0.6))}, nil, "start 2 early"},
		"critical on the same host":                {[]*VM{newVM(1, 5, setTarget(2, 0.6)), newVM(2, 20, setTarget(2, 0.6))}, nil, "start 1"},
		"critical beside a VM at risk":             {[]*VM{running, newVM(2, 20, setTarget(2, 0.4)), newVM(3, 21)}, setNotice(40), ""},
		"critical in a lower priority":             {[]*VM{newVM(1, 5, setStarted, setImportant), newVM(2, 20, setTarget(2, 0.6))}, nil, ""},
		"late in a lower priority":                 {[]*VM{newVM(1, 5, setStarted, setImportant), newVM(2, 20, setTarget(2, 0.6))}, setNotice(40), "start 2 early"},
		"no longer critical":                       {[]*VM{newVM(1, 20, setStarted, setEarly), next}, nil, "start 2"},

		"at risk on an idle link":            {[]*VM{next}, setNotice(3), "start 2 early"},
		"at risk beside another":             {[]*VM{newVM(1, 1, setStarted), next}, setNotice(3), ""},
		"at risk beside a slow one":          {[]*VM{newVM(1, 1, setStarted, setTarget(1, 0.6)), next}, setNotice(3), "start 2 early"},
		"two at risk":                        {[]*VM{newVM(1, 5, setStarted, setTarget(1, 0.6)), next}, setNotice(3), ""},
		"at risk and in the way":             {[]*VM{running, newVM(2, 1)}, setNotice(3), "cancel 1, start 2"},
		"at risk but only queued":            {[]*VM{newVM(1, 5, setQueued), newVM(2, 1)}, setNotice(3), "start 2"},
		"at risk behind a load":              {[]*VM{newVM(1, 5), newVM(2, 1, addCopy(2, 0.1))}, setNotice(3), "load 2"},
		"behind a VM without room":           {[]*VM{newVM(3, 3, setTarget(0, 0), setImportant, func(vm *VM) { vm.IsUnplaced = true }), running, newVM(2, 1)}, setNotice(8), ""},
		"at risk and alone":                  {[]*VM{running}, setNotice(3), ""},
		"past the cutover":                   {[]*VM{newVM(1, 5, setStarted, setDelayed, func(vm *VM) { vm.Outgoing.Phase = supervisor.PhasePostcopy })}, nil, ""},
		"a leaving target":                   {[]*VM{newVM(1, 5, setStarted, func(vm *VM) { vm.Target.IsLeaving = true })}, nil, "cancel 1"},
		"a target that leaves later":         {[]*VM{newVM(1, 20, setStarted, setNearlyDone, setLeaving(120))}, setNotice(60), "retarget 1"},
		"no time to start over":              {[]*VM{newVM(1, 20, setStarted, setNearlyDone, setLeaving(120))}, setNotice(12), ""},
		"no time on either host":             {[]*VM{newVM(1, 20, setStarted, setNearlyDone, setLeaving(3))}, setNotice(12), "cancel 1"},
		"a load that misses the goal":        {[]*VM{newVM(1, 1, addCopy(9, 0.1), setStarted, setLoadDuration(100))}, nil, "retarget 1"},
		"a load that meets the goal":         {[]*VM{newVM(1, 1, addCopy(9, 0.1), setStarted, setLoadDuration(80))}, nil, ""},
		"a load without time to start over":  {[]*VM{newVM(1, 1, addCopy(9, 0.1), setStarted, setLoadDuration(100))}, setNotice(10), ""},
		"late behind other sources":          {[]*VM{newVM(1, 5, setStarted, setOutranked(true))}, nil, "retarget 1"},
		"in time behind other sources":       {[]*VM{newVM(1, 5, setStarted, setOutranked(false))}, nil, ""},
		"late without time to start over":    {[]*VM{newVM(1, 20, setStarted, setNearlyDone, setOutranked(true))}, setNotice(12), ""},
		"an urgent copy":                     {[]*VM{newVM(1, 5, setStarted, setDelayed)}, nil, "retarget 1"},
		"a restart takes longer":             {[]*VM{newVM(1, 5, setStarted, setDelayed, func(vm *VM) { vm.Outgoing.SentBytes = 5 * testRate })}, nil, ""},
		"an operator's target":               {[]*VM{newVM(1, 5, setStarted, setDelayed, func(vm *VM) { vm.IsManaged = false })}, nil, ""},
		"a third urgent copy":                {[]*VM{newVM(1, 5, setStarted, setDelayed, setRetargeted)}, nil, "retarget 1"},
		"starved a third time":               {[]*VM{newVM(1, 5, setStarted, setStarved, setRetargeted)}, nil, ""},
		"degraded":                           {[]*VM{newVM(1, 5, setStarted, setDegraded)}, nil, "retarget 1"},
		"a degraded holder":                  {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setDegraded)}, setNotice(20), "retarget 1"},
		"no time to leave a degraded holder": {[]*VM{newVM(1, 1, addCopy(1, 0.05), setStarted, setDegraded)}, setNotice(10), ""},
		"degraded without time":              {[]*VM{newVM(1, 5, setStarted, setDegraded)}, setNotice(7), ""},
		"starved":                            {[]*VM{newVM(1, 5, setStarted, setStarved)}, nil, "retarget 1"},
		"starved on the holder":              {[]*VM{newVM(1, 5, addCopy(1, 1), setStarted, setStarved)}, nil, ""},
		"starved while patching":             {[]*VM{newVM(1, 5, setStarted, setStarved, setPatching)}, nil, ""},
		"patching within the goal":           {[]*VM{newVM(1, 5, setStarted, setStarved, setPatching, func(vm *VM) { vm.Target.Rate /= 4 })}, nil, ""},
		"patching without time":              {[]*VM{newVM(1, 5, setStarted, setStarved, setPatching)}, setNotice(10), "retarget 1"},
		"starved and short of CPU":           {[]*VM{newVM(1, 5, setStarted, setStarved)}, setShortOfCPU, ""},
		"short of CPU and of time":           {[]*VM{newVM(1, 10, setStarted, setStarved)}, setShortOfCPU, "retarget 1"},
		"as slow as the last target":         {[]*VM{newVM(1, 5, setStarted, setStarved, setAbandoned(0.08))}, nil, ""},
		"faster than the last target":        {[]*VM{newVM(1, 5, setStarted, setStarved, setAbandoned(0.01))}, nil, "retarget 1"},
		"an urgent copy on the holder":       {[]*VM{newVM(1, 5, addCopy(1, 0.1), setStarted, setDelayed)}, nil, ""},
		"starved by other loads":             {[]*VM{newVM(1, 5, setStarted, setStarved, setLoads)}, nil, ""},
		"starved for longer than those":      {[]*VM{newVM(1, 5, setStarted, setStarved, setLoads, func(vm *VM) { vm.Target.StarvedCount = 20 })}, nil, "retarget 1"},
		"starved briefly":                    {[]*VM{newVM(1, 5, setStarted, setStarved, func(vm *VM) { vm.Target.StarvedCount = 1 })}, nil, ""},
		"starved but not the last":           {[]*VM{newVM(3, 0.2, setStarted, setStarved), running}, nil, ""},

		"load on an idle link":         {[]*VM{newVM(2, 1, addCopy(2, 1))}, nil, "load 2"},
		"resident on the target":       {[]*VM{newVM(2, 1, addCopy(2, 1), setResident)}, nil, "start 2"},
		"resident elsewhere":           {[]*VM{newVM(2, 1, addCopy(3, 1), setResident)}, nil, "load 2"},
		"load is not due":              {[]*VM{running, newVM(2, 1, addCopy(2, 1))}, nil, ""},
		"load is due":                  {[]*VM{running, newVM(2, 1, addCopy(2, 2))}, nil, "load 2"},
		"backlog is stuck":             {[]*VM{running, newVM(2, 1, addCopy(2, 1))}, setIdle, "load 2"},
		"loads start apart":            {[]*VM{running, newVM(2, 1, addCopy(2, 2))}, func(s *Snapshot) { s.TimeSinceLoad = minSetupTime / 2 }, ""},
		"largest remote load":          {[]*VM{running, newVM(2, 1, addCopy(8, 0.5)), newVM(3, 2, addCopy(9, 1))}, setNotice(300), "load 3"},
		"smallest if links are scarce": {[]*VM{running, newVM(2, 1, addCopy(8, 1)), newVM(3, 2, addCopy(9, 0.5))}, nil, "load 3"},
		"scarce by the sum":            {[]*VM{running, newVM(2, 1, addCopy(8, 0.4)), newVM(3, 2, addCopy(9, 0.6), setTarget(2, 1))}, nil, "load 2"},
		"scarce after a refusal":       {[]*VM{running, newVM(2, 1, addCopy(8, 0.1)), newVM(3, 2, addCopy(9, 0.2))}, func(s *Snapshot) { s.HasRefusedLoad = true }, "load 2"},
		"priority before size":         {[]*VM{running, newVM(2, 1, addCopy(8, 1), setImportant), newVM(3, 2, addCopy(9, 0.5))}, nil, "load 2"},
		"a target refuses loads":       {[]*VM{newVM(2, 1, addCopy(8, 0.5), setRefusing), newVM(3, 2, addCopy(9, 1))}, nil, "load 3"},
		"a holder refuses loads":       {[]*VM{newVM(2, 1, addCopy(2, 1), setRefusing)}, nil, "load 2"},
		"remote load after backlog":    {[]*VM{newVM(2, 1, addCopy(2, 1)), newVM(3, 2, addCopy(9, 1))}, nil, "load 2"},
		"too many loads":               {append(slices.Repeat([]*VM{newVM(3, 0.01, setQueued)}, maxMigrationCount), running, newVM(2, 1, addCopy(9, 1))), nil, ""},
		"loaded VM first":              {[]*VM{newVM(1, 1, addCopy(1, 1), setQueued), newVM(2, 2, setQueued)}, nil, "start 2"},
	} {
		snapshot := newSnapshot(2*time.Minute, test.vms...)
		if test.change != nil {
			test.change(snapshot)
		}
		var actions []string
		for _, action := range Decide(snapshot).Actions {
			actions = append(actions, fmt.Sprintf("%s %d%s", action.Kind, uint64(action.VM.Key.VM), map[bool]string{true: " early"}[action.IsEarly]))
		}
		if actual := strings.Join(actions, ", "); actual != test.expected {
			t.Errorf("%s: the actions are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestCriticalTransferLeadsUntilItsRateEndangersTheOthers(t *testing.T) {
	postcopy := newVM(3, 2, setStarted, func(vm *VM) { vm.Outgoing.Phase = supervisor.PhasePostcopy })
	for linkFraction, expectedRank := range map[float64]int{0.6: 2, 0.2: 3} {
		large := newVM(2, 20, setStarted, setTarget(2, linkFraction))
		assignments := Decide(newSnapshot(2*time.Minute, newVM(1, 1, setStarted, setTarget(2, linkFraction)), large, postcopy)).Assignments
		if assignments[postcopy.Key].Rank != 1 || assignments[large.Key].Rank != expectedRank {
			t.Errorf("target at %g of the link: the assignments are %+v, expected rank %d", linkFraction, assignments, expectedRank)
		}
	}
}

func TestLateTransferLeadsAPostcopyWhileBothFit(t *testing.T) {
	postcopy := newVM(1, 5, setStarted, func(vm *VM) { vm.Outgoing.Phase = supervisor.PhasePostcopy })
	late := newVM(2, 20, setStarted, setTarget(2, 0.6))
	for notice, expectedRank := range map[time.Duration]int{time.Minute: 2, 40 * time.Second: 1, 25 * time.Second: 2} {
		if rank := Decide(newSnapshot(notice, postcopy, late)).Assignments[late.Key].Rank; rank != expectedRank {
			t.Errorf("notice %v: the rank is %d, expected %d", notice, rank, expectedRank)
		}
	}
}

func TestEarlyStartGivesNoClaimOnTheLinkAfterTheCutover(t *testing.T) {
	for isEarly, expectedRank := range map[bool]int{false: 1, true: 2} {
		postcopy := newVM(2, 2, setStarted, func(vm *VM) { vm.Outgoing.Phase, vm.IsEarly = supervisor.PhasePostcopy, isEarly })
		if rank := Decide(newSnapshot(3*time.Second, newVM(1, 1, setStarted), postcopy)).Assignments[postcopy.Key].Rank; rank != expectedRank {
			t.Errorf("early %t: the rank is %d, expected %d", isEarly, rank, expectedRank)
		}
	}
}

func TestGuestsLeaveWhatTheDeadlineNeeds(t *testing.T) {
	vm, unplaced := newVM(1, 15), newVM(2, 100, setTarget(0, 0), func(vm *VM) { vm.IsUnplaced = true })
	if Decide(newSnapshot(time.Minute, newVM(3, 15, setTarget(0, 0)))).ReservedRate == 0 {
		t.Error("the guests keep the link during the first search for a target")
	}
	if rate := Decide(newSnapshot(time.Minute, unplaced)).ReservedRate; rate != 0 {
		t.Errorf("%g bytes per second are reserved for a VM without a target", rate)
	}
	for notice, expected := range map[time.Duration]float64{noDeadline: linksched.MinBulkFraction, 40 * time.Second: 0.53, 20 * time.Second: 1} {
		decision := Decide(newSnapshot(notice, vm, unplaced))
		if fraction := decision.ReservedRate / testRate; fraction < expected || fraction > expected+0.01 || decision.Assignments[vm.Key].Lease.RequiredRate != int64(decision.ReservedRate) {
			t.Errorf("notice %v: the decision is %+v, expected %.2f of both links", notice, decision, expected)
		}
	}
}

func TestThrottlingIsChosenIfPostcopyIsSlowOrRiskyAndTimeAllows(t *testing.T) {
	for _, test := range []struct {
		timeToDeadline, roundTrip time.Duration
		packetRate                float64
		isTargetLeaving           bool
		expected                  migration.Strategy
	}{
		{noDeadline, 0, 0, false, migration.StrategyThrottle},
		{time.Minute, 0, 0, true, migration.StrategyThrottle},
		{time.Minute, time.Millisecond, 100, false, migration.StrategyPostcopy},
		{time.Minute, 8 * time.Millisecond, 100, false, migration.StrategyThrottle},
		{time.Minute, time.Millisecond, 1000, false, migration.StrategyThrottle},
		{12 * time.Second, time.Second, 1000, true, migration.StrategyEarlyPostcopy},
		{5 * time.Second, time.Second, 1000, true, migration.StrategyPostcopy},
	} {
		vm := newVM(1, 10, setStarted)
		vm.PacketRate, vm.Target.RoundTrip, vm.Target.IsLeaving = test.packetRate, test.roundTrip, test.isTargetLeaving
		if actual := Decide(newSnapshot(test.timeToDeadline, vm)).Assignments[vm.Key].Strategy; actual != test.expected {
			t.Errorf("%+v: strategy is %d", test, actual)
		}
	}
}

func TestDecisionNamesBusyTargetsAndRemoteHolders(t *testing.T) {
	loading := newVM(3, 9, addCopy(9, 1), setQueued)
	decision := Decide(newSnapshot(time.Hour, newVM(1, 5, setStarted, setTarget(1, 0.5)), newVM(2, 6), loading))
	if busy := decision.Actions[0].BusyTargets; len(busy) != 1 || busy[1] < 5*testRate || decision.Assignments[loading.Key].Lease.Sender != 9 {
		t.Errorf("the decision is %+v, expected the busy target 1 and a lease for holder 9", decision)
	}
}

func TestBasesAreOmittedIfTheTargetsLinkEndsLastAndMissesTheGoal(t *testing.T) {
	// The VM needs 10 s of its target's link, and 11.5 s with its bases.
	addBases := func(vm *VM) { vm.Standby.BaseBytes, vm.Standby.SavedBytes = 2*testRate, testRate/2 }
	for name, test := range map[string]struct {
		notice   time.Duration
		holder   ids.HostID
		others   []*VM
		expected bool
	}{
		"short notice":         {14 * time.Second, 9, nil, true},
		"long notice":          {20 * time.Second, 9, nil, false},
		"holder is the target": {14 * time.Second, 1, nil, false},
		"shared target":        {20 * time.Second, 9, []*VM{newVM(2, 4, setTarget(1, 1))}, true},
		"uplink ends last":     {14 * time.Second, 9, []*VM{newVM(2, 11)}, false},
	} {
		vm := newVM(1, 2, addCopy(test.holder, 0.08), addBases)
		actions := Decide(newSnapshot(test.notice, append(test.others, vm)...)).Actions
		if index := slices.IndexFunc(actions, func(action Action) bool { return action.VM == vm }); index < 0 || actions[index].OmitsRemoteBases != test.expected {
			t.Errorf("%s: the actions are %+v, expected one for VM 1 with OmitsRemoteBases %t", name, actions, test.expected)
		}
	}
}

func TestTransfersStopYieldingCPUTimeIfTheirRateMissesTheGoal(t *testing.T) {
	for _, test := range []struct {
		notice       time.Duration
		linkFraction float64
		expected     bool
	}{{time.Minute, 0, false}, {time.Minute, 0.5, false}, {time.Minute, 0.2, true}, {noDeadline, 0.001, false}} {
		snapshot := newSnapshot(test.notice, newVM(1, 5, setStarted), newVM(2, 5))
		if snapshot.UnderusedRate = test.linkFraction * testRate; Decide(snapshot).IsBehindSchedule != test.expected {
			t.Errorf("%+v: IsBehindSchedule is %t", test, !test.expected)
		}
	}
}
