package health

import (
	"strings"
	"testing"
	"time"
)

// The symptom is nil once gossip has given up on every gateway.
func TestConditionDoesNotClaimThatSilentGatewaysAreBack(t *testing.T) {
	tracked := tracker{Condition: Condition{Kind: KindGatewaysUnreachable}}
	for _, current := range []*symptom{{detail: "gateway-0"}, nil} {
		tracked.advanceTick(current, time.Unix(1_000_000, 0), func(Kind) bool { return true })
	}
	if message := tracked.FormatMessage(); !strings.Contains(message, "last observed") {
		t.Errorf("the message is %q, expected the time of the last observation", message)
	}
}
