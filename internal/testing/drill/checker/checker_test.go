package checker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/drill/history"
)

func addRefusal(r *testRun, seconds float64, memoryBytes int64) {
	r.Add(history.Create{Start: convertSeconds(seconds), End: convertSeconds(seconds + 0.5), VM: "launch-0", MemoryBytes: memoryBytes, Outcome: history.CreateRefused})
}

func breakConnection(r *testRun, lastReplySeconds float64) {
	r.Add(history.Connection{VM: testVM, ID: 9, BootID: 1, LastReply: convertSeconds(lastReplySeconds), Ended: convertSeconds(25), End: history.EndBroken})
}

// loseDisk ends the run with the VM down after a crash of its owner, which holds a replica.
func loseDisk(r *testRun) {
	r.addFault(20, history.ActionCrash, "b")
	r.stopVM(20)
	r.DiskOperations, r.SeedChecks = r.DiskOperations[:1], nil
	r.Final.VMs[0].State, r.Final.Usages[0].Guests = stateDiskLost, nil
	r.Final.Hosts[0].Instances, r.Final.Hosts[0].MemoryUsedBytes = nil, 0
}

func TestPlantedFaultViolatesItsPromise(t *testing.T) {
	for _, test := range []struct {
		promise, text string
		plantFault    func(r *testRun)
	}{
		{PromiseDurability, "returned the initial content, although value 1", func(r *testRun) { r.DiskOperations[1].Value = 0 }},
		{PromiseDurability, "had not been written", func(r *testRun) { r.DiskOperations[1].Value = 7 }},
		{PromiseDurability, "nobody wrote", func(r *testRun) { r.DiskOperations[1].Corrupt = "torn" }},
		{PromiseDurability, "no successful final read", func(r *testRun) { r.DiskOperations[1].Error = "I/O error" }},
		{PromiseDurability, "returned value 1, although value 2", func(r *testRun) {
			r.Add(history.DiskOperation{VM: testVM, Write: true, Block: 3, Value: 2, Sent: convertSeconds(5), Ended: convertSeconds(6), Error: "reset"},
				history.DiskOperation{VM: testVM, Block: 3, Value: 2, Sent: convertSeconds(7), Ended: convertSeconds(8)})
		}},
		{PromiseDurability, `expected "1"`, func(r *testRun) { r.SeedChecks[0].Actual = "2" }},
		{PromiseDurability, "0 of 10 seeded blocks", func(r *testRun) { r.SeedChecks = nil }},
		{PromiseDurability, "within the budget", loseDisk},

		{PromiseOneWriter, "served under epoch 1", func(r *testRun) { r.requests[400].Epoch = 1 }},
		{PromiseOneWriter, "a packet of epoch 1", func(r *testRun) { r.Captures[0].Flows[0].Last = convertSeconds(2.1) }},
		{PromiseOneWriter, "a packet of epoch 1 passed", func(r *testRun) {
			r.Captures[0].Flows[0].Last = convertSeconds(2.2)
			r.Clocks = []history.Clock{{First: history.ClockSample{RoundTrip: 300 * time.Millisecond}}}
		}},
		{PromiseOneWriter, "but one of epoch 2 had passed", func(r *testRun) { r.Captures[0].Flows[1].First = convertSeconds(1.999) }},
		{PromiseOneWriter, "has no packet", func(r *testRun) { r.Captures = nil }},
		{PromiseOneWriter, "missed 3 packets", func(r *testRun) { r.Captures[0].DroppedCount = 3 }},

		{PromiseConnections, "executed as number 2", func(r *testRun) { r.requests[1].Actual++ }},
		{PromiseConnections, "wrong payload", func(r *testRun) { r.requests[1].Outcome = history.OutcomeWrongReply }},
		{PromiseConnections, "across a migration", func(r *testRun) { breakConnection(r, -1) }},
		{PromiseConnections, "was garbled", func(r *testRun) { r.Connections[0].End = history.EndGarbled }},
		{PromiseConnections, "how 1 connections ended", func(r *testRun) { r.Connections = r.Connections[:1] }},
		{PromiseConnections, "no connection was checked", func(r *testRun) { r.Connections = nil }},

		{PromiseMemory, "ERR page 7", func(r *testRun) { r.Verifications[0].Error = "ERR page 7" }},
		{PromiseMemory, "never verified", func(r *testRun) { r.Verifications = nil }},
		{PromiseMemory, "never verified", func(r *testRun) { r.Verifications[0].Epoch = 1 }},
		{PromiseMemory, "returned 0", func(r *testRun) { r.requests[0].Actual = 0 }},
		{PromiseMemory, "no counter", func(r *testRun) { r.requests = r.requests[1:] }},
		{PromiseMemory, "boot ID on connection 2 changed", func(r *testRun) { r.requests[400].BootID = 5 }},

		{PromiseRestart, "does not answer", loseDisk},
		{PromiseRestart, "no event", func(r *testRun) { r.restartVM(20, 25); r.Events[1].Cause = "" }},
		{PromiseRestart, "no event", func(r *testRun) { r.restartVM(20, 25); r.Events[1].Time = 0 }},
		{PromiseRestart, "reported as live", func(r *testRun) { r.restartVM(20, 25); r.Events[1].Type = eventMigrated }},
		{PromiseRestart, "its old connection", func(r *testRun) { r.restartVM(20, 25); r.Connections[0].End = history.EndUnresponsive }},
		{PromiseRestart, "VM other answered", func(r *testRun) { r.GuestSamples[9].Name = "other" }},

		{PromiseNoBystanders, "no host serving it", func(r *testRun) { r.addFault(20, history.ActionCrash, "c"); r.restartVM(20, 25) }},
		{PromiseNoBystanders, "no host serving it", func(r *testRun) { r.addFault(4, history.ActionCrash, "a"); r.restartVM(5, 9) }},
		{PromiseNoBystanders, "no host serving it", func(r *testRun) { r.cancelMigration(); r.restartVM(6, 8) }},
		{PromiseNoBystanders, "no host serving it", func(r *testRun) {
			r.cancelMigration()
			r.HostStatuses[125].Migrations[0].Phase = phasePrecopy
			r.addFault(2, history.ActionCrash, "b")
			r.restartVM(3, 8)
		}},
		{PromiseNoBystanders, "connection 9", func(r *testRun) { breakConnection(r, 20) }},

		{PromiseCapacity, "running and arriving", func(r *testRun) { r.HostStatuses[5].MemoryUsedBytes = 1 << 30 }},
		{PromiseCapacity, "guest processes", func(r *testRun) { r.HostUsages[5].Guests = []history.GuestProcess{{MemoryBytes: 1 << 30}} }},
		{PromiseCapacity, "memory of VMs and resident standby copies", func(r *testRun) { r.HostStatuses[5].MemoryStandbyBytes = 1 << 30 }},
		{PromiseCapacity, "allocated memory of guests and resident", func(r *testRun) { r.HostUsages[5].MemoryFileBytes = 1 << 30 }},
		{PromiseCapacity, "reserved disk", func(r *testRun) { r.HostStatuses[5].DiskUsedBytes = 2 << 30 }},
		{PromiseCapacity, "standby files", func(r *testRun) { r.HostUsages[5].FileBytes = 2 << 30 }},
		{PromiseCapacity, "0 usage samples", func(r *testRun) { r.HostUsages = nil }},
		{PromiseCapacity, "describes no host", func(r *testRun) { r.Hosts = nil }},
		{PromiseCapacity, "took 11s", func(r *testRun) { r.Creates[0].Start = convertSeconds(-19) }},
		{PromiseCapacity, "neither accepted nor refused", func(r *testRun) { r.Creates[0].Outcome = history.CreateFailed }},
		{PromiseCapacity, "beside its reserve", func(r *testRun) { addRefusal(r, -5, testMemory) }},
		{PromiseCapacity, "holds memory or disk", func(r *testRun) { addRefusal(r, 1, testMemory); r.Final.Hosts[1].DiskReplicas[0] = "launch-0" }},
		{PromiseCapacity, "exists in state", func(r *testRun) { r.Creates[0].Outcome = history.CreateRefused }},

		{PromiseConvergence, "no final state", func(r *testRun) { r.Final = nil }},
		{PromiseConvergence, "a query failed", func(r *testRun) { r.Final.Errors = []string{"timeout"} }},
		{PromiseConvergence, "missing from the final state", func(r *testRun) { r.Final.VMs = nil }},
		{PromiseConvergence, "instance of the unknown VM", func(r *testRun) { r.Final.VMs = nil }},
		{PromiseConvergence, "is pending", func(r *testRun) { r.Final.VMs[0].State = statePending }},
		{PromiseConvergence, "instances on [b c]", func(r *testRun) { r.Final.Hosts[1].Instances = r.Final.Hosts[0].Instances }},
		{PromiseConvergence, "answers from host b", func(r *testRun) { r.Final.VMs[0].Host = "c" }},
		{PromiseConvergence, "recorded epoch 3", func(r *testRun) { r.Final.VMs[0].Epoch = 3 }},
		{PromiseConvergence, "1 guest processes", func(r *testRun) { r.Final.Usages[1].Guests = r.Final.Usages[0].Guests }},
		{PromiseConvergence, "were not listed", func(r *testRun) { r.Final.Usages = nil }},
		{PromiseConvergence, "memory as used", func(r *testRun) { r.Final.Hosts[1].MemoryUsedBytes = 1 }},
		{PromiseConvergence, "no record names", func(r *testRun) { r.Final.Hosts[1].DiskReplicas = []string{testVM, "02"} }},
		{PromiseConvergence, "standby copy", func(r *testRun) { r.Final.Hosts[1].StandbyCopies = []string{"02"} }},
		{PromiseConvergence, "4 Raft replicas", func(r *testRun) { r.Final.Hosts[1].RaftReplicaCount++ }},
		{PromiseConvergence, "still migrates", func(r *testRun) { r.Final.Hosts[1].Migrations = []history.Migration{{}} }},
		{PromiseConvergence, "2 of them usable", func(r *testRun) { r.Final.VMs[0].Groups[1].Voters[2] = "a" }},
		{PromiseConvergence, "no address group", func(r *testRun) { r.Final.VMs[0].Groups = r.Final.VMs[0].Groups[:2] }},
		{PromiseConvergence, "hold 2 complete", func(r *testRun) { r.Final.VMs[0].DiskReplicas[0].Complete = false }},
		{PromiseConvergence, "hold 2 complete", func(r *testRun) { r.Final.Hosts[2].DiskReplicas = nil }},
		{PromiseConvergence, "1 degraded catalog", func(r *testRun) { r.Final.Cluster.DegradedCatalogShardCount = 1 }},

		{PromiseEvidence, "no trailer", func(r *testRun) { r.Complete = false }},
		{PromiseEvidence, "no scenario", func(r *testRun) { r.Scenario = nil }},
		{PromiseEvidence, `phase "end"`, func(r *testRun) { r.Phases = r.Phases[:1] }},
		{PromiseEvidence, "no VM was put under load", func(r *testRun) { r.Clients, r.Creates = nil, nil }},
		{PromiseEvidence, "no client drove it", func(r *testRun) { r.Clients = nil }},
		{PromiseEvidence, "out of descriptors", func(r *testRun) { r.Add(history.LoadError{Message: "out of descriptors"}) }},
		{PromiseEvidence, "invalid varint", func(r *testRun) { r.Add(history.RequestBatch{VM: testVM, Data: []byte{0}}) }},
		{PromiseEvidence, "unknown action", func(r *testRun) { r.addFault(1, "other", "a") }},
		{PromiseEvidence, "both sides of the cutover", func(r *testRun) { r.requests = r.requests[:150] }},
		{PromiseEvidence, "both sides of the cutover", func(r *testRun) { r.requests = slices.Delete(r.requests, 2, 250) }},
		{PromiseEvidence, "interfaces count", func(r *testRun) { r.HostUsages[199].SentBytes = 1 << 30 }},
		{PromiseEvidence, "interfaces count", func(r *testRun) { r.HostStatuses[199].Counters.ControlBytes = 1 << 30 }},
	} {
		t.Run(test.promise+"/"+test.text, func(t *testing.T) {
			r := newTestRun()
			test.plantFault(r)
			result := r.checkHistory()
			if result.Passed || !slices.ContainsFunc(result.Violations, func(violation string) bool {
				return strings.HasPrefix(violation, test.promise+": ") && strings.Contains(violation, test.text)
			}) {
				t.Errorf("passed is %t with violations %q", result.Passed, result.Violations)
			}
		})
	}
}

