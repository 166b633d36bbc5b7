package vmrecord

import "testing"

func TestRecordProvesOnlyOfAChangeWithoutEffectThatItHadNone(t *testing.T) {
	for laterCount := 1; laterCount <= 2*maxUpdateIDCount; laterCount++ {
		for _, wasApplied := range []bool{false, true} {
			base := Record{Revision: 1}
			record, command := base, IdentifyChange(ClaimRevision(1))
			for index := range laterCount {
				next := IdentifyChange(ClaimRevision(record.Revision))
				if index == 0 && wasApplied {
					next = command
				}
				if err := Apply(&record, next); err != nil {
					t.Fatal(err)
				}
			}
			if expected := wasApplied || laterCount > maxUpdateIDCount; record.MayHaveApplied(command, base) != expected {
				t.Errorf("MayHaveApplied is %t after %d changes with wasApplied %t", !expected, laterCount, wasApplied)
			}
		}
	}
}
