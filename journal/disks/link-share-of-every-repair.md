# Busy disks never got their third copy back

**Found by** an independent test of the disks (a model), on real processes.

**How it showed.** Six guests filled the downlink of the on-demand host that had a replica of each disk. After an outage of 3 s those replicas lacked a few MiB each, and were still rebuilding 105 s later.

**Cause.** Guests left 25% of a link only to migrations and urgent copies. Every other fill, and every checkpoint, got one quantum per 150 ms, about 1%. The replica acknowledged new entries in time, so nothing replaced it.

**Fix.** Guests leave that share to all repair traffic, on the links of both ends, while it flows. Only standby copies still get nothing. A reservation for as long as a fill exists was the first
design, for second copies. It would have slowed guests beside a fill that is stuck, and added to what a migration takes.

The first version also ended the guests' bursts beyond `--link`, as a migration does. Beside a long rebuild on a link that was much faster than configured, a guest then needed over 40 s to read 48 MiB.
Guests now burst beside a repair, and their excess is not deducted from its share.

**Cost.** While a host repairs a disk or uploads a checkpoint, its guests get a quarter of `--link` less.

**Tests.** `TestGuestsLeaveAShareToEveryClassButStandby`, `TestRepairKeepsItsShareBesideGuestsThatMayBurst`.
