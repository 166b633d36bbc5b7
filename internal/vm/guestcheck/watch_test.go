package guestcheck

import (
	"context"
	"errors"
	"math"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestFrozenAgentStartsTimeoutAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		var thawTime time.Time
		sampleCount := 0
		failure := Check{
			PID: math.MaxInt32, Requests: new(RequestTracker), IsSuspended: func() bool { return false },
			Run: func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			},
			GetTimeout: func(error) time.Duration {
				if sampleCount++; sampleCount == int(timeout/sampleInterval)-1 {
					time.Sleep(time.Minute)
					thawTime = time.Now()
				}
				return timeout
			},
		}.WaitForFailure(t.Context())
		if elapsed := time.Since(thawTime); !errors.Is(failure, ErrNoAnswer) || elapsed != timeout {
			t.Errorf("the failure %v came %v after the freeze, expected %v", failure, elapsed, timeout)
		}
	})
}

func TestThreadIsStarvedOnlyWhileItWaitsForHost(t *testing.T) {
	const elapsed = time.Second
	for sample, expected := range map[threadSample]bool{
		{}:                                       false,
		{isRunnable: true, runTime: elapsed}:     false,
		{isRunnable: true, runTime: elapsed / 3}: true,
		{waitTime: elapsed / 3}:                  false,
		{waitTime: elapsed * 2 / 3}:              true,
		{isBlocked: true}:                        true,
	} {
		if sample.isStarvedSince(threadSample{isRunnable: true}, elapsed) != expected {
			t.Errorf("sample %+v: expected starvation to be %t", sample, expected)
		}
	}
}

func TestProcessIsStarvedOnSharedCPUButNotWhenStopped(t *testing.T) {
	var allowed, single unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &allowed))
	for index := 0; single.Count() == 0; index++ {
		if allowed.IsSet(index) {
			single.Set(index)
		}
	}
	var sampler threadSampler
	for range 4 {
		command := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		sampler.pid = command.Process.Pid
		requireNoError(t, unix.SchedSetaffinity(sampler.pid, &single))
	}
	measureStarvation := func() bool {
		sampler.sampleStarvation()
		time.Sleep(sampleInterval)
		return sampler.sampleStarvation()
	}
	if !measureStarvation() {
		t.Error("a process with a quarter of a CPU is not starved")
	}
	requireNoError(t, unix.Kill(sampler.pid, unix.SIGSTOP))
	requireNoError(t, unix.Waitid(unix.P_PID, sampler.pid, nil, unix.WSTOPPED, nil))
	if measureStarvation() {
		t.Error("a stopped process is starved")
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
