package placement

import (
	"testing"
	"time"

	"evac/internal/base/ids"
)

func TestConcessionsAreMadeInTheDocumentedOrder(t *testing.T) {
	now := time.Now()
	search := memorySearch{startTime: now, demand: Demand{VM: 1, MemoryBytes: 10, AntiAffinityGroup: "chat", Displaced: true, LinkDeadline: now.Add(time.Minute)}}
	var previous concessions
	for index, impair := range []func(*Candidate){
		func(c *Candidate) { c.LastResort = true },
		func(c *Candidate) { c.Load.UrgentCopyTime = time.Minute },
		func(c *Candidate) { c.Load.Memory.AntiAffinityGroups = map[string][]ids.VMID{"chat": {2}} },
		func(c *Candidate) { c.Load.UrgentCopyTime = time.Minute + 1 },
		func(c *Candidate) { c.Load.Memory.UsedBytes = 1 },
		func(c *Candidate) { c.Load.Memory.FailedVMs = []ids.VMID{1} },
	} {
		candidate := Candidate{Load: Load{Memory: MemoryLoad{CapacityBytes: 10}}}
		impair(&candidate)
		needed := search.getConcessions(candidate)
		if needed <= previous {
			t.Errorf("impairment %d needs the concessions %b, expected more than %b", index, needed, previous)
		}
		previous = needed
	}
}

func TestFullerHostBeatsOneWithBusyWriters(t *testing.T) {
	search := memorySearch{placer: &Placer{}, demand: Demand{MemoryBytes: 10}}
	computeScore := func(usedBytes int64, refreshLoad float64) float64 {
		return search.computeScore(Candidate{Load: Load{Memory: MemoryLoad{BytesByPriority: map[int32]int64{0: usedBytes}}, RefreshLoad: refreshLoad}})
	}
	if quiet, busy := computeScore(140, 0.3), computeScore(100, 1); quiet >= busy {
		t.Errorf("the quiet host has the score %g, expected less than %g", quiet, busy)
	}
}

func TestVMWithADeadlinePrefersAFullerHostToOneWhoseLinkHasSlowed(t *testing.T) {
	search := memorySearch{placer: &Placer{}, demand: Demand{MemoryBytes: 10, TimeToDeadline: time.Minute}}
	computeScore := func(usedBytes, measuredRate int64) float64 {
		candidate := Candidate{Load: Load{Memory: MemoryLoad{BytesByPriority: map[int32]int64{0: usedBytes}}, LinkBytesPerSecond: measuredRate}}
		candidate.LinkBytesPerSecond = 100
		return search.computeScore(candidate)
	}
	if fuller, slower := computeScore(180, 100), computeScore(100, 20); fuller >= slower {
		t.Errorf("the fuller host has the score %g, expected less than %g", fuller, slower)
	}
}
