package guestcheck

import (
	"errors"
	"io/fs"
	"time"

	"github.com/prometheus/procfs"
)

// threadSample is the scheduler's account of one thread.
type threadSample struct {
	isRunnable bool
	// isBlocked is true while the thread waits for the host's kernel or for a page from the agent.
	isBlocked         bool
	runTime, waitTime time.Duration
}

// isStarvedSince reports whether the host has kept the thread waiting for half of elapsed. waitTime lacks a wait
// that has not ended and the time that a hypervisor took, so runTime is examined too.
func (s threadSample) isStarvedSince(previous threadSample, elapsed time.Duration) bool {
	return s.isBlocked || s.waitTime-previous.waitTime > elapsed/2 || s.isRunnable && previous.isRunnable && s.runTime-previous.runTime < elapsed/2
}

// threadSampler observes the threads of one process. A stopped or sleeping thread is not starved.
type threadSampler struct {
	pid        int
	samples    map[int]threadSample
	sampleTime time.Time
}

// sampleStarvation reports whether a thread has been starved since the previous call, or that is unknown.
func (s *threadSampler) sampleStarvation() bool {
	threads, err := procfs.AllThreads(s.pid)
	isStarved, samples := err != nil && !errors.Is(err, fs.ErrNotExist), map[int]threadSample{}
	for _, thread := range threads {
		status, err := thread.Stat()
		if err != nil {
			continue // The thread has exited.
		}
		// Without these files, every thread that stays runnable counts as starved.
		times, _ := thread.Schedstat()
		waitChannel, _ := thread.Wchan()
		sample := threadSample{
			isRunnable: status.State == "R", isBlocked: status.State == "D" || waitChannel == "handle_userfault",
			runTime: time.Duration(times.RunningNanoseconds), waitTime: time.Duration(times.WaitingNanoseconds),
		}
		previous, isKnown := s.samples[thread.PID]
		isStarved = isStarved || isKnown && sample.isStarvedSince(previous, time.Since(s.sampleTime))
		samples[thread.PID] = sample
	}
	s.samples, s.sampleTime = samples, time.Now()
	return isStarved
}
