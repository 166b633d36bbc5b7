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
	// PromptNoticeCount counts the notices after which an instance was requested within maxLaunchDelay, each instance for one
	// notice. A notice during a surplus needs none.
	PromptNoticeCount int `json:"prompt_notice_count"`
	// MaxPromptDelayMS is the longest of those delays.
	MaxPromptDelayMS float64 `json:"max_prompt_delay_ms"`
}

const maxLaunchDelay = time.Second

// matchLaunches gives each notice the earliest requested instance that no earlier notice has.
func (r *HostPoolResult) matchLaunches(noticeTimes []history.Time, launches []history.PoolLaunch) {
	var requestTimes []history.Time
	for _, launch := range launches {
		requestTimes = append(requestTimes, slices.Repeat([]history.Time{launch.Time}, launch.RequestedCount)...)
	}
	slices.Sort(requestTimes)
	for _, noticeTime := range slices.Sorted(slices.Values(noticeTimes)) {
		index, _ := slices.BinarySearch(requestTimes, noticeTime)
		if requestTimes = requestTimes[index:]; len(requestTimes) > 0 && requestTimes[0].Sub(noticeTime) <= maxLaunchDelay {
			r.PromptNoticeCount++
			r.MaxPromptDelayMS = max(r.MaxPromptDelayMS, requestTimes[0].Sub(noticeTime).Seconds()*1000)
			requestTimes = requestTimes[1:]
		}
	}
}

func (c *checker) checkHostPoolExpectations(expect history.Expectations) {
	var promptCount, onDemandCount, finalCount *float64
	if pool := c.result.HostPool; pool != nil {
		promptCount, onDemandCount, finalCount = new(float64(pool.PromptNoticeCount)), new(float64(pool.OnDemandLaunchedCount)), new(float64(pool.FinalCount))
	}
	c.checkMinimum("min_prompt_launches", promptCount, convertLimit(expect.MinPromptLaunches, 1))
	c.checkMinimum("min_on_demand_launches", onDemandCount, convertLimit(expect.MinOnDemandLaunches, 1))
	c.checkMaximum("max_final_hosts", "", finalCount, convertLimit(expect.MaxFinalHosts, 1))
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
	var noticeTimes []history.Time
	for _, r := range c.revocations {
		noticeTimes = append(noticeTimes, r.notice)
	}
	result.matchLaunches(noticeTimes, h.PoolLaunches)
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
