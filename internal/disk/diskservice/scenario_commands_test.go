package diskservice_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/failpoint"
	"evac/internal/base/ids"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/diskrecord"
	"evac/internal/disk/diskprotocol"
	"evac/internal/disk/objectstore"
	"evac/internal/disk/objectstore/objectstoretest"
	"evac/internal/disk/replicastore"
	"evac/internal/network/linksched"
)

const (
	// requestTimeout bounds a request that must succeed, and waitTimeout the command "await".
	requestTimeout = time.Minute
	waitTimeout    = 5 * time.Minute
)

// runCommand runs the commands of every kind. Each function returns false for a name that it does not know.
func (r *scenarioRun) runCommand(name string, arguments []string) {
	for _, run := range []func(string, []string) bool{r.runClusterCommand, r.runDiskCommand, r.runStoreCommand, r.runSnapshotCommand, r.runRequestCommand, r.runRecoveryCommand, r.runHostCommand} {
		if run(name, arguments) {
			return
		}
	}
	r.failf("there is no command %q", name)
}

func (r *scenarioRun) runClusterCommand(name string, arguments []string) bool {
	switch name {
	case "cluster": // HOST_COUNT SETTING[=VALUE]...; disk 0 is on the first three hosts
		r.runCommand("set", arguments[1:])
		if _, hasStore := r.settings["store"]; hasStore {
			r.bucket = objectstoretest.NewBucket()
		}
		var names []string
		for index := range r.parseNumber(arguments[0]) {
			names = append(names, fmt.Sprint(index+1))
		}
		r.runCommand("start", slices.Concat(voterNames, names))
		r.runCommand("create", append([]string{"0", cmp.Or(r.settings["extents"], fmt.Sprint(defaultExtentCount))}, names[:min(3, len(names))]...))
	case "set": // SETTING[=VALUE]...
		for _, argument := range arguments {
			key, value, _ := strings.Cut(argument, "=")
			r.settings[key] = value
		}
	case "sleep": // DURATION
		time.Sleep(r.parseDuration(arguments[0]))
	case "repeat": // COUNT COMMAND...; commas separate several commands
		for range r.parseNumber(arguments[0]) {
			r.runScript(strings.ReplaceAll(strings.Join(arguments[1:], " "), ",", ";"))
		}
	case "each-disk": // COMMAND...; as above
		for _, disk := range slices.Sorted(maps.Keys(r.disks)) {
			r.runScript("use " + disk + ";" + strings.ReplaceAll(strings.Join(arguments, " "), ",", ";"))
		}
	case "within": // DURATION COMMAND...
		startTime := time.Now()
		if r.runCommand(arguments[1], arguments[2:]); time.Since(startTime) > r.parseDuration(arguments[0]) {
			r.failf("the command took %v", time.Since(startTime))
		}
	case "await": // CONDITION...
		r.waitUntilSuccess(func() error { return r.checkCondition(arguments[0], arguments[1:]) })
	case "require": // CONDITION...
		r.requireSuccess(r.checkCondition(arguments[0], arguments[1:]))
	case "block", "cut", "unblock": // HOST PEER...; "block" drops only what HOST sends
		for _, peer := range r.getHosts(arguments[1:]...) {
			if r.network.SetBlocked(r.hosts[arguments[0]].id, peer.id, name != "unblock"); name != "block" {
				r.network.SetBlocked(peer.id, r.hosts[arguments[0]].id, name == "cut")
			}
		}
	case "watch": // HOST...; the voters exchange heartbeats with them, as they would with other voters
		for _, voter := range r.getHosts(voterNames...) {
			for _, host := range r.getHosts(arguments...) {
				voter.config.Liveness.Watch(host.id)
			}
		}
	case "cut-leader": // HOST...
		for _, voter := range r.getHosts(voterNames...) {
			if _, info, _ := diskrecord.Type.GetLocal(voter.config.Groups, r.disk.id); info.IsLeader {
				r.runCommand("cut", append([]string{voter.name}, arguments...))
			}
		}
	case "occupy-uplink": // HOST; a migration takes it for a minute
		ctx, flow := r.newContext(time.Minute), r.hosts[arguments[0]].config.Transport.GetScheduler().NewFlow(linksched.Egress, 0, linksched.ClassMigration)
		go func() {
			for ctx.Err() == nil {
				select {
				case <-flow.RequestBytes(flow.GetLimits().QuantumBytes):
				case <-ctx.Done():
				}
			}
		}()
	case "latency": // MIN MAX
		r.network.SetLatency(r.parseDuration(arguments[0]), r.parseDuration(arguments[1]))
	case "heal":
		r.network.Heal()
	case "crash": // HOST...
		r.crashHosts(r.getHosts(arguments...))
	case "restart": // HOST...
		r.runCommand("crash", arguments)
		r.runCommand("start", arguments)
	case "notice": // DURATION HOST...; the duration 0s is a drain
		var deadline time.Time
		if duration := r.parseDuration(arguments[0]); duration > 0 {
			deadline = time.Now().Add(duration)
		}
		for _, host := range r.getHosts(arguments[1:]...) {
			host.config.Members.UpdateLocal(func(member *membership.Member) { member.Leaving = true })
			host.config.Liveness.SetLeaving(true, deadline)
			host.deadline = deadline
		}
	case "expire": // HOST...; they crash at the deadline of the first
		time.Sleep(time.Until(r.hosts[arguments[0]].deadline))
		r.runCommand("crash", arguments)
	case "move-files": // HOST NEW_HOST
		r.getHosts(arguments[1])[0].diskFS = r.hosts[arguments[0]].diskFS.CrashClone(vfs.CrashCloneCfg{})
	case "corrupt": // BLOCK HOST...
		for _, host := range r.getHosts(arguments[1:]...) {
			path, offset := r.findStoredBlock(host, r.parseNumber(arguments[0]))
			r.overwriteFile(host, path, []byte("corrupt"), offset)
		}
	case "slow-syncs": // DURATION HOST...; until "repair" or a crash
		for _, host := range r.getHosts(arguments[1:]...) {
			host.syncTime.Store(int64(r.parseDuration(arguments[0])))
		}
	case "bad-sector": // BLOCK HOST
		_, offset := r.findStoredBlock(r.hosts[arguments[1]], r.parseNumber(arguments[0]))
		r.hosts[arguments[1]].badSectorOffset.Store(offset)
	case "zero": // HOST PART...
		for _, part := range arguments[1:] {
			r.zeroPart(r.hosts[arguments[0]], part)
		}
	case "damage": // HOST FILE_PREFIX DAMAGE
		r.damageFile(r.hosts[arguments[0]], arguments[1], arguments[2])
	case "damage-journal": // HOST
		r.zeroLastWriteHeader(r.hosts[arguments[0]])
	case "leave-free": // EXTENT_COUNT HOST...; reserves the rest of the capacity
		for _, host := range r.getHosts(arguments[1:]...) {
			var err error
			usage := host.service.GetUsage()
			host.releaseSpace, err = host.service.ReserveSpace(usage.CapacityBytes - usage.UsedBytes - r.parseNumber(arguments[0])*extentBytes)
			r.requireSuccess(err)
		}
	default:
		return false
	}
	return true
}

