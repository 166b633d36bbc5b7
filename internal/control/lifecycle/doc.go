// Package lifecycle decides what happens next to one guest instance and its migrations. It has no I/O,
// goroutines or clock: the supervisor passes each Event to Step and executes the Effects that it returns.
//
// An instance boots or arrives, runs, and may leave. It can begin to leave while it is in post-copy.
//
//	Incoming: starting → receiving → loading → reporting → committing → resuming → [postcopy] → finishing
//
//	Outgoing: preparing → [queued] → precopy ⇄ ([awaiting-arrival] → finding-leader) → pausing
//	          → handing-over → awaiting-commit → [postcopy] → forwarding
//	  a failure before pausing → withdrawing
//	  a failure from pausing on → aborting → resuming, or [postcopy] → forwarding if the commit won
//	  a failure after the confirmation → forcing-commit → [postcopy] → forwarding
//
// The commit normally lies outside of the pause. A source whose permits are revoked answers the target's report of the load with a
// confirmation, and the target then runs the guest while it commits. Without one, the target commits first.
//
// A step runs at most one operation and ends only with that operation's result, even after a failure.
// Operations of one migration therefore never overlap. An event that the state does not expect is ignored.
//
// Safety rests on these rules, which the tests check over all reachable states:
//   - A parked guest resumes only after the abort has committed, and never after the confirmation.
//   - Either end proposes the commit only after the target has loaded the device state and the source's permits have ended.
//   - A target runs the guest only after the confirmation or the commit, and attaches the disk only after the commit.
//   - From the proposal on, the loss of the source ends a target only if pages are still missing.
//   - A guest is parked only when it has all of its pages.
//   - From the pause on, a timeout only proposes the abort or the commit, or changes the path.
package lifecycle
