# Tuning the evacuation after the baseline

Figures are from a shared 32-vCPU machine at a load of 45 to 500, unless marked quiet. Ratios
tolerate that noise better than pauses do. Placement differs from run to run.

## Each change alone

| Change | Problem | Without | With |
|---|---|---|---|
| Leave a starved target (`maxRetargetCount = 0` disables it) | The other VMs left, and one stayed on a link at a tenth of its rate | link-collapse ratio 2.50 (one run) | 1.20, 1.20, 1.24 |
| Claim the target's link (`IsForced` disables it) | Two sources chose one target, or a fast source a slow one | mixed-hosts ratio 1.27, 1.31, 1.36 | 1.26, 1.29, 1.38 |
| The last two transfers share a rank | The last VM ended alone on a slower target | mixed-hosts ratio 1.23, 1.27, 1.55 | 1.26, 1.29, 1.38 |
| GOMAXPROCS by link rate | Idle processors cost time at each wake-up | 8.9 CPU s | 8.2 CPU s |
| Timer slack of 500 us for sysmon | It slept in steps of 20 us all the time | 8.2 CPU s, 224,000 context switches | 7.0 CPU s, 161,000 |

CPU seconds are those of 6 agents with 90 VMs at scale 256 during 8 s of steady load, by
`perf stat`, one run each. The GOMAXPROCS row compares two commits, so it includes other changes.
What remains is flat: overlay packets 26%, the Go scheduler 20%, then RPCs and the disk journal.

The noise hides any separate gain of the claim and of the shared rank. All changes together took
mixed-hosts from 1.34, 1.54, 1.94 to 1.26, 1.29, 1.38, and on the quiet machine from 1.38 to 1.22.

Not measured alone: plans use a one-second average of the link rate; a transfer's start-up no longer
counts as an underused link, which had started up to four pre-copies at once; a VM moves onward
during post-copy.

## Post-copy or throttling

dirty-jump, three runs each, with `chooseStrategy` forced:

| | Ratio | Latency p99, ms | Guest write fraction | Needs both hosts |
|---|---|---|---|---|
| Post-copy | 1.19, 1.19, 1.22 | 33, 38, 59 | 0.93, 0.97, 0.98 | while the working set moves |
| Throttling | 1.17, 1.21, 1.35 | 11, 25, 64 | 0.77, 0.80, 0.82 | never |

Time and latency do not differ beyond the noise here; in virtual time, throttling takes 1.20 against
1.11 ([migration-engine.md](migration-engine.md)). It costs a fifth of the writes of all VMs on the
host. Post-copy is therefore the choice under a deadline. Throttling is chosen for a drain without
a deadline, and for a target that is leaving while the source has twice the time that it needs.

## Wrong guesses and open points

- GOMAXPROCS was expected to remove most of the wake-up cost. It removed 8%.
- On mixed-hosts, 1 to 4 migrations per run are aborted. The one inspected had sent nothing, so its
  target had probably received a notice at the same moment.
- One pause of 212 ms on a small machine suggested a lost packet and a retransmission timeout. The
  cause was not found. No completed migration in the quiet runs after these changes exceeded 115 ms.

## Spreading voter replacements over the notice

In one `wave-cold` run at load 19 the pause p99 was 125 ms, although no cutover took more than 21 ms on its
source. Nine of the ten longest gaps belonged to migrations that began within a second of a notice. Three
`demo` runs per variant, each on two cores of a busy machine, compared what starts at that moment:

| Variant | Pause p99, ms |
|---|---|
| Everything at once | 122, 176, 161 |
| Background disk copies wait 4 s | 137, 167, 109 |
| Voter replacements wait 1 to 2.5 s | 99, 88, 78 |
| Both | 158, 132, 77 |

The guess had been the disk copies. The runs are noisy, and the last row contradicts the third, so the gain is
likely rather than shown. A group whose only problem is one voter under notice now waits for a part of the
notice, at first 2 to 10% and [later](wave-overload.md) 6 to 15%. A group with a second leaving, silent or missing voter is repaired at once.
