package vmrecord

import "testing"

func TestRecoveryRaisesDiskSize(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct{ pending, found, expected, expectedPending int64 }{{0, 0, 16, 0}, {0, 32, 32, 0}, {32, 32, 32, 0}, {64, 32, 32, 64}} {
		record := Record{ID: 1, Intent: IntentRunning, Spec: Spec{Name: "db", DiskBytes: 16 * mebibyte}}
		if test.pending > 0 {
			record.NextSpec = &Spec{DiskBytes: test.pending * mebibyte}
		}
		if err := Apply(&record, ApplyRecovery(1024, RecoveryOutcome{DiskBytes: test.found * mebibyte})); err != nil {
			t.Fatal(err)
		}
		if record.Spec.DiskBytes != test.expected*mebibyte || (record.NextSpec == nil) != (test.expectedPending == 0) ||
			record.GetDesiredSpec().DiskBytes != max(test.expected, test.expectedPending)*mebibyte {
			t.Errorf("%+v: DiskBytes is %d and NextSpec is %+v", test, record.Spec.DiskBytes, record.NextSpec)
		}
	}
}
