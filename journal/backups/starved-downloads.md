# A download that small ones starved under the fetch rate

**Found by** a test of [slow snapshots](snapshot-behind-the-fetch-rate.md) that never ended (a model). The [fix of the raised rate](raised-fetch-rate.md) had caused it.

**Cause.** A download gave up its reservation if that was more than a second away. Smaller requests took the quota meanwhile, so a quantum of more than a second of the host's rate never got its turn.

**Fix.** It keeps the reservation, and gives it up only if the rate or its priority changes.

**Tests.** `TestSmallDownloadsDoNotStarveALargeOneUnderTheFetchRate`.
