package poolcontrol

import (
	"testing"
	"time"
)

func TestHostIsSilentOnlyWithEvidenceOfItsFailure(t *testing.T) {
	for _, test := range []struct {
		age               time.Duration
		hasReport, isGone bool
		expected          reportState
	}{
		{silenceTimeout, true, true, reportCurrent},
		{silenceTimeout + 1, true, true, reportSilent},
		{time.Hour, true, false, reportLate},
		{firstReportTimeout - 1, false, true, reportAwaited},
		{firstReportTimeout, false, true, reportSilent},
		{firstReportTimeout, false, false, reportAwaited},
		{maxFirstReportTimeout, false, false, reportSilent},
	} {
		if state := classifyReport(test.age, test.hasReport, func() bool { return test.isGone }); state != test.expected {
			t.Errorf("%+v has state %d", test, state)
		}
	}
}
