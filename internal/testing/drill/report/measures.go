package report

import (
	"fmt"
	"slices"
	"strings"

	"evac/internal/base/units"
	"evac/internal/testing/drill/checker"
)

const notMeasured = "not measured"

// measure is one row of the summary that the terminal verdict and the HTML page share.
type measure struct{ Name, Value, Detail string }

func formatOptional(format string, value *float64) string {
	if value == nil {
		return notMeasured
	}
	return fmt.Sprintf(format, *value)
}

func describeDistribution(name string, distribution checker.Distribution, samples string) measure {
	if distribution.Count == 0 {
		return measure{Name: name, Value: notMeasured}
	}
	return measure{name, fmt.Sprintf("%.1f ms", distribution.P99), fmt.Sprintf("p50 %.1f ms, max %.1f ms, %d %s", distribution.P50, distribution.Max, distribution.Count, samples)}
}

// describeUndisturbedPause is not measured if it has the same samples as the pause.
func describeUndisturbedPause(r *checker.Result) measure {
	const name = "Undisturbed pause p99"
	spread := r.Profile.UndisturbedPause
	if spread.Count == r.PauseMS.Count {
		return measure{Name: name, Value: notMeasured}
	}
	return describeDistribution(name, spread.Distribution,
		fmt.Sprintf("migrations whose machines lost under %s of their CPU time, p90 %.1f ms", formatPercent(checker.MaxUndisturbedStolenFraction), spread.P90))
}

func describeRun(r *checker.Result) string {
	standby := "off"
	if r.Standby {
		standby = "on"
	}
	description := fmt.Sprintf("%d hosts, %d VMs, scale 1/%d, seed %d, standby %s", r.Counts.Hosts, r.Counts.VMs, r.Scale, r.Seed, standby)
	if r.ObjectStore {
		description += ", object store"
	}
	if r.ZoneRTTMS > 0 {
		description += fmt.Sprintf(", zone round trip %g ms", r.ZoneRTTMS)
		if !r.ZoneRTTApplied {
			description += " (not applied)"
		}
	}
	return description
}

func listMeasures(r *checker.Result) []measure {
	control := r.ControlPlane
	return append([]measure{
		{"Live fraction", formatOptional("%.3f", r.LiveFraction), fmt.Sprintf("%d of %d VMs on revoked hosts", r.Counts.LiveVMs, r.Counts.EvacuatedVMs)},
		{"Memory kept fraction", formatOptional("%.3f", r.MemoryKeptFraction), fmt.Sprintf("%d of them; %d suspensions on all hosts", r.Counts.MemoryKeptVMs, r.Counts.Suspensions)},
		{"Evacuation time", formatOptional("%.2f s", r.EvacuationSeconds), fmt.Sprintf("worst of %d hosts", len(r.Evacuations))},
		{"Evacuation ratio", formatOptional("%.3f", r.EvacuationRatio), "1 is a full copy at line rate"},
		{"Release time", formatOptional("%.2f s", r.ReleaseSeconds), "until no VM, disk or group needs the host"},
		describeDistribution("Pause p99", r.PauseMS, "migrations"),
		describeUndisturbedPause(r),
		{"Request latency p99", formatOptional("%.1f ms", r.LatencyP99MS), "while evacuating"},
		describeDistribution("Disk write p99", r.DiskWriteMS, "writes"),
		{"Restart time", formatOptional("%.2f s", r.RestartSeconds), fmt.Sprintf("worst of %d restarts", len(r.Restarts))},
		{"Outage time", formatOptional("%.2f s", r.OutageSeconds), fmt.Sprintf("worst VM in %d partial faults; %d avoidable restarts", len(r.PartialFaults), r.AvoidableRestarts)},
		{"Detection time", formatOptional("%.2f s", r.DetectionSeconds), "until the cluster names a partial fault"},
		{"Redundancy time", formatOptional("%.1f s", r.RedundancySeconds), "from the last host loss"},
		{"Guest write fraction", formatOptional("%.3f", r.GuestWriteFraction), "while evacuating"},
		{"Refused placements", fmt.Sprint(r.RefusedPlacements), fmt.Sprintf("of %d creates", r.Counts.Creates)},
		{"Migration traffic", units.FormatBytes(r.Bytes.Migration), fmt.Sprintf("standby %s, disk repair %s, control %s",
			units.FormatBytes(r.Bytes.Standby), units.FormatBytes(r.Bytes.DiskRepair), units.FormatBytes(r.Bytes.Control))},
		{"Control link share", formatOptional("%.4f", control.ControlLinkFraction), fmt.Sprintf("worst revoked host; %d Raft replicas left on them", control.ReplicasAtDeadline)},
		{"Commit latency p99", formatOptional("%.1f ms", control.CommitLatencyP99MS), fmt.Sprintf("%d commits while evacuating; %d elections from time 0", control.CommitCount, control.ElectionCount)},
		{"Create time", formatOptional("%.1f s", control.CreateSeconds), "all initial VMs"},
		describeDistribution("Status call p99", control.StatusMS, "calls"),
		describeDistribution("VM list call p99", control.ListVMsMS, "calls"),
	}, listPoolMeasures(r.HostPool)...)
}

