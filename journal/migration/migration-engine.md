# Migration engine: page order, convergence and the pause

## Problem

A migration should take little more than non-zero memory / link rate, from 8 MiB at 3 MB/s to
16 GiB at 3.1 GB/s, also when half of the memory is rewritten faster than the link. Plain pre-copy
never finishes on such a guest, and plain post-copy exposes every guest to the loss of two hosts.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Order between flows | At most one copy of a page in flight; a new session fences the old one | A sequence number per page costs 16 MiB per incoming 16 GiB guest. Static striping makes the slowest flow the tail. Neither was built. |
| When to stop pre-copy | Observe how fast sent pages are invalidated. With stable pages first, that starts when the transfer reaches the working set. Post-copy starts at 1% waste if the dirty rate exceeds 0.7 of the achieved rate, and otherwise at 8% | Predicting from the history: scans at 1 s or more saturate for exactly the guests that matter. |
| Last pages | Separate flows in the control class, opened at the start and warmed by the last small rounds | Raising the class of the bulk flows leaves the pause behind their socket backlog. |
| Acknowledgements | On the control stream | On the bulk flows they would be starved by a target that is itself evacuating. |

## Each switch alone

`go test ./internal/memory/migration -run StaysNearLinkRate -v`: simulated guests in virtual time, a
12 MB/s link, two consecutive hops (first / second). Ratio is duration / (non-zero bytes / link);
headers and handshakes account for about 0.08 of it. Gap is the longest time between the replies of
a thread that serves a request every 10 ms, so 10 ms is the minimum.

| Guest | Switch | Ratio | Gap, ms | Post-copy |
|---|---|---|---|---|
| Calm, 8 MiB, 3 MB/s link | | 1.11 / 1.11 | 10 / 10 | no |
| Calm, 8 MiB | | 1.09 / 1.09 | 10 / 13 | no |
| Busy: 15% rewritten at 0.3 of the link | | 1.11 / 1.12 | 10 / 10 | no |
| | DisableStableFirst | 1.18 / 1.17 | 11 / 11 | **yes** |
| Hot: 50% rewritten at 1.7 times the link | | 1.11 / 1.10 | 11 / 11 | yes |
| | DisableStableFirst | 1.10 / 1.10 | 11 / 11 | yes |
| | DisableEagerPages | 1.11 / 1.10 | 12 / 13 | yes |
| | DisableUrgentClass | 1.11 / 1.10 | 12 / 16 | yes |
| | DisableFaultFairness | 1.11 / 1.10 | 11 / 11 | yes |
| | DisableHistoryTransfer | 1.11 / 1.11 | 11 / 11 | yes |
| | StrategyThrottle | 1.20 / 1.20 | 10 / 10 | no |
| Mixed: 30% zero, 35% compressible | | 0.70 / 0.74 | 10 / 10 | no |
| | DisableCompression | 1.03 / 1.09 | 10 / 10 | no |
| | and DisableZeroSkipping, first hop | 1.48 | 10 | no |

- Stable-first does not shorten a hot migration, against expectation: the early switch to
  post-copy already makes hot pages cross once. It does let the busy guest avoid post-copy.
- Fault fairness shows no gain here. The simulated network has no queue for the unpaced class, and
  one writer with one outstanding fault limits itself. Its rate limit has only a unit test; its
  effect on a shaped link is unmeasured.
- History transfer is worth under 0.01 on a hot guest, whose history is rebuilt within a few scans.
- The simulated throttle slows only the writer, so the gap understates what a real guest sees.
  Post-copy is the default: it is faster and does not stop the guest.

## Real processes at 16 GiB

`go test ./internal/memory/migration -run xxx -bench MigrateProcess/16GiB -benchtime 3x`: loopback, TLS,
paced at 25 Gbit/s (5.50 s for the memory alone), incompressible pages, both hosts in one process,
32 shared vCPUs at a load of 15 to 27. The pause runs from the request to pause until the target's
writers have started, without a commit.

| Guest | Duration, s | Ratio | Pause, ms |
|---|---|---|---|
| 150 MiB/s of writes | 6.18, 6.11, 6.11 | 1.11 to 1.12 | 10.2, 13.1, 7.3 |
| 4 GB/s on 20% of memory, first version | 6.78, 6.45, 6.76 | 1.17 to 1.23 | 61, 51, 22 |
| Same, bulk push held until the required pages are acknowledged, and half as many of those | 6.61, 6.35, 6.46 | 1.15 to 1.20 | 24, 27, 26 |

The calm pause is 3 to 6 ms of scan and 1.5 ms of writing; the rest is the target. The hot pause
misses 20 ms: 11 ms go to the scan and to selecting the recent pages, and 2.5 ms to writing a
512 KiB bitmap. In the first version the background push competed with the required pages for
the target's page allocation. Its two fixes were not measured separately.

With the machine overloaded (load 30 to 140) the calm case took 13, 20 and 38 s with pauses of 26,
29 and 71 ms. The hot case then wasted 8%, because the dirty rate was compared with the nominal
link rate. The decision now uses the achieved rate.