// runHostCommand runs the commands whose arguments are hosts.
func (r *scenarioRun) runHostCommand(name string, arguments []string) bool {
	cloneFiles := func(files *vfs.MemFS) *vfs.MemFS { return files.CrashClone(vfs.CrashCloneCfg{}) }
	run, isKnown := map[string]func(*scenarioHost){
		"start":   r.startHost,
		"isolate": func(h *scenarioHost) { r.network.Isolate(h.id) },
		"cordon":  func(h *scenarioHost) { h.config.Members.UpdateLocal(func(m *membership.Member) { m.Cordoned = true }) },
		"save":    func(h *scenarioHost) { h.savedDiskFS, h.savedGroupFS = cloneFiles(h.diskFS), cloneFiles(h.groupFS) },
		// These three need a host that is down.
		"roll-back":        func(h *scenarioHost) { h.diskFS = cloneFiles(h.savedDiskFS) },
		"roll-back-groups": func(h *scenarioHost) { h.groupFS = cloneFiles(h.savedGroupFS) },
		"erase":            func(h *scenarioHost) { h.diskFS = vfs.NewCrashableMem() },
		// These last until "repair" or a crash.
		"fail-writes":   func(h *scenarioHost) { h.isFull.Store(true) },
		"fail-reads":    func(h *scenarioHost) { h.isUnreadable.Store(true) },
		"stall-syncs":   func(h *scenarioHost) { h.isStalled.Store(true) },
		"hang":          func(h *scenarioHost) { h.isHung.Store(true) },
		"repair":        (*scenarioHost).repairStorage,
		"release-space": func(h *scenarioHost) { h.releaseSpace() },
		// A host with paused fills still stores new entries. A restart resumes them.
		"pause-fills": func(h *scenarioHost) {
			r.requireSuccess(h.config.Failpoints.Configure(failpoint.DiskFill, &failpoint.Rule{MaxHold: 24 * time.Hour}))
		},
		"resume-fills": func(h *scenarioHost) { r.requireSuccess(h.config.Failpoints.Configure(failpoint.DiskFill, nil)) },
	}[name]
	if isKnown {
		for _, host := range r.getHosts(arguments...) {
			run(host)
		}
	}
	return isKnown
}

