package standby

import (
	"fmt"
	"testing"
	"time"

	"evac/internal/network/linksched"
)

// The guest's pages take about 1 s of the link.
func TestFirstFillSlowsDownWithoutIdleCPUTime(t *testing.T) {
	for busyFraction, isSlowExpected := range map[float64]bool{0.5: false, 1: true} {
		t.Run(fmt.Sprint("busy=", busyFraction), func(t *testing.T) {
			runShapedCluster(t, clusterShape{hostCount: 2, linkRate: testLinkRate, busyFraction: busyFraction}, defaultOptions, func(t *testing.T, c *testCluster) {
				link := c.bootGuest(1).host.link
				waitUntilSent := func(byteCount int64) time.Time {
					for deadline := time.Now().Add(time.Minute); link.GetSentBytes(linksched.ClassStandby) < byteCount; time.Sleep(10 * time.Millisecond) {
						if time.Now().After(deadline) {
							t.Fatalf("the fill has not sent %d bytes", byteCount)
						}
					}
					return time.Now()
				}
				startTime := waitUntilSent(testSizeBytes / 10)
				if duration := waitUntilSent(testSizeBytes * 6 / 10).Sub(startTime); (duration > 2*time.Second) != isSlowExpected {
					t.Errorf("half of the fill took %v, expected more than 2 s: %t", duration, isSlowExpected)
				}
			})
		})
	}
}
