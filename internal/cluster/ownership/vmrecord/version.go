package vmrecord

import "evac/internal/format/version"

// The versions that introduced the values of the package's enumerations. A replica halts at any other value.
var (
	intentVersions      = map[Intent]version.Number{IntentRunning: version.V1, IntentStopped: version.V1, IntentDeleted: version.V1}
	importStateVersions = map[ImportState]version.Number{
		ImportNone: version.V1, ImportAwaited: version.V2, ImportIncomplete: version.V2, ImportComplete: version.V2,
	}
	rolloutPhaseVersions = map[RolloutPhase]version.Number{
		RolloutNone: version.V1, RolloutDraining: version.V4, RolloutWriting: version.V4, RolloutVerifying: version.V4,
		RolloutRollingBack: version.V4, RolloutDone: version.V4, RolloutRolledBack: version.V4, RolloutFailed: version.V4,
	}
	shutdownVersions = map[Shutdown]version.Number{
		0: version.V1, ShutdownOnRequest: version.V2, ShutdownByGuest: version.V2, ShutdownTimedOut: version.V2,
	}
)

// GetVersion implements wire.Enum.
func (i Intent) GetVersion() version.Number { return intentVersions[i] }

// GetVersion implements wire.Enum.
func (s ImportState) GetVersion() version.Number { return importStateVersions[s] }

// GetVersion implements wire.Enum.
func (s Shutdown) GetVersion() version.Number { return shutdownVersions[s] }

// GetVersion implements wire.Enum.
func (p RolloutPhase) GetVersion() version.Number { return rolloutPhaseVersions[p] }
