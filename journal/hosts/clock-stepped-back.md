# A host stayed down after its clock was stepped back

**Found by** an independent test of consensus and membership (a model). An agent ran with a clock 10 minutes ahead, and rebooted with the right time. All other hosts listed it as `down`, and refused notices for it.

**Cause.** Gossip orders the processes of one host by their start times. A process raised its number only if gossip still reported its predecessor, which it forgets after 30 s.

**Fix.** The member cache stores the number before the process joins, and the next start exceeds it.

Rejected: letting any reachable process replace an unreachable one. A peer with an outdated view would then revive an earlier process, with its earlier notice and address.

**Without the cache.** The number is lost with a damaged or rolled-back cache, and format version 4 did not store it. A peer whose dead entry hides a reachable process now adds that entry to its exchanges of
the member list. The process takes it like any report of its predecessor's death, and raises its number. An answer to the claim at the start was considered, but a start during a partition reaches nobody.

**Tests.** `TestGenerationExceedsThatOfAnEarlierStartWithFasterClock` and `TestProcessOutranksDeadPredecessorThatOnlyPeersRemember`.