func TestPermittedOutcomePasses(t *testing.T) {
	for name, edit := range map[string]func(r *testRun){
		"live migration":          func(*testRun) {},
		"migration between polls": func(r *testRun) { clearPolledMigrations(r); r.Events = nil },
		"restart after a crash":   func(r *testRun) { r.addFault(20, history.ActionCrash, "b"); r.restartVM(20, 25) },
		"restart after a healed partition": func(r *testRun) {
			r.addFault(15, history.ActionPartition, "b")
			r.addFault(19, history.ActionHeal, "b")
			r.restartVM(20, 25)
		},
		"source crash during post-copy":  func(r *testRun) { r.addFault(2.5, history.ActionCrash, "a"); r.restartVM(6, 9) },
		"eviction ahead of the deadline": func(r *testRun) { r.cancelMigration(); r.restartVM(28, 29) },
		"break on a frozen host":         func(r *testRun) { r.addFault(21, history.ActionPause, "b"); breakConnection(r, 20) },
		"packet within the clock error": func(r *testRun) {
			r.Captures[0].Flows[0].Last = convertSeconds(2.1)
			r.Clocks = []history.Clock{{First: history.ClockSample{RoundTrip: 100 * time.Millisecond}}}
		},
		"unacknowledged write is lost": func(r *testRun) { r.DiskOperations[0].Error, r.DiskOperations[1].Value = "reset", 0 },
		"unacknowledged write stays":   func(r *testRun) { r.DiskOperations[0].Error = "reset" },
		"refusal during an evacuation": func(r *testRun) { addRefusal(r, 1, testMemory) },
		"refusal without room":         func(r *testRun) { addRefusal(r, -5, 3*testMemory) },
		"disk lost past the budget":    func(r *testRun) { loseDisk(r); r.addFault(21, history.ActionCrash, "c") },
		"disk too large for the notice": func(r *testRun) {
			loseDisk(r)
			r.Clients[0].SeededBlockCount = 1 << 20
			for _, host := range []string{"c", "d"} {
				r.Add(history.Fault{Time: convertSeconds(20.5), Action: history.ActionRevoke, Host: host, Deadline: convertSeconds(22)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newTestRun()
			edit(r)
			if result := r.checkHistory(); !result.Passed {
				t.Errorf("violations are %q, failed expectations %q", result.Violations, result.FailedExpectations)
			}
		})
	}
}

func clearPolledMigrations(r *testRun) {
	for index := range r.HostStatuses {
		r.HostStatuses[index].Migrations = nil
	}
}

func TestEmptyHistoryAndUntestedEventFail(t *testing.T) {
	if Check(&history.History{}).Passed {
		t.Error("an empty history passed")
	}
	r := newTestRun()
	r.Add(history.Untested{Description: "no host matched"})
	if result := r.checkHistory(); result.Passed || len(result.Untested) != 1 || len(result.Violations) != 0 {
		t.Errorf("passed is %t with untested events %q and violations %q", result.Passed, result.Untested, result.Violations)
	}
}
