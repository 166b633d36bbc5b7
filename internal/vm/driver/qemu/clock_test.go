package qemu

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func TestClockMakesUpForAWholeSuspensionButNotAWholePause(t *testing.T) {
	for isResumption, expected := range map[bool]time.Duration{false: time.Minute + maxClockCorrection, true: time.Hour} {
		section := make([]byte, timerSectionBytes)
		binary.BigEndian.PutUint64(section[clockOffset:], uint64(time.Minute))
		machine := slices.Concat(timerSectionHeader, section, []byte{sectionFooter})
		if advanceClock(machine, time.Hour, isResumption); readClock(machine) != expected {
			t.Errorf("the clock is %v with isResumption=%t, expected %v", readClock(machine), isResumption, expected)
		}
	}
}
