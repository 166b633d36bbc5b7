# Replica sets that keep two copies

## Problem

Four kinds of failure lost disks inside the fault budget.

- With ENOSPC on and off on many hosts, 6 of 186 disks were lost to one crash. Writers removed late replicas, and replicas
  withdrew themselves 17,000 times in nine minutes. Each party checked only that one other copy existed.
- Hosts under notice gave up their copies when the fleet had no successor, and one crash then lost every disk.
- A fleet with 96% of its disk space admitted had no room for a last copy.
- A replica that returned under a new host ID was deleted, because no record named it.

## Where the floor is enforced

Three parties remove replicas, and each sees an older state than the record. The floor is therefore in `diskrecord.Apply`,
as a new operation, so that old logs replay unchanged.

| Option | Outcome |
|---|---|
| Never fewer than two complete replicas | Simplest. But a crash of one of two holders then blocks I/O and restarts for a whole rebuild, and `last-copy` and `repeated-waves` allow 10 s. Not built. |
| Keep a log of the later batches on the writer's host | That host often holds the last complete replica too. Not built. |
| A rebuilding replica holds the later batches | Built. It receives them anyway, and a merge is an ordinary rebuild whose source is the removed replica. |

The price: if the tail holder fails as well, I/O waits for a rebuild. A chain of several tail holders would avoid that, and is
not built.

## What the model found

`test/models/replicaset.pml` has three more configurations, with nine mutations that must fail.

| Configuration | States | Mutations |
|---|---|---|
| copy-floor | 195,163 | No floor; the tail holder may leave; the merge source may be resynced |
| merge | 662,532 | No gap check; no chain check; no second check; merging into an empty replica without the writer's stamp |
| detach | about 400,000 | The stamp is not recorded; an attachment does not clear it |

The first implementation had two of these faults. It resynced a returning merge source at once, which ended the second copy while
the resync ran. It also checked the source's chain only when it chose the source, so a takeover between the choice and the copy
revived a discarded batch. The first merge model passed for a wrong reason: no merge could be promoted. Its four mutations
passed too, which showed it.

## One returning holder

A restarted replica may have been rolled back, so it is not trusted alone. That kept a VM down although its holder was intact.
The writer is the missing witness: when it loses the disk, it commits its last acknowledged stamp. Any copy that has reached that
stamp is current, under any host ID. If the writer died too, only an operator can decide.

For that decision, a copy under a new ID must be told from one that was removed earlier. The controller seals the remaining
replicas after each removal, so a fence below `RemovalVersion` marks a copy that writes may have bypassed.

A clean stop could commit the stamp as well. It does not, because every migration closes a device, and the commits would fall
into waves.

## Replicas that no record names

One host of 372 kept two such replicas after a wave. Its logs were not kept, so the cause is inferred. Two paths could do it, and
both are closed: a prepared replica whose group no longer answered at any hint was freed only on an explicit "unknown group", and a
replica trusted an idle local group replica that had missed its own removal. Each replica now asks its leader for the set version
every 30 s, which wakes no group.

## Refusing a disk

The limit is one link for one notice, because a copy has one receiver. A measured rate would be better, but a new cluster has none.
An empty, stopped disk holds nothing to lose, so its check waits for the first start or import.
