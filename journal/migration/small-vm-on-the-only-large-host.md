# A small VM on the only host that fits a large one

## Problem

A revoked host had VMs of 512 and 48 MiB, and the two targets had 540 and 100 MiB. The small VM reserved the large target. The large
VM found no capacity, and was warned of a restart after 0.5 s. A guest that obeyed the warning lost its memory, although evac moved the
small VM on a few seconds later, and then had a host for the large one.

There were two causes. The first VM of the plan, which is the smallest, reserved before all others. And a host moves a VM away only
once that has arrived, so a search in between looked like a lasting shortage.

## Options

| Option | Assessment |
|---|---|
| Reserve largest first, without the exception for the next VM | Taken, since it saves the second move. It is no fix by itself: the small VM may come from another source, or may have reserved its standby host. |
| Let the score count who else needs a host | A source does not know the VMs of other sources. |
| Report `ErrMakingRoom` while the small VM arrives | That also withdraws `capacity_needed`. If the relocation then fails, the operator learns of the shortage late. |
| Let the search say that a relocation is possible, and postpone only the guest's warning | Taken. The search counts reservations as VMs that can move later. The warning waits at most until half of the notice has passed, as it does for a target in its backoff. |

`TestLargeVMIsNotWarnedWhileASmallOneArrivesOnItsOnlyTarget` uses two sources, so that the order of reservations cannot make it pass. It failed
before the second change. Its counterpart checks that the warning still comes within 5 s if the small VM has no other host.

## Cost

The first migration can start a few searches later, or a larger VM can start just before it and then yield the link. This was not measured.
