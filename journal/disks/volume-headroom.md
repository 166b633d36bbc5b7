# One admitted disk filled its volumes

**Found by** an independent test of [the limit on pinned slots](space-of-pinned-slots.md) (a model).

**How it showed.** Three hosts had `--disk 320MiB` on volumes of 324 MiB. A second import of one disk of 270 MiB filled all three.

**Cause.** The start compared only `--disk` with the volume. The journal, the entry pages and the replaced slots came on top, and the last two had no bound that followed from the volume.

## Fix

- The agent offers the highest capacity whose headroom fits the volume.
- The store divides the headroom that the volume really has. A small volume gets smaller journal segments, and the rest is each replica's spare slots, in proportion to its size.
- A replica counts all its slots against that limit, also those in flight or in a table commit. Beyond it, an extent is journaled and written in place.
- A batch of the journal ends after one segment's size. It had no limit.

| Option | Verdict |
|---|---|
| Refuse to start | Rejected. Hosts that work today would not come back after the upgrade. |
| Subtract the former worst case of 5/16 | Rejected. Large hosts would lose a quarter of their capacity to space that they never use. |
| One budget of spare slots for the host | Not built. A freed slot keeps its space, so the first busy disk would keep the budget, or every overwrite would punch a hole. |

## Cost

A host whose `--disk` is its whole volume offers 4.5% less, and a volume of 360 MiB offers 306 MiB. On such a host, large overwrites of a full disk commit the tables more often, or are written twice.
A journal that an earlier start has extended keeps its length, which matters only below a `--disk` of 2 GiB. Other files on a shared volume are not counted.

**Tests.** `TestCapacityLeavesItsHeadroom`, `TestFullHostStaysWithinTheHeadroom`, and the [script](../../test/bugs/fixed/volume-without-headroom-fills.sh). Its disk of 270 MiB is now refused, so it takes the largest that is admitted.
