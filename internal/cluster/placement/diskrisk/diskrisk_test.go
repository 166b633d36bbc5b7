package diskrisk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"evac/internal/base/ids"
)

const (
	testNotice   = 100 * time.Second
	testLinkRate = 1_000_000
	// bytesPerSecond is the payload of testLinkRate.
	bytesPerSecond = 900_000
)

// buildFleet returns spot hosts 1 to hostCount in three zones. configure, if set, changes each.
func buildFleet(hostCount int, configure func(ids.HostID, *Host)) Fleet {
	hosts := map[ids.HostID]Host{}
	for index := range ids.HostID(hostCount) {
		host := Host{Zone: fmt.Sprint(index % 3), LinkBytesPerSecond: testLinkRate, ExpectedNotice: testNotice}
		if configure != nil {
			configure(index+1, &host)
		}
		hosts[index+1] = host
	}
	return NewFleet(hosts)
}

// buildDisks returns disks 1 and so on, each of which needs linkSeconds of one link.
func buildDisks(hosts []ids.HostID, linkSeconds ...int64) (disks []Disk) {
	for index, seconds := range linkSeconds {
		disks = append(disks, Disk{ID: ids.VMID(index + 1), Hosts: hosts, Bytes: seconds * bytesPerSecond})
	}
	return disks
}

var firstHosts = []ids.HostID{1, 2, 3}

func TestProjectionTakesTheSlowestResource(t *testing.T) {
	revoked := map[ids.HostID]bool{1: true, 2: true, 3: true}
	for name, test := range map[string]struct {
		fleet                            Fleet
		wave                             Wave
		disks                            []Disk
		uplinkSeconds, completionSeconds float64
	}{
		"one stream":        {buildFleet(9, nil), Wave{revoked, 0, 1}, buildDisks(firstHosts, 60), 20, 60},
		"uplinks":           {buildFleet(9, nil), Wave{revoked, 0, 1}, buildDisks(firstHosts, 30, 30, 30, 30), 40, 40},
		"crashed sender":    {buildFleet(9, nil), Wave{revoked, 3, 1}, buildDisks(firstHosts, 30, 30, 30, 30), 60, 60},
		"one receiver":      {buildFleet(4, nil), Wave{revoked, 0, 1}, buildDisks(firstHosts, 30, 30, 30), 30, 90},
		"no receiver yet":   {buildFleet(3, nil), Wave{revoked, 0, 1}, buildDisks(firstHosts, 30, 30, 30), 30, 30},
		"leaving receivers": {buildFleet(9, func(id ids.HostID, h *Host) { h.IsLeaving = id > 4 }), Wave{revoked, 0, 1}, buildDisks(firstHosts, 30, 30, 30), 30, 90},
		"staying copy":      {buildFleet(9, nil), Wave{revoked, 0, 1}, buildDisks([]ids.HostID{1, 2, 4}, 60), 0, 0},
		"second copy":       {buildFleet(9, nil), Wave{revoked, 0, 2}, buildDisks([]ids.HostID{1, 2, 4}, 60), 20, 60},
		"ended host":        {buildFleet(9, nil), Wave{revoked, 0, 1}, buildDisks([]ids.HostID{1, 2, 99}, 60), 30, 60},
		"unlimited links":   {buildFleet(9, func(_ ids.HostID, h *Host) { h.LinkBytesPerSecond = 0 }), Wave{revoked, 0, 1}, buildDisks(firstHosts, 60), 0, 0},
	} {
		projection := test.fleet.ProjectWave(test.wave, test.disks)
		uplinkTime, completionTime := projection.UplinkTimes[1].Round(time.Millisecond), projection.CompletionTimes[1].Round(time.Millisecond)
		if uplinkTime.Seconds() != test.uplinkSeconds || completionTime.Seconds() != test.completionSeconds {
			t.Errorf("%s: the uplink needs %v and the copy %v, expected %vs and %vs", name, uplinkTime, completionTime, test.uplinkSeconds, test.completionSeconds)
		}
	}
}

