package cli

import (
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/liveness"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
)

// addFailureFlags returns a function that applies the given flags to the probe, the failover timeout and the network of a spec.
func addFailureFlags(command *cobra.Command) (applyFlags func(*evacv1.VMSpec)) {
	var given vmrecord.Probe
	flags := command.Flags()
	flags.Uint32Var(&given.Port, "probe-port", 0, "restart the guest if this TCP `port` accepts no connection; 0 for no probe")
	flags.StringVar(&given.HTTPPath, "probe-http-path", "", "also restart it unless a GET of this `path` has a status from 200 to 399")
	addDurationFlag(command, &given.FailureTimeout, "probe-failure-timeout", vmrecord.DefaultProbeFailureTimeout, "how long the probe may fail")
	addDurationFlag(command, &given.StartTimeout, "probe-start-timeout", vmrecord.DefaultProbeStartTimeout, "how long the probe may fail before it has passed once")
	var failoverTimeout time.Duration
	addDurationFlag(command, &failoverTimeout, "failover-timeout", liveness.FailureTimeout, "how long the VM's host may be silent before the VM restarts elsewhere")
	var suspendTimeout time.Duration
	addDurationFlag(command, &suspendTimeout, "suspend-timeout", vmrecord.DefaultSuspendTimeout, "how long the VM may stay suspended before it restarts; 0 never suspends it")
	applyNetworkFlags := addNetworkFlags(command)
	return func(spec *evacv1.VMSpec) {
		applyNetworkFlags(spec)
		if flags.Changed("failover-timeout") {
			spec.FailoverTimeout = apiserver.ConvertOptionalDuration(failoverTimeout)
		}
		if flags.Changed("suspend-timeout") {
			spec.SuspendTimeout = durationpb.New(suspendTimeout)
		}
		probe := apiserver.ParseProbe(spec.Probe)
		if given.Port != 0 {
			probe.Port = given.Port
		} else if flags.Changed("probe-port") {
			probe = vmrecord.Probe{}
		}
		if flags.Changed("probe-http-path") {
			probe.HTTPPath = given.HTTPPath
		}
		if flags.Changed("probe-failure-timeout") {
			probe.FailureTimeout = given.FailureTimeout
		}
		if flags.Changed("probe-start-timeout") {
			probe.StartTimeout = given.StartTimeout
		}
		spec.Probe = apiserver.ConvertProbe(probe)
	}
}
