//go:build !race

package diskservice_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/cluster/ownership/diskrecord"
)

const (
	// failoverDelay is how long a guest is down before another host attaches its disk.
	failoverDelay = 4 * time.Second
	// evacuationDelay is how long a guest stays on a host with a notice.
	evacuationDelay = 20 * time.Second
)

// deadlineRun adds a guest, a supervisor and a cloud to a scenario: the guest writes in the background, restarts after a crash and
// leaves a revoked host, which ends at its deadline whatever it stores.
//
// A host argument is a name, or selects from the latest record: "m0" is the first running member of the log, "r0" the first running
// replica, "n0" the last one, "s0" the first running host without a replica, and "g" the guest's host.
type deadlineRun struct {
	*scenarioRun
	timers        []timedAction
	guestHost     *scenarioHost
	isGuestActive bool
	writeInterval time.Duration
	// guestTime is since when the guest has needed another host, or zero.
	guestTime time.Time
	guests    sync.WaitGroup
	stopLoad  context.CancelFunc
	ended     map[*scenarioHost]bool
	// hasLostAllHosts means that at some time every storage host had ended.
	hasLostAllHosts bool

	// mu guards the values of the disk and the following fields.
	mu                sync.Mutex
	acknowledgedCount int
	wrongValue        error
}

func newDeadlineRun(t *testing.T) *deadlineRun {
	return &deadlineRun{scenarioRun: newScenarioRun(t, nil), ended: map[*scenarioHost]bool{}, stopLoad: func() {}}
}

type timedAction struct {
	dueTime time.Time
	run     func()
}

func (r *deadlineRun) scheduleAction(delay time.Duration, run func()) {
	r.timers = append(r.timers, timedAction{time.Now().Add(delay), run})
	slices.SortStableFunc(r.timers, func(a, b timedAction) int { return a.dueTime.Compare(b.dueTime) })
}

func (r *deadlineRun) getLatestRecord() diskrecord.Record {
	record, _, _ := diskrecord.Type.GetLocal(r.getObserver().config.Groups, r.disk.id)
	return record
}

// advanceTime runs the timers and the supervisor until duration has passed or isDone holds, which it checks once per interval.
func (r *deadlineRun) advanceTime(duration, interval time.Duration, isDone func() bool) {
	for endTime := time.Now().Add(duration); ; {
		for len(r.timers) > 0 && !r.timers[0].dueTime.After(time.Now()) {
			action := r.timers[0]
			r.timers = r.timers[1:]
			action.run()
		}
		if r.superviseGuest(); !time.Now().Before(endTime) || isDone() {
			return
		}
		delay := min(interval, time.Until(endTime))
		if len(r.timers) > 0 {
			delay = min(delay, time.Until(r.timers[0].dueTime))
		}
		time.Sleep(delay)
	}
}

func (r *deadlineRun) runFor(duration time.Duration) {
	r.advanceTime(duration, 250*time.Millisecond, func() bool { return false })
}

func (r *deadlineRun) listStorageHosts() (hosts []*scenarioHost) {
	for number := 1; r.hosts[strconv.Itoa(number)] != nil; number++ {
		hosts = append(hosts, r.hosts[strconv.Itoa(number)])
	}
	return hosts
}

func (r *deadlineRun) superviseGuest() {
	if !r.isGuestActive {
		return
	}
	isDown := r.guestHost.stop == nil || r.disk.device.Err() != nil
	switch {
	case !isDown && r.guestHost.deadline.IsZero():
		r.guestTime = time.Time{}
	case r.guestTime.IsZero():
		r.guestTime = time.Now()
	case isDown && time.Since(r.guestTime) >= failoverDelay:
		r.startGuest(r.selectGuestHost(), diskrecord.Handoff{})
	case !isDown && time.Since(r.guestTime) >= evacuationDelay:
		r.migrateGuest(r.selectGuestHost(), 20*time.Millisecond, false)
	}
}

