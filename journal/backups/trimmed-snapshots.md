# Nearly empty snapshots that took minutes to read

**Found by** an independent test (a model). A trimmed disk took 49 to 118 s to restore, and its export timed out.

**Cause.** A frame's whole range counted as data, with its discarded extents and the holes between its blocks.

**Fix.** A frame that spans more extents than its data can fill is read to find those that have data. A flag in the index would spare that request, but not for existing objects.
A backed replica still fetches the discarded extents, which costs only time.

**Tests.** `TestListedExtentsOmitDiscardedOnes`.
