# Notices discarded every answer on a slow link

**Found by** seeds 45, 99 and 118 of the profile `chain` of the deadline search, of seeds 30 to 134. Seed 45 lost its disk in about one run of ten.

**How it showed.** A disk of 4 MiB on links of 80 KiB/s was lost to notices alone. Its receivers were revoked 8 to 15 s apart.

**Cause.** A log of every merged answer showed one stored extent between seconds 31 and 81. The smallest request was for an extent, which took 9.5 s beside the control traffic of twelve replicas,
and each notice ended the pass and discarded it. The last receiver then had 54 s for nearly the whole disk, and missed one extent.

**Fix.** Where an extent takes over 2 s of the link, a first or second copy asks for a half, a quarter or an eighth of one. That applies below about 2 Mbit/s.

Keeping the requests of an ended pass was not built: they would hold the link against the more urgent job that has ended it.

| Seed | Runs that lost the disk before | After |
|---|---|---|
| 45 | 1 of 14, and two more while it was traced | 0 of 10 |
| 99 | 1 of 1 | 0 of 4 |
| 118 | 1 of 1 | 1 of 43 |

**What remains.** The loss of seed 118 did not recur in 39 runs with that log, so it is not traced. The trace of seed 45 also showed that a pass prefers blocks by the coverages of its first poll,
and so can fetch from long-lived sources what has since reached them.

**Test.** The scenario `FirstCopyOnASlowLinkStoresPartsOfAnExtent`.
