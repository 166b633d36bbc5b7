package checker

import (
	"fmt"
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

const (
	testVM       = "lobby-0"
	testAddress  = "10.200.0.2"
	testMemory   = 16 << 20
	testLinkRate = 4 << 20
	testOrigin   = history.Time(1000 * time.Second)
)

// convertSeconds returns the time that lies seconds after the scenario's time 0.
func convertSeconds(seconds float64) history.Time {
	return testOrigin.Add(time.Duration(seconds * float64(time.Second)).Round(time.Microsecond))
}

// testRun is a passing history that tests edit. Host a gets a notice of 30 s at time 0. Its one VM
// migrates to host b from 1 s to 3 s, with a pause of 50 ms at 2 s. Host a is gone at 10 s, and the
// final state is taken at 40 s.
type testRun struct {
	*history.History
	requests []history.Request
}

func newTestRun() *testRun {
	r := &testRun{History: &history.History{Complete: true}}
	r.Add(
		history.Scenario{Name: "test", Scale: 256, GroupSize: 3},
		history.Phase{Time: convertSeconds(0), Name: history.PhaseStart}, history.Phase{Time: convertSeconds(40), Name: history.PhaseEnd},
		history.Create{Start: convertSeconds(-9), End: convertSeconds(-8), VM: testVM, Group: "lobby", MemoryBytes: testMemory, Outcome: history.CreateAccepted},
		history.Client{VM: testVM, Address: testAddress, SeededBlockCount: 10},
		history.Fault{Time: convertSeconds(0), Action: history.ActionRevoke, Host: "a", Deadline: convertSeconds(30)},
		history.HostGone{Time: convertSeconds(10), Host: "a", Early: true},
		history.Event{Time: convertSeconds(2), Type: eventMigrated, VM: testVM, PreviousHost: "a", Host: "b", Epoch: 2},
		history.Connection{VM: testVM, ID: 1, Opened: convertSeconds(-5), LastReply: convertSeconds(41), Ended: convertSeconds(41), BootID: 1, End: history.EndClosed},
		history.Connection{VM: testVM, ID: 2, Opened: convertSeconds(0), LastReply: convertSeconds(5), Ended: convertSeconds(5), BootID: 1, End: history.EndClosed},
		history.Verification{VM: testVM, Sent: convertSeconds(41), Replied: convertSeconds(41.1), BootID: 1, Epoch: 2, Final: true},
		history.DiskOperation{VM: testVM, Write: true, Block: 3, Value: 1, Scheduled: convertSeconds(1), Sent: convertSeconds(1.001), Ended: convertSeconds(1.005)},
		history.DiskOperation{VM: testVM, Block: 3, Value: 1, Sent: convertSeconds(41), Ended: convertSeconds(41.1), Final: true},
		history.SeedCheck{VM: testVM, BlockCount: 10, Expected: "1", Actual: "1"},
		history.Capture{Flows: []history.PacketFlow{
			{Address: testAddress, Identification: 1, Last: convertSeconds(2), PacketCount: 5},
			{Address: testAddress, Identification: 2, First: convertSeconds(2.001), Last: convertSeconds(41), PacketCount: 5},
		}},
	)
	r.addHosts()
	r.addClientRecords()
	return r
}

func (r *testRun) addHosts() {
	holders := []string{"b", "c", "d"}
	vm := history.VMStatus{Name: testVM, ID: "01", State: stateRunning, Host: "b", Epoch: 2, MemoryBytes: testMemory, DiskBytes: 1 << 20}
	for _, kind := range []string{"vm", "disk", "address"} {
		vm.Groups = append(vm.Groups, history.Group{Kind: kind, Voters: slices.Clone(holders)})
	}
	final := history.FinalState{Time: convertSeconds(40), Cluster: history.ClusterStatus{Time: convertSeconds(40)}}
	for _, name := range []string{"a", "b", "c", "d"} {
		r.Add(history.Host{Name: name, MemoryBytes: 2 * testMemory, DiskBytes: 1 << 30, LinkBytesPerSecond: testLinkRate})
		var status history.HostStatus
		var usage history.HostUsage
		for tenth := -100; tenth < 400 && (name != "a" || tenth < 100); tenth++ {
			now := convertSeconds(float64(tenth) / 10)
			status = history.HostStatus{Time: now, Host: name, State: hostStateReady, MemoryBytes: 2 * testMemory, DiskBytes: 1 << 30}
			usage = history.HostUsage{Time: now, Host: name}
			if name == "a" {
				status.VMsEvacuated, status.Released = tenth >= 30, tenth >= 80
				status.Counters.StandbyBytes = int64(min(tenth+100, 50)) * 1000
				status.Counters.MigrationBytes = int64(min(max(tenth-10, 0), 20)) * testLinkRate / 10
				usage.SentBytes = status.Counters.MigrationBytes
				if tenth > 10 && tenth < 30 {
					status.Migrations = []history.Migration{{VM: testVM, Source: "a", Target: "b", Epoch: 2}}
				}
			} else {
				status.DiskReplicas, status.RaftReplicaCount = []string{testVM}, 3
			}
			if name == "b" && tenth > 10 {
				status.Instances, status.MemoryUsedBytes = []history.Instance{{VM: testVM, Epoch: 2, MemoryBytes: testMemory, Running: true}}, testMemory
				usage.Guests = []history.GuestProcess{{PID: 1, MemoryBytes: testMemory}}
			}
			r.Add(status, usage)
		}
		if name != "a" {
			vm.DiskReplicas = append(vm.DiskReplicas, history.DiskReplica{Host: name, Complete: true})
			final.Hosts, final.Usages = append(final.Hosts, status), append(final.Usages, usage)
		}
	}
	final.VMs = []history.VMStatus{vm}
	r.Add(final)
}

func (r *testRun) addClientRecords() {
	// getReply returns the time and epoch of the reply to a request that is sent at seconds.
	getReply := func(seconds float64) (history.Time, uint64) {
		if seconds <= 2 {
			return convertSeconds(seconds + 0.001), 1
		}
		return convertSeconds(max(seconds, 2.05) + 0.001), 2
	}
	addRequest := func(kind history.RequestKind, connection, count uint64, seconds float64) {
		ended, epoch := getReply(seconds)
		r.requests = append(r.requests, history.Request{
			Connection: connection, Kind: kind, Scheduled: convertSeconds(seconds), Sent: convertSeconds(seconds), Ended: ended,
			Expected: count, Actual: count, BootID: 1, Epoch: epoch,
		})
	}
	addRequest(history.KindCounter, 1, 1, 1)
	addRequest(history.KindLoad, 1, 1, 2.02)
	for index := range 500 {
		addRequest(history.KindProbe, 2, uint64(index+1), float64(index)/100)
	}
	for second := -5; second <= 41; second++ {
		replied, epoch := getReply(float64(second))
		r.Add(history.GuestSample{
			VM: testVM, Sent: convertSeconds(float64(second)), Replied: replied, BootID: 1, Epoch: epoch, Host: fmt.Sprintf("%c", 'a'+epoch-1),
			NonZeroBytes: 8 << 20, PageWrites: int64(75 * second), PageWritesRequested: int64(100 * second),
		})
	}
}

func (r *testRun) addFault(seconds float64, action, host string) {
	r.Add(history.Fault{Time: convertSeconds(seconds), Action: action, Host: host})
}

// stopVM removes everything that clients saw after seconds, and breaks the open connections.
func (r *testRun) stopVM(seconds float64) {
	end := convertSeconds(seconds)
	r.GuestSamples = slices.DeleteFunc(r.GuestSamples, func(sample history.GuestSample) bool { return sample.Sent > end })
	r.requests = slices.DeleteFunc(r.requests, func(request history.Request) bool { return request.Sent > end })
	for index := range r.Connections {
		if connection := &r.Connections[index]; connection.Ended > end {
			connection.End, connection.LastReply = history.EndBroken, end
		}
	}
	r.Captures[0].Flows[1].Last, r.Verifications = end, nil
}

// restartVM stops the VM, and has it answer from host b under epoch 3 and boot ID 2 at startSeconds.
func (r *testRun) restartVM(stopSeconds, startSeconds float64) {
	r.stopVM(stopSeconds)
	for _, replied := range []history.Time{convertSeconds(startSeconds), convertSeconds(41)} {
		r.Add(history.GuestSample{VM: testVM, Sent: replied, Replied: replied, BootID: 2, Epoch: 3, Host: "b"})
	}
	r.Add(
		history.Event{Time: convertSeconds(startSeconds), Type: "restarted", VM: testVM, Cause: "host_failure", Epoch: 3, BootID: history.BootID(2).String()},
		history.Verification{VM: testVM, BootID: 2, Epoch: 3, Final: true},
	)
	r.Captures[0].Flows = append(r.Captures[0].Flows, history.PacketFlow{Address: testAddress, Identification: 3, First: convertSeconds(startSeconds), Last: convertSeconds(41)})
	r.Final.VMs[0].Epoch, r.Final.Hosts[0].Instances[0].Epoch = 3, 3
}

// cancelMigration leaves the VM on host a, which stays until its deadline.
func (r *testRun) cancelMigration() {
	r.Events, r.HostsGone[0] = nil, history.HostGone{Time: convertSeconds(30), Host: "a"}
	for index := range r.GuestSamples {
		r.GuestSamples[index].Epoch, r.GuestSamples[index].Host = 1, "a"
	}
	for index := range r.requests {
		r.requests[index].Epoch = 1
	}
}

func (r *testRun) checkHistory() *Result {
	r.RequestBatches = append(r.RequestBatches, history.NewRequestBatch(testVM, r.requests))
	return Check(r.History)
}
