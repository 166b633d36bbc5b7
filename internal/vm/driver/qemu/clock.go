package qemu

import (
	"bytes"
	"encoding/binary"
	"time"
)

// QEMU's virtual clock stands still while a machine is stopped. Under software emulation every clock of the guest but
// the RTC derives from the section "timer" of the migration stream, so a target advances that section by the time lost.

// maxClockCorrection bounds the effect of a difference between two hosts' clocks, and stays below the 4.7 s in
// which the ACPI timer wraps. A longer pause is made up for at later migrations. A suspension can last for days, and
// is made up for at once.
const maxClockCorrection = 2 * time.Second

// timerSectionHeader is the header of that section after its ID: the name, instance 0 and version 2. The section has the
// time stamp counter, 8 unused bytes and the clock in nanoseconds, each a big-endian int64 that counts from the boot.
var timerSectionHeader = []byte("\x05timer\x00\x00\x00\x00\x00\x00\x00\x02")

const (
	timerSectionBytes = 24
	clockOffset       = 16
	sectionFooter     = 0x7e
)

// findTimerSection returns nil if machine has none, as the stream of a later QEMU might.
func findTimerSection(machine []byte) []byte {
	_, rest, _ := bytes.Cut(machine, timerSectionHeader)
	if len(rest) <= timerSectionBytes || rest[timerSectionBytes] != sectionFooter {
		return nil
	}
	return rest[:timerSectionBytes]
}

// readClock returns the time for which the machine has run, or 0.
func readClock(machine []byte) time.Duration {
	if section := findTimerSection(machine); section != nil {
		return time.Duration(binary.BigEndian.Uint64(section[clockOffset:]))
	}
	return 0
}

// advanceClock changes machine so that its clock approaches expected, or with isResumption reaches it. The clock never goes back.
func advanceClock(machine []byte, expected time.Duration, isResumption bool) {
	clock := readClock(machine)
	if clock <= 0 {
		return
	}
	section, correction := findTimerSection(machine), max(expected-clock, 0)
	if !isResumption {
		correction = min(correction, maxClockCorrection)
	}
	ticks := binary.BigEndian.Uint64(section)
	binary.BigEndian.PutUint64(section, ticks+uint64(float64(ticks)*float64(correction)/float64(clock)))
	binary.BigEndian.PutUint64(section[clockOffset:], uint64(clock+correction))
}