// runDiskCommand runs the requests. Every read fails the test if it returns a value that the acknowledgements exclude.
func (r *scenarioRun) runDiskCommand(name string, arguments []string) bool {
	d, observer := r.disk, r.getObserver().service
	getTimeout := func(defaultText string) time.Duration { return r.parseDuration(append(arguments, defaultText)[1]) }
	switch name {
	case "create": // DISK EXTENT_COUNT HOST...
		d = &scenarioDisk{id: r.parseDiskID(arguments[0]), savedBlocks: map[string][][]change{}}
		_, d.isRandom = r.settings["random-data"]
		if r.settings["kib-per-second"] != "" {
			d.isRandom = true // Compressed writes and objects would put no load on the link.
		}
		d.addBlocks(r.parseNumber(arguments[1]) * replicastore.ExtentBlockCount)
		r.requireSuccess(observer.CreateDisk(r.newContext(requestTimeout), d.id, d.getSizeBytes(), listHostIDs(r.getHosts(arguments[2:]...))))
		r.requireSuccess(r.getObserver().config.Groups.SetMembers(r.newContext(requestTimeout), d.id.GetGroup(ids.KindDisk), listHostIDs(r.getHosts(voterNames...))))
		r.disks[arguments[0]], r.disk = d, d
	case "use": // DISK
		r.disk = r.disks[arguments[0]]
	case "grow": // BLOCK_COUNT
		d.addBlocks(r.parseNumber(arguments[0]))
		r.requireSuccess(observer.GrowDisk(r.newContext(requestTimeout), d.id, d.getSizeBytes(), func() error { return nil }))
	case "delete":
		r.requireSuccess(observer.DeleteDisk(r.newContext(requestTimeout), d.id))
	case "begin-attach": // HOST
		r.beginAttachment(r.hosts[arguments[0]])
	case "attach": // HOST
		r.beginAttachment(r.hosts[arguments[0]])
		r.requireSuccess(d.device.WaitUntilReady(r.newContext(requestTimeout)))
	case "suspend": // as the source of a migration whose outcome is not decided
		d.device.Suspend()
	case "close":
		d.device.Close()
	case "write", "discard": // BLOCKS [TIMEOUT]
		r.requireSuccess(r.changeBlocks(d.device, arguments[0], name == "discard", getTimeout("1m")))
	case "try-write", "try-discard": // BLOCKS [TIMEOUT]; the request may stay in flight
		_ = r.changeBlocks(d.device, arguments[0], name == "try-discard", getTimeout("20ms"))
	case "failed-write": // BLOCKS [TIMEOUT]
		r.requireFailure(r.changeBlocks(d.device, arguments[0], false, getTimeout("20ms")))
	case "read", "try-read", "failed-read", "corrupt-read": // BLOCKS [TIMEOUT]
		first, end := r.parseBlocks(arguments[0])
		switch err := r.readBlocks(d.device, first, end, getTimeout("1m")); {
		case name == "read":
			r.requireSuccess(err)
		case name == "failed-read":
			r.requireFailure(err)
		case name == "corrupt-read" && !errors.Is(err, diskprotocol.ErrCorrupt):
			r.failf("the read returned %v, expected %v", err, diskprotocol.ErrCorrupt)
		}
	case "fenced": // the attachment before the last one can neither read nor write
		r.requireFailure(r.readBlocks(d.previous, 0, 1, 5*time.Second))
		r.requireFailure(d.previous.WriteAt(r.newContext(5*time.Second), slices.Repeat([]byte{0xff}, blockSize), 0))
	default:
		return false
	}
	return true
}

func (d *scenarioDisk) addBlocks(totalCount int64) {
	for int64(len(d.blocks)) < totalCount {
		d.blocks = append(d.blocks, []change{{}})
	}
}

func (r *scenarioRun) requireFailure(err error) {
	if err == nil {
		r.failf("the request succeeded, expected an error")
	}
}

