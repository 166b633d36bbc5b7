# A VM without room that displaced one that fitted

**Found by** an independent test of moves under deadlines (a model). A VM of the highest priority fitted on no other host and never sent a byte.
The next one's move was aborted for lack of time, and a lower priority was saved instead.

**Cause.** The plan gave the first VM its link time all the same. Only the reserved rate omitted it.

**Fix.** It ranks last until it has a reservation, as a guest that is shutting down does.

**Test.** The case "behind a VM without room" of `TestDecideActions`.
