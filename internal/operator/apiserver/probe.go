package apiserver

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
)

// ParseProbe returns the probe that the cluster stores for message, which may be nil.
func ParseProbe(message *evacv1.Probe) vmrecord.Probe {
	return vmrecord.Probe{
		Port: message.GetPort(), HTTPPath: message.GetHttpPath(),
		FailureTimeout: message.GetFailureTimeout().AsDuration(), StartTimeout: message.GetStartTimeout().AsDuration(),
	}.ApplyDefaults()
}

// ConvertProbe is the inverse of ParseProbe.
func ConvertProbe(probe vmrecord.Probe) *evacv1.Probe {
	if probe == (vmrecord.Probe{}) {
		return nil
	}
	return &evacv1.Probe{
		Port: probe.Port, HttpPath: probe.HTTPPath,
		FailureTimeout: durationpb.New(probe.FailureTimeout), StartTimeout: durationpb.New(probe.StartTimeout),
	}
}

// ConvertOptionalDuration returns nil for zero.
func ConvertOptionalDuration(duration time.Duration) *durationpb.Duration {
	if duration == 0 {
		return nil
	}
	return durationpb.New(duration)
}
