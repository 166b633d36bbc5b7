# A drain that moved its VM into a deadline

**Found by** an independent test of moves under deadlines (a model). A drained host had sent 40% of a VM to the only host with room when that host got a notice.
The move finished, and the VM was stopped at the deadline beside its empty, running source.

**Cause.** "Finish and move again" compared only times, and never asked whether a third host had room.

**Fix.** A source without a deadline aborts, as one that stays does. A source whose deadline is later than the target's asks the fleet for room while the pre-copy lasts, and aborts if there is none.
It now also [reserves that room](link-grants.md#onward-capacity), which another VM could take before.

**Test.** `TestVMStaysIfItsSoleTargetLeavesFirst`.