func listPoolMeasures(pool *checker.HostPoolResult) []measure {
	if pool == nil {
		return nil
	}
	return []measure{
		{"Launched hosts", fmt.Sprint(pool.SpotLaunchedCount + pool.OnDemandLaunchedCount), fmt.Sprintf("%d on demand; %d failed launches, %d terminations; at most %d ran, and %d at the end",
			pool.OnDemandLaunchedCount, pool.FailedLaunchCount, pool.TerminationCount, pool.MaxRunningCount, pool.FinalCount)},
		{"Launches within 1 s", fmt.Sprint(pool.PromptNoticeCount), fmt.Sprintf("of %d notices, the slowest after %.0f ms; one during a surplus needs none", pool.NoticeCount, pool.MaxPromptDelayMS)},
	}
}

// measureNames holds the measure that each key of a scenario's expect section limits.
var measureNames = map[string]string{
	"min_prompt_launches": "Launches within 1 s", "min_on_demand_launches": "Launched hosts", "max_final_hosts": "Launched hosts",
	"min_live_fraction": "Live fraction", "min_memory_kept_fraction": "Memory kept fraction", "max_evacuation_time": "Evacuation time", "max_evacuation_ratio": "Evacuation ratio",
	"max_release_time": "Release time", "max_pause_p99": "Pause p99", "max_latency_p99": "Request latency p99", "max_restart_time": "Restart time",
	"min_refused_placements": "Refused placements", "max_refused_placements": "Refused placements",
	"max_outage_time": "Outage time", "max_avoidable_restarts": "Outage time", "max_detection_time": "Detection time",
}

// findFailedMeasures returns the set of the names of the measures that fail an expectation.
func findFailedMeasures(r *checker.Result) map[string]bool {
	failed := map[string]bool{}
	for key, name := range measureNames {
		if slices.ContainsFunc(r.FailedExpectations, func(message string) bool { return strings.HasPrefix(message, key) }) {
			failed[name] = true
		}
	}
	return failed
}

// finding is a titled list of messages.
type finding struct {
	Title    string
	Messages []string
}

// listFailures returns the findings that fail a drill.
func listFailures(r *checker.Result) []finding {
	return slices.DeleteFunc([]finding{{"Violations", r.Violations}, {"Failed expectations", r.FailedExpectations}, {"Untested events", r.Untested}},
		func(candidate finding) bool { return len(candidate.Messages) == 0 })
}

func listFindings(r *checker.Result) []finding {
	if len(r.Warnings) == 0 {
		return listFailures(r)
	}
	return append(listFailures(r), finding{"Warnings", r.Warnings})
}
