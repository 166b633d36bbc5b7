// Package history defines the evidence of a drill and its file format. The verdict of a drill is
// a pure function of its history.
//
// A history file is a zstd stream of JSON lines. Each line is an object with the keys "type" and
// "data". The first line has the type "header" and carries the format version; the last line has
// the type "trailer" and carries the record count, so that truncation is detected. Records are not
// ordered by time. Requests, which outnumber all other records, are packed in a RequestBatch.
//
// All times in a file are readings of one machine's CLOCK_MONOTONIC, which every process and
// network namespace of that machine shares. All clients of a VM run on one machine, so the checks
// of a VM's client history never compare two clocks. The records of other machines are converted
// to the file's clock when they are merged: see Clock.
package history

import (
	"time"

	"golang.org/x/sys/unix"
)

// FormatVersion is the version of the file format that this package reads and writes.
const FormatVersion = 1

// Time is a reading of CLOCK_MONOTONIC in nanoseconds. Zero means that there is no time.
type Time int64

// clockBase pairs a reading of Go's monotonic clock with CLOCK_MONOTONIC, so that Now needs no
// system call.
var clockBase, clockBaseTime = calibrateClock()

// calibrateClock returns the pair of readings that were taken closest together.
func calibrateClock() (base time.Time, baseTime Time) {
	smallestError := time.Duration(1<<63 - 1)
	for range 16 {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			panic("history: read CLOCK_MONOTONIC: " + err.Error())
		}
		if elapsed := time.Since(before); elapsed < smallestError {
			smallestError, base, baseTime = elapsed, before.Add(elapsed/2), Time(reading.Nano())
		}
	}
	return base, baseTime
}

// Now returns the current time.
func Now() Time { return ConvertTime(time.Now()) }

// ConvertTime converts a time.Time. The result is exact if t was derived from time.Now.
func ConvertTime(t time.Time) Time { return clockBaseTime.Add(t.Sub(clockBase)) }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t - other) }

// Header is the first record of a file. WallTime and Time are simultaneous, which lets the
// histories of several machines be aligned.
type Header struct {
	Version  int       `json:"version"`
	Machine  string    `json:"machine"`
	Time     Time      `json:"time"`
	WallTime time.Time `json:"wall_time"`
}

// History holds the records of one drill by type, in the order in which they were added.
type History struct {
	Header Header
	// Complete reports whether the file ended with a valid trailer.
	Complete bool

	Scenario        *Scenario
	Clocks          []Clock
	Phases          []Phase
	Hosts           []Host
	Creates         []Create
	Faults          []Fault
	HostsGone       []HostGone
	HostStatuses    []HostStatus
	HostUsages      []HostUsage
	Saturations     []Saturation
	ClusterStatuses []ClusterStatus
	Calls           []Call
	Events          []Event
	Untested        []Untested

	Machines       []Machine
	MachineSamples []MachineSample
	PoolRoutes     []PoolRoute
	LogMessages    []LogMessage

	PoolLaunches     []PoolLaunch
	PoolTerminations []PoolTermination
	PoolFinalState   *PoolFinalState
	Final            *FinalState

	Clients        []Client
	RequestBatches []RequestBatch
	Connections    []Connection
	GuestSamples   []GuestSample
	Verifications  []Verification
	DiskOperations []DiskOperation
	SeedChecks     []SeedCheck
	Captures       []Capture
	LoadErrors     []LoadError
}

// Add adds records to h.
func (h *History) Add(records ...Record) {
	for _, record := range records {
		record.addTo(h)
	}
}
