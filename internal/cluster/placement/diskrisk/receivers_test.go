package diskrisk

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestLinkCarriesAtMostTheCapacityOfItsHost(t *testing.T) {
	const diskBytes = 30 * bytesPerSecond
	// Hosts 1 to 3 are revoked with five disks, host 4 has space for all, and host 5 varies.
	for name, test := range map[string]struct {
		capacityBytes, linkRate int64
		expectedSeconds         float64
	}{
		"space for all":                    {5 * diskBytes, testLinkRate, 90},
		"no space":                         {4096, 25 * testLinkRate, 150},
		"no space and an unlimited link":   {4096, 0, 150},
		"space for one":                    {diskBytes + 1, 25 * testLinkRate, 120},
		"space for one and unlimited link": {diskBytes + 1, 0, 120},
	} {
		fleet := buildFleet(5, func(id ids.HostID, host *Host) {
			if host.CapacityBytes = 10 * diskBytes; id == 5 {
				host.CapacityBytes, host.LinkBytesPerSecond = test.capacityBytes, test.linkRate
			}
		})
		wave := Wave{Revoked: map[ids.HostID]bool{1: true, 2: true, 3: true}, CopyCount: 1}
		actual := fleet.ProjectWave(wave, buildDisks(firstHosts, 30, 30, 30, 30, 30)).CompletionTimes[1].Round(time.Millisecond)
		if actual.Seconds() != test.expectedSeconds {
			t.Errorf("%s: the copy needs %v, expected %vs", name, actual, test.expectedSeconds)
		}
	}
}
