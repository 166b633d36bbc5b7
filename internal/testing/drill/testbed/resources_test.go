package testbed

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"evac/internal/testing/drill/history"
)

func TestCPUAccountKeepsTheTimeOfEndedProcesses(t *testing.T) {
	var account cpuAccount
	roles := map[int]string{2: history.RoleGuests, 3: history.RoleGuests}
	account.addReading(map[int]processStatus{2: {cpuTime: 5}, 9: {cpuTime: 1}}, roles)
	totals := account.addReading(map[int]processStatus{3: {cpuTime: 2}, 9: {cpuTime: 4}}, roles)
	if expected := (map[string]time.Duration{history.RoleGuests: 7, history.RoleClients: 4}); !maps.Equal(totals, expected) {
		t.Errorf("the totals are %v, expected %v", totals, expected)
	}
}

const testLog = `2027-01-01T00:00:00Z testbed: starting evac
time=1 level=DEBUG msg=ignored
time=2 level=WARN msg="peer 3a7f is \"late\"" peer=a
time=3 level=WARN msg="peer 12 is \"late\"" peer=b
time=4 level=INFO msg=migrated vm=x
panic: index 7 is out of range
`

func TestLogDigestCountsLinesByMessage(t *testing.T) {
	digest, lineCounts := logDigest{}, map[string]int{}
	if err := digest.addLog("a-0", strings.NewReader(testLog)); err != nil {
		t.Fatal(err)
	}
	for _, message := range digest {
		lineCounts[message.Level+" "+message.Message] = message.LineCount
	}
	if expected := (map[string]int{`WARN peer N is "late"`: 2, "INFO migrated": 1, "ERROR panic: index N is out of range": 1}); !maps.Equal(lineCounts, expected) {
		t.Errorf("the counts are %v, expected %v", lineCounts, expected)
	}
}

func FuzzLogDigest(f *testing.F) {
	f.Add(testLog)
	var manyMessages strings.Builder
	for index := range 2 * maxDigestMessages {
		fmt.Fprintf(&manyMessages, "time=1 level=WARN msg=x%d\n", index)
	}
	f.Add(manyMessages.String())
	f.Fuzz(func(t *testing.T, log string) {
		const levelCount = 3
		digest := logDigest{}
		if _ = digest.addLog("a-0", strings.NewReader(log)); len(digest) > maxDigestMessages+levelCount {
			t.Errorf("the digest has %d messages", len(digest))
		}
	})
}
