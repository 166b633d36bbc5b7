// Package lifecycle decides what happens next to one guest instance and its migrations. It has no I/O,
// goroutines or clock: the supervisor passes each Event to Step and executes the Effects that it returns.
//
// An instance boots or arrives, runs, and may leave. It can begin to leave while it is in post-copy.
//
//	Incoming: starting → receiving → loading → committing → resuming → [postcopy] → finishing
//
//	Outgoing: preparing → [queued] → precopy ⇄ ([awaiting-arrival] → finding-leader) → pausing
//	          → handing-over → awaiting-commit → [postcopy] → forwarding
//	  a failure before pausing → withdrawing
//	  a failure from pausing on → aborting → resuming, or [postcopy] → forwarding if the commit won
//
// A step runs at most one operation and ends only with that operation's result, even after a failure.
// Operations of one migration therefore never overlap. An event that the state does not expect is ignored.
//
// Safety rests on these rules, which the tests check over all reachable states:
//   - A parked guest resumes only after the abort has committed.
//   - A target proposes the commit only after it has loaded the device state, and resumes only after the commit.
//   - From the proposal on, the loss of the source ends a target only if pages are still missing.
//   - A guest is parked only when it has all of its pages.
//   - From the pause on, a timeout only proposes the abort or changes the path.
package lifecycle
