# No warning when the targets were too slow

**Found by** an independent test of the clients (a model). The source had 1 Gbit/s and all other hosts 40 Mbit/s. `evac status` knew for 15 s that a guest would be restarted,
but its warning and its power button came 0.9 s before the stop, and it was killed in its shutdown.

## Cause

Warnings followed the plan, which covers only the local link.

## Fix

A guest is also warned if its bytes do not fit the link of its migration's target or, before it has one, the fastest link or all links together.

The operators' forecast was not reused. It adds up the VMs that have reserved one host, although each can still choose another when it starts. That is a fair
alarm, but a warning presses the power button of a guest that might have been saved. For the same reason the rule uses configured rates, not offered ones, which
fall to zero while a target serves another source. So a target that other sources keep busy until the end still gives a late warning.

**Test.** `TestGuestIsWarnedEarlyIfEveryTargetIsTooSlow`.
