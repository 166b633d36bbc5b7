# A relayed commit made the pause 0.5 s

**Found by** an independent check of client histories (a model): with the link between the target and the group's leader cut, 15 of 15 pauses took 351 to 529 ms.

**Cause.** Every request waited 200 ms and probed for 300 ms before it used a relay, although the target had used the same relay just before the pause.

**Fix.** The three groups of a VM remember the relay that has answered, for 15 s or until the leader answers directly. A request tries it after
20 ms, beside the direct attempts and the probes. Remembering only the unreachable host was rejected: the first relay tried could then be unreachable too, and cost 5 s.

**Cost.** One proposal may be delivered twice after the link returns, as any retried proposal may.

**Test.** `TestCutLinkBetweenTargetAndLeaderDoesNotProlongPause`.
