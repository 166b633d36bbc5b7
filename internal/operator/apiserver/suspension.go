package apiserver

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"evac/internal/cluster/ownership/vmrecord"
)

// ParseSuspendTimeout returns the value for vmrecord.Spec.SuspendTimeout. An invalid message gives an invalid value.
func ParseSuspendTimeout(message *durationpb.Duration) time.Duration {
	switch timeout := message.AsDuration(); {
	case message != nil && timeout == 0:
		return vmrecord.NoSuspension
	case timeout == vmrecord.NoSuspension:
		return timeout - 1
	default:
		return timeout
	}
}

// convertSuspendTimeout reverses ParseSuspendTimeout.
func convertSuspendTimeout(spec vmrecord.Spec) *durationpb.Duration {
	if spec.SuspendTimeout == 0 {
		return nil
	}
	return durationpb.New(spec.GetSuspendTimeout())
}
