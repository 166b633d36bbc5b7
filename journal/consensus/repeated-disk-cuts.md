# Two short cuts that counted as one long one

A [relay in the transport](relays.md) has replaced the rules for cut links in this entry.

**Found by** an independent test of evictions (a model). An owner was cut from its replicas three times for 12 s, under a second apart. Some VMs with a failover timeout of 20 s restarted.

**Cause.** Only a check that found the disk reachable ended the [cut](owner-cut-from-its-disk.md), and voters asked for checks only while they had lost the owner.
A pause in the checks ended it too, but only after 5 s, and a new cut is detected after 4.

**Fix.** A voter's request says for how long the owner has been silent, and the cut counts from no earlier.

Two earlier fixes failed in the simulation. One more check when a voter hears the owner again left 5 restarts in 36 runs, and ending the cut after a pause of 4 s left 14 in 64.
Both depend on when a check happens to run, and a check can take seconds.

**Test.** `TestCutsFromTheDiskBelowTheFailoverTimeoutDoNotAddUp`.
