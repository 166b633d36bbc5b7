# What the example fleet costs

**Problem.** `evac cost estimate` gave the fleet of 6,000 VMs a saving of 19% against on-demand instances, and the target is 30%. Replicated writes were 14% of its cost, and standby copies in other zones 11%.

| Change | Reason |
|---|---|
| Entries for members in other zones are compressed with S2 | Each written byte crosses zones twice. Incompressible data costs 1.4 us per block of 4 KiB, and 43 us per MiB. |
| A relayed refresh waits for 8 MiB or one minute | Each replica stored up to two packs every 5 s, and the store bills each request. |
