# Four first copies missed their deadline by one extent

**Found by** repeated runs of the scenario `StaleReplicaOnEarlierRevokedHostStillSends` (a model), which lost one of four disks in 2 of 24.

**Cause.** A log of every merged answer showed that an extent took 1.1 s of the link, and that no byte was stored in the 4 s before the second notice. The third copies had a dozen answers in flight on
one downlink, and the new plan discarded them all. Later one extent was fetched twice, and the end of each copy left a link idle. The last first copy usually ended about 1 s before the deadline.

**Fix.** [Parts of an extent](answers-lost-to-notices.md) are requested from 0.4 s of link time on, which is below about 10 Mbit/s, and by fills of every rank.

| Variant | Last answer of a first copy, in seconds before the deadline | Result |
|---|---|---|
| Before | 0.5 to 2.1 | 2 of 24 runs failed. |
| 0.4 s, only for urgent copies | 0.5 to 1.7 | 0 of 12 failed, with little more margin. |
| 0.4 s for all ranks and sources | 2.1 to 3.1 | 0 of 12 failed, but four scenarios of checkpoints did, whose fills read the store on slow links. |
| The same, with whole extents from the store | Not traced | 0 of 48 failed, and the package passed once. Built. |

**Cost.** Up to eight times as many requests and journal records for a fill on such a link. The deadline searches were not repeated beyond their default seeds.