func TestDisksThatShareHostsAreAssessedTogether(t *testing.T) {
	for name, test := range map[string]struct {
		configure                   func(ids.HostID, *Host)
		linkSeconds                 []int64
		expectedRisk, expectedMoves []ids.VMID
	}{
		"one disk that fits":       {nil, []int64{99}, nil, nil},
		"one disk too large":       {nil, []int64{101, 10}, []ids.VMID{1}, []ids.VMID{1}},
		"sum with slack":           {nil, []int64{30, 30, 30}, nil, nil},
		"sum without slack":        {nil, []int64{5, 45, 45, 45}, nil, []ids.VMID{4}},
		"sum beyond two links":     {nil, []int64{70, 70, 70}, []ids.VMID{1, 2, 3}, []ids.VMID{2, 3}},
		"on-demand host":           {func(id ids.HostID, h *Host) { h.IsOnDemand = id == 1 }, []int64{700, 700}, nil, nil},
		"leaving on-demand host":   {func(id ids.HostID, h *Host) { h.IsOnDemand, h.IsLeaving = id == 1, id == 1 }, []int64{700}, []ids.VMID{1}, []ids.VMID{1}},
		"one short notice":         {func(id ids.HostID, h *Host) { h.ExpectedNotice /= time.Duration(id) }, []int64{40}, []ids.VMID{1}, []ids.VMID{1}},
		"hosts that state nothing": {func(_ ids.HostID, h *Host) { h.ExpectedNotice = 0 }, []int64{700}, nil, nil},
	} {
		fleet := buildFleet(9, test.configure)
		disks := append(buildDisks(firstHosts, test.linkSeconds...), Disk{ID: 99, Hosts: []ids.HostID{1, 2, 6}, Bytes: 10 * bytesPerSecond})
		var moves []ids.VMID
		for _, disk := range disks {
			if fleet.MustMove(disk, disks) {
				moves = append(moves, disk.ID)
			}
		}
		if atRisk := slices.Sorted(maps.Keys(fleet.FindDisksAtRisk(disks))); !slices.Equal(atRisk, test.expectedRisk) || !slices.Equal(moves, test.expectedMoves) {
			t.Errorf("%s: disks %v are at risk and %v move, expected %v and %v", name, atRisk, moves, test.expectedRisk, test.expectedMoves)
		}
	}
}

// Admission asks AssessDisk, and evac status asks FindDisksAtRisk.
func TestNoAdmittedDiskIsReportedAtRisk(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hostCount := rapid.IntRange(3, 6).Draw(t, "hostCount")
		fleet := buildFleet(hostCount, func(_ ids.HostID, host *Host) {
			host.LinkBytesPerSecond *= rapid.Int64Range(1, 3).Draw(t, "linkFactor")
		})
		var admitted []Disk
		for id := range ids.VMID(20) {
			hosts := rapid.SliceOfNDistinct(rapid.SampledFrom(fleet.hostIDs), 3, 3, rapid.ID).Draw(t, "hosts")
			disk := Disk{ID: id, Hosts: hosts, Bytes: rapid.Int64Range(1, 150).Draw(t, "linkSeconds") * bytesPerSecond}
			_, isReported := fleet.FindDisksAtRisk(append(admitted, disk))[id]
			if isRefused := fleet.AssessDisk(disk, admitted).IsAtRisk(); isRefused != isReported {
				t.Fatalf("disk %+v is refused: %t, and would be reported: %t", disk, isRefused, isReported)
			} else if !isRefused {
				admitted = append(admitted, disk)
			}
		}
		if atRisk := fleet.FindDisksAtRisk(admitted); len(atRisk) > 0 {
			t.Fatalf("admitted disks are at risk: %v", atRisk)
		}
	})
}

// Each disk has two possible receivers, and the other two disks can occupy both.
func TestWavesInTwoZonesCanOutrunSecondCopies(t *testing.T) {
	for diskCount, expectedCount := range map[int]int{2: 0, 3: 3, 4: 4} {
		var disks []Disk
		for index := range diskCount {
			offset := ids.HostID(3 * (index % 3))
			disks = append(disks, Disk{ID: ids.VMID(index), Hosts: []ids.HostID{offset + 1, offset + 2, offset + 3}, Bytes: 90 * bytesPerSecond})
		}
		if short := buildFleet(9, nil).FindDisksShortOfSecondCopy(disks); len(short) != expectedCount {
			t.Errorf("%d of %d disks lack a second copy, expected %d", len(short), diskCount, expectedCount)
		}
	}
}

func BenchmarkStatusOfLargeFleet(b *testing.B) {
	const hostCount, diskCount = 400, 6000
	random, disks := rand.New(rand.NewPCG(1, 2)), make([]Disk, diskCount)
	for index := range disks {
		disks[index] = Disk{ID: ids.VMID(index), Bytes: 30 * bytesPerSecond}
		for zone := range 3 {
			disks[index].Hosts = append(disks[index].Hosts, ids.HostID(1+zone+3*random.IntN(hostCount/3)))
		}
	}
	for _, zoneCount := range []ids.HostID{3, 9} {
		fleet := buildFleet(hostCount, func(id ids.HostID, host *Host) {
			host.Zone, host.CapacityBytes = fmt.Sprint(id%zoneCount), 200*disks[0].Bytes
		}).AddReplicas(disks)
		b.Run(fmt.Sprintf("zones=%d/invariant", uint64(zoneCount)), func(b *testing.B) {
			for b.Loop() {
				fleet.FindDisksAtRisk(disks)
			}
		})
		b.Run(fmt.Sprintf("zones=%d/two-waves", uint64(zoneCount)), func(b *testing.B) {
			for b.Loop() {
				fleet.FindDisksShortOfSecondCopy(disks)
			}
		})
	}
}
