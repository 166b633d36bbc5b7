package checker

import (
	"slices"
	"time"

	"evac/internal/testing/drill/history"
)

// HostPoolResult has the measures of a drill with a host pool.
type HostPoolResult struct {
	SpotLaunchedCount     int `json:"spot_launched_count"`
	OnDemandLaunchedCount int `json:"on_demand_launched_count"`
	FailedLaunchCount     int `json:"failed_launch_count"`
	TerminationCount      int `json:"termination_count"`
	MaxRunningCount       int `json:"max_running_count"`
	FinalCount            int `json:"final_count"`
	NoticeCount           int `json:"notice_count"`
	// PromptNoticeCount counts the notices that a launch request has followed within a second. A notice during a surplus needs none.
	PromptNoticeCount int `json:"prompt_notice_count"`
}

func (c *checker) checkHostPool() {
	h, final := c.history, c.history.PoolFinalState
	if final == nil {
		if len(h.PoolLaunches) > 0 {
			c.addViolation(PromiseEvidence, "the history has no final state of the host pool")
		}
		return
	}
	result := &HostPoolResult{TerminationCount: len(h.PoolTerminations), FinalCount: final.RunningCount, NoticeCount: len(c.revocations)}
	for _, launch := range h.PoolLaunches {
		if launch.RunningCount > final.MaxHostCount || launch.OnDemandCount > final.MaxOnDemandCount {
			c.addViolation(PromiseCapacity, "at %s the host pool has %d instances, %d on demand; its limits are %d and %d",
				c.formatTime(launch.Time), launch.RunningCount, launch.OnDemandCount, final.MaxHostCount, final.MaxOnDemandCount)
		}
		if result.MaxRunningCount = max(result.MaxRunningCount, launch.RunningCount); launch.LaunchedCount < launch.RequestedCount {
			result.FailedLaunchCount++
		}
		if launch.Lifecycle == "spot" {
			result.SpotLaunchedCount += launch.LaunchedCount
		} else {
			result.OnDemandLaunchedCount += launch.LaunchedCount
		}
	}
	for _, r := range c.revocations {
		if slices.ContainsFunc(h.PoolLaunches, func(launch history.PoolLaunch) bool {
			return interval{r.notice, r.notice.Add(time.Second)}.contains(launch.Time)
		}) {
			result.PromptNoticeCount++
		}
	}
	for _, end := range h.PoolTerminations {
		if end.Failure != "" {
			c.addViolation(PromiseEvidence, "host %s could not be inspected before its termination at %s: %s", end.Host, c.formatTime(end.Time), end.Failure)
		} else if end.GuestCount+end.DiskReplicaCount+end.RaftReplicaCount > 0 {
			c.addViolation(PromiseCapacity, "the host pool has terminated host %s at %s with %d guests, %d disk replicas and %d Raft replicas",
				end.Host, c.formatTime(end.Time), end.GuestCount, end.DiskReplicaCount, end.RaftReplicaCount)
		}
	}
	if !final.IsConverged() {
		c.addViolation(PromiseConvergence, "the host pool ends with %d instances, %d on demand and %d ready, expected %d spot hosts. %s",
			final.RunningCount, final.OnDemandCount, final.ReadyCount, final.PlannedCount, final.Failure)
	}
	c.result.HostPool = result
}