func (r *deadlineRun) selectGuestHost() *scenarioHost {
	hosts := slices.DeleteFunc(r.listStorageHosts(), func(host *scenarioHost) bool { return host.stop == nil || !host.deadline.IsZero() })
	if len(hosts) == 0 {
		return r.hosts["w"]
	}
	return hosts[int(r.disk.lastEpoch)%len(hosts)]
}

// startGuest leaves the previous device running.
func (r *deadlineRun) startGuest(host *scenarioHost, handoff diskrecord.Handoff) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.disk
	d.lastEpoch++
	r.logger.Info("COMMAND start guest", "host", host.name, "epoch", d.lastEpoch)
	device, blockCount := attachment{host.service.AttachAfterHandoff(d.id, d.getSizeBytes(), d.lastEpoch, handoff), d.lastEpoch}, int64(len(d.blocks))
	d.device, r.guestHost, r.guestTime, r.isGuestActive = device, host, time.Time{}, true
	ctx, cancel := context.WithCancel(r.Context())
	previous := r.stopLoad
	r.stopLoad = func() { cancel(); previous() }
	r.guests.Go(func() {
		for r.writeInterval > 0 && workqueue.SleepWhileActive(ctx, r.writeInterval) && r.accessBlock(ctx, device, blockCount) == nil {
		}
	})
}

// selectLoadBlock keeps later writes from hiding a loss: it spares the odd blocks of the first extents, and gives every third write
// the next block after those extents.
func selectLoadBlock(number, blockCount int64) int64 {
	const overwrittenCount = defaultExtentCount * extentBytes / blockSize
	if number%3 == 0 && blockCount > overwrittenCount {
		return overwrittenCount + number/3%(blockCount-overwrittenCount)
	}
	return number * 131 * 2 % overwrittenCount
}

// accessBlock reads the next block and then overwrites it.
func (r *deadlineRun) accessBlock(ctx context.Context, device attachment, blockCount int64) error {
	d := r.disk
	r.mu.Lock()
	d.lastValue++
	added, index := change{d.lastValue, device.epoch}, selectLoadBlock(int64(d.lastValue), blockCount)
	r.mu.Unlock()
	data := make([]byte, blockSize)
	if added.value%4 == 0 {
		if err := device.ReadAt(ctx, data, index*blockSize); err != nil {
			return err
		}
		r.mu.Lock()
		if d.findChange(index, data) < 0 {
			r.wrongValue = fmt.Errorf("block %d has a WRONG VALUE in epoch %d, expected one of %+v", index, device.epoch, d.blocks[index])
		}
		r.mu.Unlock()
	}
	var err error
	if added.value%7 == 0 {
		added.value = 0
	}
	r.mu.Lock()
	d.blocks[index] = append(d.blocks[index], added)
	r.mu.Unlock()
	if added.value == 0 {
		err = device.DiscardRange(ctx, index*blockSize, blockSize)
	} else {
		err = device.WriteAt(ctx, d.encodeBlock(index, added.value), index*blockSize)
	}
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		d.blocks[index] = []change{added}
		r.acknowledgedCount++
	}
	return err
}

// migrateGuest suspends the source for pause, and then resumes it or attaches on target.
func (r *deadlineRun) migrateGuest(target *scenarioHost, pause time.Duration, isAborted bool) {
	source := r.disk.device
	handoff, epoch := source.Suspend(), r.disk.lastEpoch
	r.guestTime = time.Now()
	r.scheduleAction(pause, func() {
		if isAborted || target.stop == nil || epoch != r.disk.lastEpoch {
			source.Resume()
			return
		}
		r.startGuest(target, handoff)
		r.guests.Go(source.Close)
	})
}

