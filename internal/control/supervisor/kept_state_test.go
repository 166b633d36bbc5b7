package supervisor

import (
	"testing"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/vm/driver"
)

// fakeKeeper keeps one guest, whose memory takes discardDelay to free.
type fakeKeeper struct {
	Keeper
	Orphan
	words        []uint64
	discardDelay time.Duration
}

func (k *fakeKeeper) KeepGuest(_ []byte, wordCount int, _ driver.Instance, _ *memory.Region) (KeptGuest, error) {
	k.words = make([]uint64, wordCount)
	return k, nil
}

func (k *fakeKeeper) GetWords() []uint64 { return k.words }
func (k *fakeKeeper) Discard()           { time.Sleep(k.discardDelay) }

func TestStopEndsOnlyWhenTheMemoryIsFree(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.source.Keeper = &fakeKeeper{discardDelay: 5 * time.Second}
		f.syncOwner()
		for record := f.setIntent(vmrecord.IntentStopped, 0); record.HasOwner(); record = f.readRecord() {
		}
		if usedBytes := f.source.Ledger.GetMemoryLoad().UsedBytes; usedBytes != 0 {
			t.Errorf("the host counts %d bytes for a stopped VM, expected 0", usedBytes)
		}
	})
}

func TestNextAgentKnowsAnUncommittedWarning(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		keeper := &fakeKeeper{}
		f.source.Keeper = keeper
		record := f.syncOwner()
		f.source.WarnGuest(sourceKey, Warning{RestartTime: time.Now().Add(time.Minute)})
		adopted := newInstance(f.source, sourceKey, record, nil)
		adopted.adoption.orphan, adopted.kept = keeper, keeper
		adopted.restoreTrailingWords()
		if reason := adopted.getExitReason(driver.ErrPoweredOff); reason.cause != vmrecord.CauseMissedDeadline {
			t.Errorf("the power-off has the reason %+v, expected a missed deadline", reason)
		}
		time.Sleep(time.Minute + restartShutdownTime)
		if reason := adopted.getExitReason(driver.ErrPoweredOff); reason.shutdown != vmrecord.ShutdownByGuest {
			t.Errorf("a power-off after the warning's end has the reason %+v, expected a stop by the guest", reason)
		}
	})
}

func TestProbeThatHasPassedGetsNoSecondStartTimeout(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		keeper := &fakeKeeper{}
		f.source.Keeper = keeper
		f.syncOwner()
		f.setProbe(vmrecord.Probe{Port: 80, StartTimeout: time.Hour, FailureTimeout: 10 * time.Second})
		time.Sleep(time.Second)
		owner, err := f.source.getInstance(sourceKey)
		f.requireNoError(err)
		record := f.readRecord()
		owner.storeStartedProbe(record.Spec.Probe, true)

		adopted := newInstance(f.source, sourceKey, record, nil)
		adopted.adoption.orphan, adopted.kept = keeper, keeper
		adopted.restoreTrailingWords()
		if timeout := adopted.newProbeCheck(record.Spec.Probe).GetTimeout(nil); timeout != 10*time.Second {
			t.Errorf("the timeout after an adoption is %v, expected the failure timeout", timeout)
		}
		f.requireNoError(f.migrateVM())
		f.source, f.target = f.target, f.source
		f.requireFailureWithin(9*time.Second, 15*time.Second, vmrecord.CauseProbeFailure)
	})
}
