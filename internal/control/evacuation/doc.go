// Package evacuation empties one host before its deadline.
//
// The host plans for itself. Every few milliseconds the Evacuator takes a Snapshot (observe.go), calls the
// pure function Decide, and executes its actions (execute.go). All sizes and rates are wire bytes (cost.go).
//
// VMs get the link one after the other, because sharing it lets all of them dirty their pages for longer.
// A transfer starts when those before it cannot fill the link for as long as its start takes. It holds a
// lease on its target's link (leases.go), whose renewals report what that link offers. A target orders the
// transfers of several sources if sharing would endanger a VM (grants.go). Package completion makes every prediction (predict.go).
//
// A host that is not leaving moves VMs only to make room (relocation.go), to restore anti-affinity
// (antiaffinity.go), to be ready for its own notice (rebalance.go) or to return them to their home zones (home_zone.go).
//
// # Scheduling rules
//
// Under a deadline, Decide also ranks and retargets the moves that an operator or the rebalancing has begun. A staying host
// aborts a move whose target begins to leave.
//
//   - The next VM starts if the earlier transfers will not fill the link for the setup time, or have left it underused. If
//     its target's link is in use or too slow, the source first asks other hosts for 100 ms.
//   - The advisory drain of an unhealthy host runs one migration at a time.
//   - If the round trips of one migration after the other would miss the goal, all moves to standby holders start at once.
//   - A VM that a slow target would make outlast all others goes first in its priority, unless that endangers a smaller VM.
//     If it is late and every VM fits, it also precedes higher priorities and post-copies.
//   - If the VMs that fit the deadline leave the link underused, one that does not fit starts at the lowest rank.
//   - A prefetch (ActionLoad) starts when it needs a third of the time for which the link has work. If it crosses the
//     target's link, it waits while the prefetches there, from any source, would exceed four or together outlast
//     goalFraction of the notice. Waiting prefetches start by priority, smallest first.
//   - A prefetch omits the bases of patches if they would make the target's link miss the goal and outlast the local one.
//   - A VM that no longer fits is aborted if one that fits is waiting. So is a VM that fits the local link but that of no
//     target, and shares its target with one that fits; if both have started, it gets the lowest rank instead.
//
// A transfer changes its target, at most maxRetargetCount times, if:
//
//   - the target has granted its link to other sources, so that the VM would be late, and a new start fits;
//   - the target is starved, is degraded or receives an urgent disk copy, and a new start is worth its cost;
//   - the target is a standby holder with under a third of the local rate, the VM needs a third of its time there beside
//     the other senders or at its measured rate, and a full copy still fits;
//   - such a holder would need over maxPauseLinkTime for the pause, and a full copy meets the goal; or
//   - the prefetch would outlast goalFraction of the notice, and a full copy is faster and fits.
//
// A starved target is kept if it is starved for no longer than its other prefetches take. It is also kept if the VM will
// leave within goalFraction of the notice while the source patches, lacks CPU time, or had a similar rate with the previous
// target.
//
// If the target gets a notice, the VM either changes its target or finishes and moves again, whichever has more slack. If
// both fit, it changes the target until a quarter is sent. If a new start would lose a VM, it finishes, provided that the
// target has time to move it on. A drain always aborts. A source that outlasts the target reserves memory on a third host,
// or aborts.
//
// # Pre-copies that do not converge
//
// A drain throttles the guest. A source under notice throttles it if the plan needs less than 85% of the remaining time, and
// either the target is leaving or page faults, at one per packet, would take over a third of the guest's time. Otherwise it
// uses post-copy, also for a throttled guest that has been too slow for its deadline for 8% of the remaining time.
// Throttling increases until the guest dirties less than a quarter of the link rate.
//
// # Several sources on one target
//
// Each source tells its targets the deadline, priorities and sizes of its VMs. Sources share a target's link evenly while
// every VM then arrives within 85% of its remaining time. Otherwise the target grants the link in this order, if that saves
// more VMs or gives more of them that margin:
//
//   - VMs past their cutover.
//   - The admitted VMs, by deadline, and last those without one. The target admits VMs by priority, smallest first, while
//     all admitted ones fit. A lower priority never takes the margin of a higher one.
//   - All other VMs. Their sources look for other targets, and otherwise warn the guests.
//
// The order lasts until the endangered VMs have arrived. A waiting transfer keeps its pages and its memory on the target,
// and its guest is neither throttled nor post-copied. A relocation for a displaced VM never waits.
//
// # Suspensions
//
// A VM that has no target or is late is suspended if that fits the deadline (suspension_plan.go, suspensions.go). Until then it
// holds disk space and a lease on its holder, whose grants order it like a migration (holder_leases.go). Holders keep two copies of
// each saved state on hosts that stay (saved_states.go), and send them behind their own guests (replication.go).
//
// # Other rules
//
//   - Preemption cancels only evacuations that have not reached their pause, lowest priority first, from any source. Late in
//     a notice, and for a suspended VM, it also suspends running VMs (victims.go).
//   - A VM whose full copy would take a third of the time takes reservations with more time on its standby holder, or has
//     that host move VMs away (standby.go, relocation.go).
//   - A rebalancing move for a VM at risk needs a target that would take a quarter less time to evacuate its memory.
//   - A host with two VMs of one anti-affinity group moves the one of lower priority, to a host with free capacity beside
//     its evacuation reserve. Each zoneCheckInterval one member of every uneven group moves, unless an evacuation runs or
//     rebalancing is paused. Moves that restore anti-affinity are announced like those of the rebalancing.
//   - A member of an anti-affinity group leaves its zone for a standby host only if full copies of the source's VMs would
//     take over half of the remaining time.
//   - A guest whose shutdown for a missed deadline has begun moves only if it fits after all other VMs.
//   - The forecast for evac host plan keeps half of the agent's Go processors busy for 0.3 s, and applies
//     cpuSecondsPerPageByte and cpuSecondsPerWireByte to the CPU time that the agent got. It does not measure the targets.
//
// The replacement of a minority of voters, or of a disk that needs at most 1 s of the link, yields while migrations run or
// CPU time is short. It does so for at most 40% of the notice, and only if it has no second problem. In the drain of an
// exiting agent it yields only to migrations.
//
// A host rebalances after 30 to 120 s without migrations nearby, lowest priority first, and announces each move 3 s ahead.
// A member of an anti-affinity group returns to its home zone only if that has fewer members than its current zone. The
// pauses of the members of one group are 300 ms apart if the deadline allows. The power button is pressed 10 s before the
// restart time, or a third of the notice if that is less. A VM searches for a target until 11 s before its stop, or for
// about two thirds of a notice below 30 s, and is suspended earlier if the transfer needs that.
//
// Under a notice, the guests get the part of the link that remains if the VMs are to leave within 75% of the notice. The
// same applies to the targets' incoming traffic. Packets and disk requests have separate shares, and a packet beyond its
// share is dropped after 20 ms. Incoming packets are not limited.
package evacuation