func (r *deadlineRun) selectHost(selector string) *scenarioHost {
	if selector == "g" {
		return r.guestHost
	} else if host := r.hosts[selector]; host != nil {
		return host
	}
	record, hostsByKind := r.getLatestRecord(), map[string][]*scenarioHost{}
	for _, id := range record.ListHosts() {
		for _, host := range r.listStorageHosts() {
			if host.id == id && host.stop != nil {
				hostsByKind["r"], hostsByKind["n"] = append(hostsByKind["r"], host), append([]*scenarioHost{host}, hostsByKind["n"]...)
				if record.Log.HasMember(id) || !record.Log.IsOpen() {
					hostsByKind["m"] = append(hostsByKind["m"], host)
				}
			}
		}
	}
	hostsByKind["s"] = slices.DeleteFunc(r.listStorageHosts(), func(host *scenarioHost) bool { return host.stop == nil || record.HasReplica(host.id) })
	hosts := hostsByKind[selector[:1]]
	if len(hosts) == 0 {
		return nil
	}
	return hosts[int(r.parseNumber(selector[1:]))%len(hosts)]
}

func (r *deadlineRun) selectHosts(selectors []string) (hosts []*scenarioHost) {
	for _, selector := range selectors {
		if host := r.selectHost(selector); host != nil && host.stop != nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (r *deadlineRun) runOnHost(host *scenarioHost, command ...string) {
	r.runScript(strings.Join(append(command, host.name), " "))
}

func (r *deadlineRun) endHost(host *scenarioHost) {
	r.ended[host] = true
	r.runOnHost(host, "crash")
	r.hasLostAllHosts = r.hasLostAllHosts || len(r.ended) == len(r.listStorageHosts())
}

func (r *deadlineRun) scheduleReplacement() {
	r.scheduleAction(r.parseDuration(cmp.Or(r.settings["replacement-delay"], "5s")), func() { r.runScript(fmt.Sprint("start ", len(r.listStorageHosts())+1)) })
}

// runStep passes the commands that it does not know to the scenario.
func (r *deadlineRun) runStep(step string) {
	words := strings.Fields(step)
	r.logger.Info("STEP " + step)
	switch name, arguments := words[0], words[1:]; name {
	case "boot": // HOST WRITE_INTERVAL; the interval 0s is an idle guest
		if hosts := r.selectHosts(arguments[:1]); len(hosts) > 0 {
			r.writeInterval = r.parseDuration(arguments[1])
			r.startGuest(hosts[0], diskrecord.Handoff{})
		}
	case "store": // as in a scenario, if there is one
		if r.bucket != nil {
			r.runScript(step)
		}
	case "cordon":
		for _, host := range r.selectHosts(arguments) {
			r.runOnHost(host, name)
		}
	case "shut-down":
		r.isGuestActive = false
		r.guests.Go(r.disk.device.Close)
	case "run": // DURATION
		r.runFor(r.parseDuration(arguments[0]))
	case "until": // writer, members, replicas, complete or deadline; waits for the next change of that
		r.waitForChange(arguments[0])
	case "migrate", "abort-migration": // PAUSE HOST
		if hosts := r.selectHosts(arguments[1:]); len(hosts) > 0 && r.isGuestActive {
			r.migrateGuest(hosts[0], r.parseDuration(arguments[0]), name != "migrate")
		}
	case "enlarge":
		r.mu.Lock()
		sizeBytes := r.disk.getSizeBytes() + extentBytes
		r.mu.Unlock()
		service, ctx := r.getObserver().service, r.newContext(10*time.Second)
		r.guests.Go(func() {
			if service.GrowDisk(ctx, r.disk.id, sizeBytes, func() error { return nil }) == nil {
				r.mu.Lock()
				defer r.mu.Unlock()
				r.disk.addBlocks(sizeBytes / blockSize)
			}
		})
	case "destroy": // HOST
		for _, host := range r.selectHosts(arguments) {
			r.endHost(host)
			r.scheduleReplacement()
		}
	case "erase-files", "restore-files", "lose-manifest": // HOST; it is down for 2 s
		for _, host := range r.selectHosts(arguments) {
			r.injectFault("reboot", "2s", []*scenarioHost{host})
			r.runScript(fmt.Sprintf(map[string]string{"erase-files": "erase %s", "restore-files": "roll-back %s", "lose-manifest": "damage %s manifest renamed"}[name], host.name))
		}
	case "revoke", "reboot", "disconnect", "freeze", "stall", "exhaust", "partition", "mute": // DURATION HOST...
		r.injectFault(name, arguments[0], r.selectHosts(arguments[1:]))
	default:
		r.runScript(step)
	}
}

func (r *deadlineRun) injectFault(name, durationText string, hosts []*scenarioHost) {
	duration := r.parseDuration(durationText)
	if name == "reboot" {
		r.crashHosts(hosts)
	}
	for index, host := range hosts {
		undo := host.repairStorage
		switch first := hosts[0]; name {
		case "revoke":
			if !host.deadline.IsZero() {
				continue
			}
			r.runOnHost(host, "notice", durationText)
			r.scheduleReplacement()
			undo = func() { r.endHost(host) }
		case "reboot":
			r.executed = append(r.executed, "reboot "+host.name)
			undo = func() {
				if !r.ended[host] {
					if r.runOnHost(host, "start"); !host.deadline.IsZero() {
						r.runOnHost(host, "notice", time.Until(host.deadline).String())
					}
				}
			}
		case "freeze", "disconnect":
			r.runOnHost(host, "isolate")
			host.isStalled.Store(name == "freeze")
			undo = func() { r.network.EndIsolation(host.id); host.isStalled.Store(false) }
		case "stall":
			r.runOnHost(host, "stall-syncs")
		case "exhaust":
			r.runOnHost(host, "fail-writes")
		default: // The first host loses its links to the others, or with "mute" only what it sends.
			if index == 0 {
				continue
			}
			r.runOnHost(host, map[string]string{"partition": "cut", "mute": "block"}[name], first.name)
			undo = func() { r.runOnHost(host, "unblock", first.name) }
		}
		r.scheduleAction(duration, undo)
	}
}

func (r *deadlineRun) waitForChange(subject string) {
	describe := func() any {
		record := r.getLatestRecord()
		return fmt.Sprint(map[string]any{
			"writer": record.GetWriter(), "members": record.Log.Members, "replicas": record.ListHosts(), "complete": record.ListCompleteHosts(),
			"deadline": len(r.ended),
		}[subject])
	}
	timeout, interval, before := 8*time.Second, 2*time.Millisecond, describe()
	if subject == "deadline" {
		timeout, interval = 2*time.Minute, time.Second
	}
	r.advanceTime(timeout, interval, func() bool { return describe() != before })
}

// runSteps ends with a read of the whole disk on a staying host, after all faults and deadlines have passed. It returns an error
// if that read needs an operator or fails, and fails the test for a wrong value.
func (r *deadlineRun) runSteps(steps []string) error {
	defer r.guests.Wait()
	defer func() { r.stopLoad() }()
	for _, step := range steps {
		r.runStep(step)
	}
	r.advanceTime(time.Hour, time.Second, func() bool { return len(r.timers) == 0 })
	r.runFor(5 * time.Second)
	r.stopLoad()
	r.guests.Wait()
	r.requireSuccess(r.wrongValue)
	r.runStep("store healthy")
	var err error
	for range 3 { // An attachment fails at once while the record reports a loss that has just ended.
		r.beginAttachment(r.selectGuestHost())
		if err = r.readBlocks(r.disk.device, 0, int64(len(r.disk.blocks)), time.Minute); err == nil {
			return nil
		}
		time.Sleep(20 * time.Second)
	}
	r.executed = append(r.executed, "recover")
	recoveryErr := r.recoverDisk(nil)
	if recoveryErr == nil {
		r.beginAttachment(r.selectGuestHost())
		recoveryErr = r.readBlocks(r.disk.device, 0, int64(len(r.disk.blocks)), time.Minute)
	}
	return errors.Join(fmt.Errorf("the disk is unavailable after %d acknowledged writes (recovered without loss: %t): %w", r.acknowledgedCount, recoveryErr == nil, err), recoveryErr)
}
