# Refresh that follows the deadline

## Problem

In `short-notice-heaps`, guests rewrite 60% of their pages, 64 to 512 bytes at a time, and hosts get 30 s on
10 Gbit/s. The first release refreshed whole pages with a fixed 1% of the link. Its hosts projected 54 to 71 s and
kept 33 of 62 VMs live (measured with whole-page writes).

By arithmetic, a host's guests make 129,000 writes per second, and each changes 415 bytes of 128-byte blocks. So a
copy diverges by 4.3% of the link. **The traffic hardly depends on the goal:** a sweep every 750 s holds 15 s with
3.8% of the link, and a sweep every 300 s holds 7 s with 4.6%. What does depend on it is the number of pages and
blocks handled, which is processor and disk time. That decided most of the following.

## Decisions

**A proportional controller.** The rate rises from 0 to 14% of the link while the projection rises from 30 to 50% of
the notice. It has no state and needs no model of the guests. One interval moves the projection by at most 0.7 s in
a band of 6 s, so it does not oscillate.

**A sweep, with a score threshold that fills five minutes.** Lowest score first within each 5 s would take one or two
pages from every block, and a holder reads and writes files in blocks of 256 KiB. The threshold still leaves out the
most written pages. With whole-page writes and a small budget it is the earlier behaviour. The price: the busiest VM
of a host can be nearly all stale while the sum is right.

**Signatures come from the holder, one block per round trip.** Keeping them on the owner would take 3% of guest memory.
The holder patches the very buffer whose signatures it sent, so no eviction or aborted migration can change the base in
between, and no acknowledgement is needed. A deeper pipeline would need a buffer of 256 KiB per outstanding query on
each of 45 streams. A replica needs about 100 blocks per second, which a round trip inside a zone allows.

**Patch sizes are sampled.** The refreshes' own patches are the oldest of the least written pages, so they say little
about the rest. A probe takes 8 to 64 stale pages at random. In simulation the projection was 0 to 12% below the link
time of the bytes then sent, in all 24 runs of [standby-holders.md](standby-holders.md).

**The fixed 1% counts a patch as a whole page.** Otherwise it would handle seven times as many pages as before on hosts
that need no refresh at all.

**An inherited replica has no page sets.** Every page counts as stale, and probes and signatures find what is equal.
That costs 3% of the guest's size once, and needs no bitmap in the cutover. **That was a mistake at real size,** and the handover [now has the sets](inherited-pages.md).

## Failures and wrong guesses

- I charged a message its headers only. With few pages per message, the links carried 1.5 times the budget between
  zones, and 2.6 times while probes had a fixed interval. A message now costs 200 bytes, and probes a quarter of that budget.
- An inherited replica on a failing disk stayed for ever: only failed writes dropped a copy, and its queries failed first.
- My first measure of a busy writer was its divergence. A guest that rewrites whole pages faster than any refresh
  diverges no further, and measured zero. The load is now the larger of that and the guest's part of the notice.
- A load's stall timeout of 3 s was shorter than six blocks take on a slow link.

## Measurements

`short-notice-heaps`, unchanged, seed 1, on four machines of 8 cores, one run per row. The first release's figure is from 13 machines.

| Version | Live | Hosts of wave 1, s | Hosts of wave 2, s |
|---|---|---|---|
| First release | 33 of 62 | | |
| This refresh | 61 of 64 | 24.2, 27.6 | 18.7, **missed** |
| With [spread loads](standby-holders.md#the-zone-has-no-room) | 57 of 57 | 12.1, 13.9 | 17.9, **25.2** |

The goal was 22 s. In the last run the three fills ended after about 7 minutes. In the minute before the notice, hosts projected 8 to
15 s, and standby traffic took 6.7% of the links and 186 GB per host and day between zones ($3.73). The rate was still rising; after
an hour of simulation it is 11%. The pause p99 was 99 ms. **The run failed its convergence check,** and with it the final memory and
evidence checks: it stopped waiting while eight hosts were rebalancing VMs to one replacement host.

The 25.2 s had one cause. Two seconds after the notice, disk repairs took a holder from 56 to 93% of its disk, and it dropped 29 of
46 copies at random. One VM's other holder was revoked, and its cold copy had been lost in wave 1, so it was sent whole, in 10 s.
Copies of leaving owners are now dropped last. The drill was not repeated after that change.

**Processor time is a miss.** The goal is one core per 100 GiB of guests. One VM of 4 GiB at scale 1, with the same write rate per
GiB and one copy in a file, ran beside the same drill without standby on a busy virtual machine. Over three minutes, owner and holder used
5.6% of a core more: 1.4 cores per 100 GiB for each copy, three quarters of it on the holder. The holder read 18 MB/s and wrote 10 MB/s,
which is 460 and 240 MB/s per 100 GiB. It reads each block twice, for the query and for the write. Keeping the first read, or
a log of patches beside the file, would reduce both; neither was built. Resident copies were not measured.

In that pair of runs, the request p99 was 33.8 ms against 37.6 ms, and the disk write p99 126 ms against 105 ms, on one shared disk.
`short-notice` moved all 28 VMs within 15.6 s, and a `wave` of 7 hosts had a ratio of 0.117.

[refresh-cost.md](../performance/refresh-cost.md) has the later changes and runs.
