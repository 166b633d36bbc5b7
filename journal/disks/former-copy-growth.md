# A former copy after a growth

**Found by** a review, and shown on the real programs by an independent test (a model). A host reported 200 of 100 MiB used.

**Cause.** A former copy takes the new size so that it stays a source, and every replica counted at its size. An urgent resync ignored the capacity.

**Fix.** The added part counts only once the copy returns to the set, which needs room or the displacement of a third copy, like a new replica.

**Cost.** A host without that room no longer gives a disk its second copy.

**Tests.** `TestFormerCopyOfGrownDiskStaysWithinCapacity`.
