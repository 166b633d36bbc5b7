# Pauses and ratios under contention

Three failures looked unrelated to each other, and each had been blamed on a shortage of processor time: `full-size` at a
ratio of 1.6, pauses over 200 ms on hosts of two cores, and occasional pauses of 0.3 to 0.8 s in post-copy.
Unless noted, the runs are from the 32-core machine, one at a time.

## full-size

The unchanged scenario failed twice at 8d87e56, with moves of 9.4, 7.0 and 8.0 s, and of 9.6, 6.5 and 8.6 s (ratios 1.77
and 1.80). The suspects on record were the receive budget, the heap limit and the overlapped journaling of rebuilds. None of
them was changed.

**The drill's memory was untouched again.** In the first move, 24% of all samples were in `post_alloc_hook`: faults of the
hypervisor. The drill touches memory before a run, but this kernel has free page reporting, and returns a free block of
2 MiB to the hypervisor after 2 s. The drill now keeps one page in 128 until the run ends, so that almost no such block
is free. That is a change of the testbed, not of the product: a real target whose memory was reported pays that price.
The symbol fell to 0.1%, and the first move of a shortened scenario took 6.0 and 6.4 s.

**Rebuilds started in the middle of the move.** A trace of acknowledged bytes every 0.6 s showed it. Without a rebuild
the rate was 2.85 to 2.90 GB/s throughout, and the move took 5.97 s. In the three other moves it fell to between 1.8 and 2.4 GB/s from the
moment at which replicas were added, 2.8 to 3.8 s after the notice, and they took 6.8 to 7.3 s. The rebuilds used only about 2.5
cores and 230 MB/s. But the target is limited by the page cache lock of one memfd, to about 3.2 GB/s against the link's 2.9,
and whatever slows the lock's holder shows at once.

Small disks and Raft voters waited for 6 to 15% of the notice, which is 7 to 18 s of 120 s but only 1.8 to 4.5 s of 30 s. A migration
is no shorter under a short notice. The wait is now 7 to 18 s, or 25 to 40% of the notice if that is less. It still applies only while
two other replicas are safe, and a second notice or a suspicion ends it. The price is up to 12 s instead of 4.5 s without
a replacement under a notice of 30 s. Under one of 60 s, the wait doubled. Notices of 120 s are unaffected. Nothing limits the sum of the waiting
disks, so many small ones can remain at two replicas for some seconds after a short deadline.

With both changes, the unchanged scenario took 6.0, 6.2 and 6.1 s (1.17). Two buffers of the replica store are now sized once; that
was in the same run, and its gain was not measured.

What did not work against the lock:

| Attempt | Result |
|---|---|
| At most 4 concurrent installs | 8.0 and 7.9 s, against 6.4 and 6.9 s without a limit, rotated in one run |
| At most 6 | 7.1 and 7.9 s. The lock's share of the samples fell from 10 to 4%, but the flows waited for the semaphore instead |
| One thread that allocates ahead with `fallocate` (C program, 3 GiB) | 1.7 to 2.2 GB/s, below the link. Filling allocated pages then reaches 12 GB/s, against 2.8 without |

## Credit that nobody had granted

`short-notice` moved every VM, but one post-copy paused for 521 ms while two sources sent to the same holder. A scenario of
two sources and one target reproduced it in 18 s. Page faults took 29 ms instead of 1 ms, which is exactly the
testbed's full queue, and up to 126 ms after a drop.

I suspected the unpaced fault replies, then an estimator that does not see the queue. The log of the estimator showed that it
saw the queue and lowered its rate to 3.3 MB/s, while 4.9 MB/s kept arriving. Bulk flows had been opened in the control class,
for a quick handshake, and so each received 4 MiB of unpaced credit before it changed its class. At scale 1/256 that is a whole
VM with standby pages, and at 1 Gbit/s it is 34 ms per flow. The handshake is short enough to bypass the queue in any class,
so the flows now open in their own.

| Two sources, one target, four to six runs at once | Longest pause of each run, ms |
|---|---|
| Before | 113, 356, 87, 256, 95, 227, 383, 30 |
| After (5cf2102) | 18, 17, 20, 22, 23, 18 |

The evacuation took 14.0 to 14.5 s in all of them. Standby uploads once had the same defect, and I had not looked for others then.

## Hosts of two cores

In the [independent check](../testing/independent-check.md), long pauses went with concurrent transfers. Those hosts carried 20 to
60 MB/s on a link declared as 125, so no token bucket ever ran empty, and ranks had no effect. Three changes, made before the
credit defect was found:

- The round trip to the VM's group that precedes each pause is a probe of the path that the pause will take. If it takes 20 ms,
  both hosts preempt their bulk traffic with all other hosts until this migration ends, for at most 0.5 s.
- A pre-copy that was continued after such a slow round trip judged itself stalled before it had sent a page, and chose post-copy.
  It now runs one more round first.
- A remainder of under 100 ms that converges no longer goes to post-copy because of earlier waste. At first that rule had
  no bound and preceded the deadline check. A review by a model found that a target 40 times slower than its source then kept a pre-copy running for
  30 s, past its deadline, because the sender assumes at least a quarter of its own link. It now ends at a waste of 50%, or near the deadline.

Six hosts and a gateway on separate machines of 2 cores, 24 VMs of 32 MiB, two zones revoked in turn, 20 or 21 migrations per run,
alternating. The three changes were measured together, and not again after the credit fix, which may have taken over part of their gain.

| | Median pause, ms | Longest pause, ms | Post-copies | Evacuation, s |
|---|---|---|---|---|
| Before | 77, 44, 44 | **294**, 90, **203** | 6, 0, 0 | 5.3, 2.7, 4.0 |
| After | 51, 51, 42 | 157, 125, 96 | 1, 0, 0 | 3.9, 4.4, 3.4 |

Two attempts to show this on one machine failed. With a whole cluster on 8 cores, the longest pauses were 126 and 76 ms before
and 134 and 159 ms after: suspending two hosts frees little when twelve share the processors. With a whole cluster on 2 cores,
both builds collapsed in all ten runs. Six hosts of three zones were killed within 16 s of each other while most migrations and repairs
could not finish, so groups lost their majority, and one run lost three disks. No read returned wrong data.

## The last VM of a fast host

`mixed-hosts` once had a ratio of 1.35, because the largest VM of a 40 Gbit/s host went to a slower target after two alternatives
had been tried. With three such targets among nine, that is to be expected in about a quarter of the runs. The search now tries up to eight
hosts within 100 ms, while the previous VM still fills the link.
