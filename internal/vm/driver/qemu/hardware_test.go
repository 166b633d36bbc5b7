package qemu

import (
	"slices"
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

// Running guests have these arguments, so a change needs a new vmrecord.HardwareRevision.
func TestHardwareRevisionsNeverChange(t *testing.T) {
	const firstUUID, secondUUID = "75f57c05-fcde-528e-a83c-1a9bca689115", "20d5973f-fcfb-5467-b42c-1b18a70518c5"
	for _, test := range []struct {
		config     driver.Config
		kernelPath string
		expected   []string
	}{
		{driver.Config{VM: 1, HardwareRevision: vmrecord.HardwareInitial}, "", nil},
		{driver.Config{VM: 1, HardwareRevision: vmrecord.HardwareVideoAndUUID}, "", []string{"-uuid", firstUUID, "-device", "ramfb"}},
		{driver.Config{VM: 2, HardwareRevision: vmrecord.HardwareVideoAndUUID}, "vmlinuz", []string{"-uuid", secondUUID}},
	} {
		if actual := buildRevisionArguments(test.config, options{kernelPath: test.kernelPath}); !slices.Equal(actual, test.expected) {
			t.Errorf("revision %d with kernel %q adds %q, expected %q", test.config.HardwareRevision, test.kernelPath, actual, test.expected)
		}
	}
}
