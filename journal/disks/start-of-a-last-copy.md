# A last copy with little slack on a busy machine

## Problem

The reproduction of [disks that share their hosts](disks-that-share-hosts.md) admits two disks of 40 MiB on links of 100 Mbit/s, and then revokes all three hosts with a notice of 5 s.
One copy needs 3.5 s. The script was to pass three times in a row, and lost a disk instead.

| Commit | Load average on 32 cores | Clusters at once | Runs without a loss |
|---|---|---|---|
| ea3eb67f | 100 to 280 | 1, beside five other scripts | 1 of 3 |
| ea3eb67f | About 120 | 2 | 2 of 2 |
| ea3eb67f | About 220, with 2 GB of free memory | 6 | 0 of 6 |
| c7227c3c, with a log of each fill | 140 to 200 | 3 | 9 of 9 |
| 90f414d4 | 600 to 950 | 1, beside two drills | 0 of 3 |
| 9005e8a7 | 4 to 60, of low priority | 1 | 3 of 3 |

The second to fourth rows ran a variant of the script that keeps its logs, and the third and fourth waited less before the notice. Up to twelve further runs of the third row were deleted unread.

## Where the time goes

In the nine logged runs the first copy began 0.3 to 0.8 s after the notice, and ended 0.1 to 1.1 s before the deadline. No link's rate was lowered. The failed runs have no such log. In two of three that were read, adding the replicas alone took 0.5 s or more,
because the notices arrive one by one, and each change of the record or of its leader voids the addition in flight.

`TestAdmittedDisksLeaveWithinAShortNotice` has the same times on a virtual clock. The time until both disks have a lasting copy, in 24 schedules each:

| Network | Time, s | With the variant below |
|---|---|---|
| The default latency | 3.80 to 4.13 | 3.84 to 4.12 |
| 1 to 10 ms throughout | 3.97 to 4.28 | 3.94 to 4.26 |
| The latency rises to that at the notice | 4.46 to 5.79; 6 or 7 are late | 4.26 to 5.89; 9 are late |

In the last case the link scheduler takes the rise for a queue. The copies have hardly begun, so the measured throughput is low, and the rate of a first copy falls by up to half for over a second. A machine that runs out of CPU time at the notice may have that effect, which was not confirmed.

## Options

| Option | Verdict |
|---|---|
| Keep a fill's requests when only later replicas change their order. In one trace, the move of a third copy cost the first one 0.5 s. | Rejected, with no gain in the table. The commit is "repair: keep a fill's requests when later replicas change their order". |
| Subtract a second from the notice at admission | Not built. It would still admit these disks. Admission leaves 10% of the link's time, which covers such a start from a notice of about 15 s on, and the shortest of the supported clouds is 30 s. |
| Ignore a rise of the latency under a deadline | Not built. A link that has really collapsed would then delay the Raft commands that the copy needs. |

**What remains.** With a notice of a few seconds, a disk near the admitted size is lost if its hosts lack CPU time. A latency that rises to 20 to 30 ms does the same in 30 of 30 schedules, and is the marked test.
