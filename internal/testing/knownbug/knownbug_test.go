package knownbug

import "testing"

func TestExpectFailureInvertsTheResult(t *testing.T) {
	for name, test := range map[string]struct {
		assertCorrect func(testing.TB)
		expectsFailed bool
	}{
		"error":       {func(t testing.TB) { t.Errorf("value is %d, expected 1", 0) }, false},
		"fatal error": {func(t testing.TB) { t.FailNow(); panic("FailNow returned") }, false},
		"fixed bug":   {func(t testing.TB) { t.Log("no failure") }, true},
	} {
		outer := &recorder{TB: t}
		if ExpectFailure(outer, name, test.assertCorrect); outer.Failed() != test.expectsFailed {
			t.Errorf("%s: the test has failures %q, expected failed=%t", name, outer.listFailures(), test.expectsFailed)
		}
	}
}
