package placement

import (
	"errors"
	"testing"

	"evac/internal/cluster/ownership/vmrecord"
)

func TestLedgerAdmitsOnlyCompatibleGuests(t *testing.T) {
	host := vmrecord.Platform{Accelerator: "kvm", FirmwareBytes: 1 << 18, CPUVendor: "AuthenticAMD", TSCKilohertz: 2_400_000}
	ledger := NewLedger(100, 0)
	ledger.SetCPUs(0, func() *vmrecord.HostPlatform {
		return &vmrecord.HostPlatform{Platform: host, CPUModels: []string{"old"}}
	})
	for index, test := range []struct {
		change     func(*CPUDemand)
		isAdmitted bool
	}{
		{func(d *CPUDemand) { d.Platform.TSCKilohertz += 500 }, true},
		{func(d *CPUDemand) { d.Platform = vmrecord.Platform{} }, true},
		{func(d *CPUDemand) { d.Platform.TSCKilohertz -= 700 }, false},
		{func(d *CPUDemand) { d.Platform.CPUVendor = "GenuineIntel" }, false},
		{func(d *CPUDemand) { d.Platform.Accelerator = "tcg" }, false},
		{func(d *CPUDemand) { d.Platform.FirmwareBytes /= 2 }, false},
		{func(d *CPUDemand) { d.Model, d.Platform = "new", vmrecord.Platform{} }, false},
	} {
		demand := Demand{VM: 1, MemoryBytes: 1, Displaced: true, CPU: CPUDemand{Count: 1, Model: "old", Platform: host}}
		test.change(&demand.CPU)
		if err := ledger.Reserve(demand); (err == nil) != test.isAdmitted {
			t.Errorf("demand %d has error %v, expected admission %v", index, err, test.isAdmitted)
		}
	}
}

func TestOnlyNewVMsAreRefusedForLackOfCPUs(t *testing.T) {
	ledger := NewLedger(100, 0)
	ledger.SetCPUs(4, nil)
	first := Demand{VM: 1, MemoryBytes: 1, CPU: CPUDemand{Count: 3, MustFit: true}}
	second := Demand{VM: 2, MemoryBytes: 1, CPU: CPUDemand{Count: 2, MustFit: true}}
	if err := errors.Join(ledger.Reserve(first), ledger.Reserve(first)); err != nil {
		t.Fatal(err)
	}
	if err := ledger.Reserve(second); !errors.Is(err, ErrNoCapacity) {
		t.Fatalf("error is %v, expected %v", err, ErrNoCapacity)
	}
	second.CPU.MustFit = false
	search := memorySearch{demand: second}
	if needed := search.getConcessions(Candidate{Load: Load{Memory: ledger.GetMemoryLoad()}}); needed != concedeCPUs {
		t.Errorf("the concessions are %b, expected %b", needed, concedeCPUs)
	}
	if _, err := ledger.Acquire(second); err != nil || ledger.GetMemoryLoad().CPU.UsedCount != 5 {
		t.Fatalf("load is %+v after error %v, expected 5 CPUs", ledger.GetMemoryLoad(), err)
	}
}

func TestHostThatStillProbesQEMUAcceptsAnEvacuatedGuest(t *testing.T) {
	ledger := NewLedger(100, 0)
	ledger.SetCPUs(4, func() *vmrecord.HostPlatform { return nil })
	cpu := CPUDemand{Count: 1, Model: vmrecord.DefaultCPUModel, Platform: vmrecord.Platform{Accelerator: "tcg", FirmwareBytes: 1 << 18}}
	if err := ledger.Reserve(Demand{VM: 1, MemoryBytes: 1, Displaced: true, CPU: cpu}); err != nil {
		t.Fatal(err)
	}
}

func TestBusyGuestsLeaveTheAgentItsCPUReserve(t *testing.T) {
	for _, test := range []struct {
		guestFraction         float64
		demand                CPUDemand
		expectedLack, refused bool
	}{
		{0.7, CPUDemand{Count: 1, MustFit: true}, false, false},
		{0.8, CPUDemand{Count: 1, MustFit: true}, true, true},
		{0.8, CPUDemand{Count: 1}, true, false},
		{0.8, CPUDemand{MustFit: true}, false, false},
	} {
		ledger, demand := NewLedger(100, 0), Demand{VM: 1, MemoryBytes: 1, CPU: test.demand}
		ledger.SetGuestCPUFraction(test.guestFraction)
		lacksCPUs := ledger.GetMemoryLoad().lacksCPUs(demand)
		if err := ledger.Reserve(demand); lacksCPUs != test.expectedLack || errors.Is(err, ErrNoCapacity) != test.refused {
			t.Errorf("%+v: lacksCPUs is %t, and the error is %v", test, lacksCPUs, err)
		}
	}
}
