package diskrisk

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestLinkOfHostWithoutFreeSpaceDoesNotCount(t *testing.T) {
	const diskBytes = 30 * bytesPerSecond
	// Hosts 1 to 3 are revoked with five disks. Hosts 4 and 5 are large enough for all.
	for name, test := range map[string]struct {
		otherHosts      []ids.HostID
		hasFailedVolume bool
		expectedSeconds float64
	}{
		"empty":                 {nil, false, 90},
		"full of third copies":  {[]ids.HostID{5, 8, 9}, false, 90},
		"full of second copies": {[]ids.HostID{5, 8}, false, 150},
		"failed volume":         {nil, true, 150},
	} {
		disks := buildDisks(firstHosts, 30, 30, 30, 30, 30)
		fleet := buildFleet(5, func(id ids.HostID, host *Host) {
			host.CapacityBytes, host.HasFailedVolume = 10*diskBytes, id == 5 && test.hasFailedVolume
		}).AddReplicas(append(disks[:5:5], Disk{ID: 99, Hosts: test.otherHosts, Bytes: 10 * diskBytes}))
		wave := Wave{Revoked: map[ids.HostID]bool{1: true, 2: true, 3: true}, CopyCount: 1}
		if actual := fleet.ProjectWave(wave, disks).CompletionTimes[1].Round(time.Millisecond); actual.Seconds() != test.expectedSeconds {
			t.Errorf("%s: the copy needs %v, expected %vs", name, actual, test.expectedSeconds)
		}
	}
}

// Nine hosts in three zones hold 100 bytes each. After notices in two zones, the three hosts of the third need two copies of every disk.
func TestSecondCopiesNeedSpaceAfterNoticesInTwoZones(t *testing.T) {
	for name, test := range map[string]struct {
		diskCount  int
		diskBytes  int64
		lacksSpace bool
	}{"half full": {15, 10, false}, "over half full": {18, 10, true}, "no host for a whole disk": {3, 51, true}} {
		var disks []Disk
		for index := range test.diskCount {
			first := ids.HostID(index%3*3 + 1)
			disks = append(disks, Disk{ID: ids.VMID(index + 1), Hosts: []ids.HostID{first, first + 1, first + 2}, Bytes: test.diskBytes})
		}
		fleet := buildFleet(9, func(id ids.HostID, host *Host) { host.CapacityBytes, host.Zone = 100, string(rune('a'+id%3)) }).AddReplicas(disks)
		if short := fleet.FindDisksShortOfSecondCopy(disks); short[1].LacksSpace != test.lacksSpace || len(fleet.FindDisksShortOfSpace(disks)) > 0 && !test.lacksSpace {
			t.Errorf("%s: the first disk has %+v, expected LacksSpace %t", name, short[1], test.lacksSpace)
		}
	}
}

// Hosts 1 to 8 are spot hosts in two zones with space for all disks. Each further host has space for two of the twelve.
func TestSmallHostsBesideTwoZonesLimitSpaceOnlyAsThirdZone(t *testing.T) {
	for name, test := range map[string]struct {
		spotCount, onDemandCount int
		lacksSpace               bool
	}{
		"two zones":                     {0, 0, false},
		"one on-demand host":            {0, 1, false},
		"three on-demand hosts":         {0, 3, false},
		"one spot host":                 {1, 0, false},
		"one host of each lifecycle":    {1, 1, false},
		"two spot hosts":                {2, 0, true},
		"on-demand hosts add the space": {2, 10, false},
	} {
		disks := buildDisks(firstHosts, slices.Repeat([]int64{1}, 12)...)
		fleet := buildFleet(8+test.spotCount+test.onDemandCount, func(id ids.HostID, host *Host) {
			if host.CapacityBytes, host.Zone = 100*bytesPerSecond, string(rune('a'+id%2)); id > 8 {
				host.CapacityBytes, host.Zone, host.IsOnDemand = 2*bytesPerSecond, "c", int(id) > 8+test.spotCount
			}
		}).AddReplicas(disks)
		if actual := fleet.FindDisksShortOfSecondCopy(disks)[1]; actual.IsAtRisk() != test.lacksSpace || actual.LacksSpace != test.lacksSpace {
			t.Errorf("%s: the first disk has %+v, expected LacksSpace %t", name, actual, test.lacksSpace)
		}
	}
}
