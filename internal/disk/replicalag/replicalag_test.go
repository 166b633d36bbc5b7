package replicalag

import (
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
)

var testTime = time.Unix(1_000_000, 0)

func TestTimeoutFollowsRecentWaitsAndLocalDoubt(t *testing.T) {
	const timeout, fastWait = 10 * time.Second, time.Millisecond
	for name, test := range map[string]struct {
		earlierWait, age, wait time.Duration
		localFactor            int
		expected               time.Duration
	}{
		"all fast":            {fastWait, 0, fastWait, 1, timeout},
		"this write is slow":  {fastWait, 0, time.Second, 1, 20 * time.Second},
		"another disk slow":   {2 * time.Second, waitHalfLife, fastWait, 1, 20 * time.Second},
		"after an outage":     {2 * time.Second, 5 * time.Second, fastWait, 1, timeout},
		"slow writer":         {fastWait, 0, fastWait, 3, 30 * time.Second},
		"everything is worse": {time.Minute, 0, time.Minute, 8, MaxTimeout},
	} {
		var timeouts Timeouts
		timeouts.RecordFirstConfirmation(test.earlierWait, testTime)
		if actual := ExtendTimeout(timeout, timeouts.RecordFirstConfirmation(test.wait, testTime.Add(test.age)), test.localFactor); actual != test.expected {
			t.Errorf("%s: the timeout is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestDetectorNeedsLastingLagOfOneReplica(t *testing.T) {
	const fast, slow = 5 * time.Millisecond, time.Second
	selectLatency := func(isSlow bool) time.Duration {
		if isSlow {
			return slow
		}
		return fast
	}
	for name, test := range map[string]struct {
		// getLatencies returns those of the hosts from 1 on. There are ten writes per second, for a minute.
		getLatencies func(index int) []time.Duration
		expected     []ids.HostID
	}{
		"always last":        {func(int) []time.Duration { return []time.Duration{fast, slow, fast} }, []ids.HostID{2, 2, 2}},
		"every third write":  {func(index int) []time.Duration { return []time.Duration{fast, fast, selectLatency(index%3 == 0)} }, []ids.HostID{3, 3, 3}},
		"outliers":           {func(index int) []time.Duration { return []time.Duration{fast, fast, selectLatency(index%10 == 0)} }, nil},
		"for 20 s":           {func(index int) []time.Duration { return []time.Duration{fast, fast, selectLatency(index < 200)} }, nil},
		"farther away":       {func(int) []time.Duration { return []time.Duration{fast, fast, minLagLatency - 1} }, nil},
		"slow writer":        {func(int) []time.Duration { return []time.Duration{fast, slow, slow} }, nil},
		"one remote replica": {func(int) []time.Duration { return []time.Duration{fast, slow} }, nil},
	} {
		var detector Detector
		var reported []ids.HostID
		for index := range 600 {
			var confirmations []Confirmation
			for hostIndex, latency := range test.getLatencies(index) {
				confirmations = append(confirmations, Confirmation{ids.HostID(hostIndex + 1), latency})
			}
			reported = append(reported, detector.RecordWrite(confirmations, testTime.Add(time.Duration(index)*100*time.Millisecond))...)
		}
		if !slices.Equal(reported, test.expected) {
			t.Errorf("%s: the reported hosts are %v, expected %v", name, reported, test.expected)
		}
	}
}

func TestVerdictsOnFurtherHostsBackOff(t *testing.T) {
	var outliers Outliers
	verdictCount := 0
	for second := range 60 {
		now := testTime.Add(time.Duration(second) * time.Second)
		if !outliers.JudgeLag(1, now) || outliers.IsStable(1, now) {
			t.Fatalf("second %d: the verdict on host 1 does not hold for its next disk", second)
		}
		if outliers.JudgeLag(ids.HostID(2+second), now) {
			verdictCount++
		}
	}
	// The backoffs are 2, 4, 8, 16, 32 and 60 s, or down to half of that.
	if verdictCount < 4 || verdictCount > 5 {
		t.Errorf("%d of 60 further hosts are outliers, expected 4 or 5", verdictCount)
	}
	later := testTime.Add(time.Hour)
	if !outliers.IsStable(1, later) || !outliers.JudgeLag(100, later) || !outliers.JudgeLag(101, later.Add(minVerdictBackoff)) {
		t.Error("an hour without lag has not ended the verdicts and their backoff")
	}
}

func TestVerdictOnASilentHostDelaysNoOther(t *testing.T) {
	var outliers Outliers
	for host := ids.HostID(1); host <= 10; host++ {
		if !outliers.JudgeLag(host, testTime) {
			t.Fatalf("host %s is no outlier, although all earlier ones are silent", host)
		}
		if outliers.RecordSilence(100); outliers.JudgeLag(host+1, testTime) {
			t.Fatalf("the silence of another host has confirmed the verdict on %s", host)
		}
		outliers.RecordSilence(host)
	}
}

func TestHostGetsOneProbePerInterval(t *testing.T) {
	var outliers Outliers
	tryProbe := func(host ids.HostID, elapsed time.Duration) bool {
		return outliers.TryProbe(host, time.Second, testTime.Add(elapsed))
	}
	actual := []bool{tryProbe(1, 0), tryProbe(1, time.Second-1), tryProbe(2, time.Second-1), tryProbe(1, time.Second)}
	if expected := []bool{true, false, true, true}; !slices.Equal(actual, expected) {
		t.Errorf("the results are %v, expected %v", actual, expected)
	}
}

func TestOnlyRepeatedIncidentsShowASlowHost(t *testing.T) {
	for name, test := range map[string]struct {
		seconds  []int
		expected bool
	}{
		"one pause of many disks": {[]int{0, 0, 1, 1, 2}, false},
		"two incidents":           {[]int{0, 5, 6}, false},
		"three incidents":         {[]int{0, 5, 25}, true},
		"rare incidents":          {[]int{0, 5, 40, 45}, false},
	} {
		var removals Removals
		startTime, isSlow := time.Now(), false
		for _, second := range test.seconds {
			now := startTime.Add(time.Duration(second) * time.Second)
			if isSlow = removals.RecordRemoval(1, now); removals.RecordRemoval(ids.HostID(2+second), now) {
				t.Errorf("%s: a host with one incident is slow", name)
			}
		}
		if isSlow != test.expected {
			t.Errorf("%s: isSlow is %t, expected %t", name, isSlow, test.expected)
		}
	}
}
