# Stalls of a busy guest during and after a migration

## Problem

A guest with 9,000 connections stalled for 3 to 6 s in a pre-copy on 10 cores, more so after an earlier post-copy. Bulk threads delay
the packet path, and several limits turned that delay into a throughput below the offered load. Figures marked * are from
prototypes on the previous release, with three runs unless fewer are listed.

| Cause | Change | Effect |
|---|---|---|
| One wake-up moved at most 208 KiB between agent and guest | Buffers of 4 MiB | Alone: 1.3 to 3.7 s* |
| After a post-copy, the agent served the first access to each zero page | They are mapped when the last page has arrived | Alone: 2.7 to 8.8 s*. With the buffers: 35 to 57 ms*. A Linux guest fills 192 MiB in 1,080 ms after a post-copy, and in 1,130 before |
| Each of many connections had a window of 8 KiB | Windows follow the free memory of the pools | Request p99 from 90–240 to 7–16 ms*, one run |
| Sixteen senders outweighed the guest three times each | They have the guest's weight, and preempt no thread | At nice 10, from 38–613 to 12–35 ms* on 32 cores |
| The write history was one block of 4 MiB, whose compression cannot be preempted | Blocks of 64 KiB | Not measured. It is a guess at the stall of 30 to 40 ms just after a notice |

With these changes, a 7 GiB guest moved twice on 10 cores of a shared machine. The first two rows had two drills at a time.

| Load | Longest gap, ms | Note |
|---|---|---|
| 37 | 544 without yielding, 686 at nice 10 | The first move was a post-copy. The other move without yielding had 65 ms |
| 120 | 10,408 without yielding, 1,657 with it | Transfers ran at 0.3 to 0.7 GB/s and changed their target twice. With yielding, both missed their 18 s |
| 47 to 73 | 11,250 | The first move was throttled, with gaps of at most 41 ms. The second, under 12,000 requests per second, stalled |

**Every one of these runs failed the limit of 200 ms**, and they show no gain from yielding. Other work shared those cores, so it is
unknown whether the stall remains on a quiet machine. A source that lacks CPU time also blames its targets, and leaves two of them.

## Alternatives

- **Ending the fault registration** would allocate nothing. But the kernel ignores a registration with fewer modes, and
  unregistering clears the written bits, so every tracker would have to start over. Not built.
- **Nice 10** lengthened a full-size move from 16 to 28 s* on 10 cores. I expected that the guest's own weight needs no exception,
  because a flow keeps half a core and needs a quarter. After the missed deadlines above, flows stop yielding once the remainder needs half of the time left.
- **Yielding while patching a copy** was built and withdrawn. Those flows are limited by CPU time: at a load of 63, 1 GiB took 1.19 and
  1.05 s with it, and 0.63 and 0.60 s without.
- A thread that ends kills the children that it has started with `Pdeathsig`. Test guests died that way until their starter locked its thread.

## Scans under KVM

`PAGEMAP_SCAN` with protection invalidates its whole range in KVM's page tables, clean pages included. For QEMU guests the scan now only
reports, and each written run is protected separately. A write between the two steps is safe, because the page is read after both.
The scan of the pause protects nothing for any guest. Emulated guests use the same path so that it is tested; it has not run under KVM.

## On a quiet machine

The same scenario on 8 cores that nothing else used, with [fewer collections and scans](../performance/verification-speed.md). Every run passed. The first move of the first run was
throttled, not a post-copy, because it had the time. In four of the five runs the source, itself short of processor time, left two healthy targets.

| State | Longest gap, ms | Request p99, ms |
|---|---|---|
| Collections deferred only until the first one | 106 | 145 |
| Deferred for the whole migration, with the limit on allocating threads | 50, 49 | 71, 37 |
| The same, and guest threads with a time slice of 0.5 ms (`sched_setattr`) | 65, 35 | 85, 73 |

The short slice should let a waking guest preempt a bulk thread. It showed no gain, and was not kept.
