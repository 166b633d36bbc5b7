package vmrecord

import "testing"

func TestOnlyLatestImportCanFinish(t *testing.T) {
	record := newBootedRecord(t)
	expectConflict(t, record, BeginImport(record.Revision, 1))
	applyAll(t, record, SetIntent(record.Revision, IntentStopped), Release(record.Epoch, "", ""))
	first := BeginImport(record.Revision, 1)
	applyAll(t, record, first, first)
	applyAll(t, record, BeginImport(record.Revision, 2))
	for _, command := range []Command{first, FinishImport(1), ClaimDisk(record.Epoch), SetIntent(record.Revision, IntentRunning)} {
		expectConflict(t, record, command)
	}
	applyAll(t, record, FinishImport(2), FinishImport(2))
	applyAll(t, record, SetIntent(record.Revision, IntentRunning))
	if record.ChangeCount != 5 {
		t.Errorf("ChangeCount is %d, expected 5", record.ChangeCount)
	}
}
