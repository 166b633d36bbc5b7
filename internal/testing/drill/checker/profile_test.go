package checker

import (
	"math"
	"slices"
	"testing"
	"time"

	"evac/internal/testing/drill/history"
)

func requireNumbers(t *testing.T, pairs map[string][2]float64) {
	t.Helper()
	for name, pair := range pairs {
		if math.Abs(pair[0]-pair[1]) > 0.005 {
			t.Errorf("%s is %.3f, expected %.3f", name, pair[0], pair[1])
		}
	}
}

func findSpread(spreads []Spread, name string) Spread {
	return spreads[slices.IndexFunc(spreads, func(spread Spread) bool { return spread.Name == name })]
}

// newProfiledRun adds to newTestRun that host a computes for a quarter of the time, waits for a CPU for a tenth, and is
// blocked from 4 to 5 s. Its last disk replica leaves at 6 s, and its last vote at 7 s.
func newProfiledRun() *testRun {
	r := newTestRun()
	for index := range r.HostStatuses {
		if status := &r.HostStatuses[index]; status.Host == "a" {
			status.UnderNotice = status.Time >= convertSeconds(0.2)
			if status.Time < convertSeconds(6) {
				status.DiskReplicas = []string{testVM}
			}
			if status.Time < convertSeconds(7) {
				status.RaftReplicaCount = 3
			}
			for index := range status.Migrations {
				status.Migrations[index].Phase = phasePrecopy
			}
		}
	}
	for index := range r.HostUsages {
		usage := &r.HostUsages[index]
		usage.Agent = history.AgentActivity{
			CPUTime: usage.Time.Sub(0) / 4, RunQueueTime: usage.Time.Sub(0) / 10, IsBlocked: usage.Time > convertSeconds(4) && usage.Time <= convertSeconds(5),
		}
	}
	return r
}

func TestProfileDividesTheTimeOfARevokedHost(t *testing.T) {
	profile := newProfiledRun().checkHistory().Profile
	wave, host := profile.Wave, profile.Wave.Hosts[0]
	const idle = 1 - 0.25 - 0.1
	requireNumbers(t, map[string][2]float64{
		"moved": {wave.Moved.Seconds, 3}, "link limit": {wave.Moved.LinkLimitSeconds, 2}, "released": {wave.Released.Seconds, 8}, "cold limit": {wave.ColdLimitSeconds, 2},
		"notice seen": {host.NoticeSeenSeconds, 0.2}, "first transfer": {*host.FirstTransferSeconds, 1.1}, "disks": {host.DisksSeconds, 6}, "votes": {host.VotesSeconds, 7},
		"total": {host.Shares.GetTotal(), 8}, "total while moving": {host.MovingShares.GetTotal(), 3},
		"sending": {host.Shares.Sending, 2}, "computing": {host.Shares.Computing, 6 * 0.25}, "run queue": {host.Shares.WaitingForCPU, 6 * 0.1}, "disk": {host.Shares.Disk, idle},
		"waiting for disks": {host.Shares.Waiting["disk replicas to leave"], 2 * idle}, "waiting for votes": {host.Shares.Waiting["votes to leave"], idle},
		"waiting for a start": {host.Shares.Waiting["a migration to start"], 0.8 * idle},
		"queued":              {findSpread(profile.MigrationSteps, "queued, from the notice").P50, 1100}, "precopy": {findSpread(profile.MigrationSteps, phasePrecopy).P50, 1900},
	})
}

func TestProfileCoversTheLargestWave(t *testing.T) {
	r := newProfiledRun()
	for _, host := range []string{"c", "d"} {
		r.Add(history.Fault{Time: convertSeconds(20), Action: history.ActionRevoke, Host: host, Deadline: convertSeconds(25)})
	}
	if wave := r.checkHistory().Profile.Wave; len(wave.Hosts) != 2 || wave.UnreleasedHostCount != 2 || wave.StartAtSeconds != 20 {
		t.Errorf("the wave has %d hosts, %d unreleased, from %g s, expected 2 unreleased ones from 20 s", len(wave.Hosts), wave.UnreleasedHostCount, wave.StartAtSeconds)
	}
}

func TestProfileIgnoresRepairsAfterTheWave(t *testing.T) {
	r := newProfiledRun()
	for second, degraded := range map[float64][]string{1: {"x", "y"}, 5: {"y"}, 9: {"y", "z"}, 12: {"z"}, 15: {"x"}, 20: nil} {
		r.Add(history.ClusterStatus{Time: convertSeconds(second), DegradedDisks: degraded})
	}
	if spread := findSpread(r.checkHistory().Profile.Phases, "Redundancy of a VM restored, from the first notice"); spread.Count != 2 || spread.P50 != 5 || spread.Max != 12 {
		t.Errorf("the repairs are %+v, expected one after 5 s and one after 12 s", spread)
	}
}

// Machine 1 has 4 CPUs, of which 1 is busy before time 0 and 2.5 afterwards. Its clock is unrelated to the history's.
func TestProfileMeasuresMachinesAndGateways(t *testing.T) {
	r := newProfiledRun()
	r.Add(history.Phase{Time: convertSeconds(-8), Name: history.PhaseWarmup}, history.Machine{}, history.Machine{Index: 1, Nodes: []string{"a"}})
	for second := -8; second <= 40; second++ {
		elapsed, loaded := time.Duration(second+8)*time.Second, time.Duration(max(second, 0))*time.Second
		r.Add(history.MachineSample{
			Time: convertSeconds(float64(second)), MachineIndex: 1, Clock: time.Hour + elapsed, BusyTime: elapsed + loaded*3/2, IdleTime: 3*elapsed - loaded*3/2,
			CPUPressure: loaded / 5, RoleCPUTimes: map[string]time.Duration{history.RoleAgents: 2 * loaded},
			Gateways: []history.GatewaySample{{Name: "gateway-0", DatagramCount: 100*int64(second+8) + 200*int64(max(second, 0))}},
		})
	}
	profile := r.checkHistory().Profile
	load, gateway := profile.Machines[1].Load, profile.Gateways[0]
	requireNumbers(t, map[string][2]float64{
		"busy": {load.Busy, 2.5 / 4}, "quiet busy": {profile.Machines[1].QuietLoad.Busy, 0.25}, "pressure": {load.CPUPressure, 0.2},
		"agents": {load.RoleCores[history.RoleAgents], 2}, "outside": {load.RoleCores[RoleOutside], 0.5}, "CPU limit": {profile.Wave.Released.CPULimitSeconds, 8 * 1.5 / 3},
		"datagrams": {gateway.Load.DatagramsPerSecond, 300}, "quiet datagrams": {gateway.QuietLoad.DatagramsPerSecond, 100},
		"host's machine": {float64(profile.Wave.Hosts[0].MachineIndex), 1},
	})
}

func TestLogsAreMergedBySeverityAndMessage(t *testing.T) {
	r := newTestRun()
	r.Add(history.LogMessage{Level: "WARN", Message: "late", LineCount: 2}, history.LogMessage{Level: "ERROR", Message: "failed", LineCount: 1},
		history.LogMessage{MachineIndex: 3, Level: "WARN", Message: "late", LineCount: 5})
	if logs := r.checkHistory().Logs; len(logs) != 2 || logs[0].Message != "failed" || logs[1].LineCount != 7 || logs[1].MachineLineCounts[3] != 5 {
		t.Errorf("the logs are %+v", logs)
	}
}
