# Replicas that the writer cannot reach

**Found by** an independent check of clients' histories (a model). In a partition between two zones, single writes waited for up to 90 s.

**Cause.** The leader chose hosts on its own view. It added one that the writer could not reach as fast as the writer removed another.

**Fix.** The leader asks the writer to probe each candidate, and puts the zone of an unreachable one last for a minute. A backoff per host never
exhausts a large zone, and ends with each change of leader. The longest write in the same partition then took 1.8 s.

**Cost.** Two round trips per addition, or 1 s if the owner has just died. It needs cluster version 3. A leader that cannot reach the writer gets no
answer and adds the host, until leadership has moved to a voter that hears both.

**Tests.** `TestLeaderAddsNoReplicaThatWriterCannotReach`.
