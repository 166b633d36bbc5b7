# A catalog shard above 16 MiB got no new voter

**Found by** a review of the code, and reproduced by an independent test (a model): 359 VMs of one shard with 64 random labels of 1,024 bytes.
The shard stayed at three voters, and two crashes stopped it.

**Cause.** A snapshot is one message, and the transport dropped those above 16 MiB. Compression saves little on such labels. The shard's listing, its
inventory and its export in a recovery had the same limit.

**Fix.** From cluster version 3 the limit is 256 MiB, ten times such a shard in a fleet of 6,000 VMs. Chunks for snapshots alone would have left the other three paths broken.

**Cost.** Other control messages between the two hosts wait behind such a snapshot: by arithmetic 0.2 s for 24 MB at 1 Gbit/s. Heartbeats are datagrams and do not.

**Test.** `TestGroupWithLargeIncompressibleStateGetsNewVoter`.
