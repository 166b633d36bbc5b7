package lifecycle

import "evac/internal/base/ids"

// An agent that adopts the guest of an earlier one first has its migration committed or aborted. A committed
// post-copy then continues from one of these states, which it has passed before.

// NewAdoptedTarget returns the state of a post-copy target that awaits TargetResumed.
func NewAdoptedTarget() State {
	return State{Guest: GuestStarting, Incoming: Incoming{Step: IncomingResuming, IsPostcopy: true}}
}

// NewAdoptedSource returns the state of the source of the post-copy with epoch that awaits CommitReported.
func NewAdoptedSource(epoch ids.Epoch) State {
	return State{Guest: GuestParked, Outgoing: Outgoing{Step: OutgoingAwaitingCommit, Epoch: epoch, IsPostcopy: true}}
}