func (r *scenarioRun) runStoreCommand(name string, arguments []string) bool {
	switch name {
	case "store": // healthy, down, throttling, damaging or a latency
		faults, isNamed := map[string]objectstoretest.Faults{
			"healthy": {}, "down": {IsDown: true}, "throttling": {ThrottleFraction: 1}, "damaging": {DamagesPuts: true},
		}[arguments[0]]
		if !isNamed {
			faults.Latency = r.parseDuration(arguments[0])
		}
		r.bucket.SetFaults(faults)
	case "checkpoint":
		_, err := r.getObserver().service.UploadCheckpoint(r.newContext(waitTimeout), r.disk.id)
		r.requireSuccess(err)
	case "interrupt-objects": // every read of the existing objects with blocks ends early
		for _, object := range r.bucket.ListObjects() {
			r.bucket.SetInterrupted(object.Name, strings.HasSuffix(object.Name, ".blocks"))
		}
	case "objects": // SUFFIX deleted|truncated|damaged [first|last]
		objects := slices.DeleteFunc(r.bucket.ListObjects(), func(object objectstore.ObjectInfo) bool { return !strings.HasSuffix(object.Name, arguments[0]) })
		for index, object := range objects {
			if len(arguments) == 2 || arguments[2] == "first" && index == 0 || arguments[2] == "last" && index == len(objects)-1 {
				r.bucket.EditObject(object.Name, func(data []byte) []byte {
					flipped := slices.Clone(data)
					flipped[len(data)/2] ^= 1
					return map[string][]byte{"truncated": data[:len(data)/2], "damaged": flipped}[arguments[1]]
				})
			}
		}
	default:
		return false
	}
	return true
}

func (r *scenarioRun) waitUntilSuccess(check func() error) {
	for delay, deadline := 10*time.Millisecond, time.Now().Add(waitTimeout); ; delay = min(delay*3/2, 5*time.Second) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			r.failf("timeout after %v: %v", waitTimeout, err)
		}
		time.Sleep(delay)
	}
}

// checkCondition returns nil if the condition holds. Those on the record only time the next fault.
func (r *scenarioRun) checkCondition(name string, arguments []string) error {
	switch name {
	case "copies": // COUNT
		return r.checkCopyCount(r.parseNumber(arguments[0]))
	case "stored": // BLOCKS HOST...
		first, end := r.parseBlocks(arguments[0])
		for _, host := range r.getHosts(arguments[1:]...) {
			if err := r.checkStoredBlocks(host, first, end); err != nil {
				return err
			}
		}
		return nil
	case "checkpointed":
		return r.checkCheckpoint(pinnedState{r.readRecord().Checkpoints.Latest, *r.disk})
	case "pinned": // ID
		return r.checkCheckpoint(r.pins[arguments[0]])
	case "collected": // the store has only the latest checkpoint
		return r.checkOnlyCheckpoint(r.readRecord().Checkpoints.Latest)
	case "only-pin": // ID; the store has nothing else
		return r.checkOnlyCheckpoint(r.pins[arguments[0]].checkpoint)
	case "staying-members": // COUNT; so many members of the log have no notice
		members := slices.DeleteFunc(slices.Clone(r.readRecord().Log.Members), func(member diskrecord.Member) bool {
			listed, _ := r.getObserver().config.Members.GetMember(member.Host)
			return listed.Leaving
		})
		if int64(len(members)) < r.parseNumber(arguments[0]) {
			return fmt.Errorf("only the members %v stay", members)
		}
		return nil
	case "lost", "available":
		if r.readRecord().Lost != (name == "lost") {
			return fmt.Errorf("the disk is not %s", name)
		}
		return nil
	case "empty": // HOST...
		for _, host := range r.getHosts(arguments...) {
			if slices.Contains(host.service.GetUsage().Replicas, r.disk.id) {
				return fmt.Errorf("host %s has a replica", host.name)
			}
		}
		return nil
	case "within-capacity": // HOST
		if usage := r.hosts[arguments[0]].service.GetUsage(); usage.UsedBytes > usage.CapacityBytes {
			return fmt.Errorf("host %s uses %d of %d bytes", arguments[0], usage.UsedBytes, usage.CapacityBytes)
		}
		return nil
	case "received": // BLOCK_COUNT HOST
		if count := r.hosts[arguments[1]].service.GetUsage().CopiedBytes / blockSize; count < r.parseNumber(arguments[0]) {
			return fmt.Errorf("host %s has received %d blocks", arguments[1], count)
		}
		return nil
	}
	for _, host := range r.getHosts(arguments...) {
		record := r.readRecord()
		isTrue, isKnown := map[string]bool{
			"listed": record.HasReplica(host.id), "unlisted": !record.HasReplica(host.id), "member": record.Log.HasMember(host.id), "nonmember": !record.Log.HasMember(host.id),
			"omitted":  !record.HasReplica(host.id) && !slices.Contains(record.FormerHosts, host.id),
			"complete": slices.Contains(record.ListCompleteHosts(), host.id),
		}[name]
		if !isKnown {
			r.failf("there is no condition %q", name)
		} else if !isTrue {
			return fmt.Errorf("host %s is not %s", host.name, name)
		}
	}
	return nil
}
