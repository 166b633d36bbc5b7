# A second host without room stopped a fleet of one

**Found by** a model, from reading the fix for [leaving holders](../disks/leaving-holders.md). Writes hung once a second host had joined that could not take a replica.

**Cause.** A write needed two replicas as soon as two staying hosts existed.

**Fix.** After the same wait of 2 s, one suffices if the record has never had a second. A disk that has lost its second copy still waits.

**Test.** `TestSecondHostWithoutRoomDoesNotStopDiskThatNeverHadTwoCopies`. It was not shown on real processes.
