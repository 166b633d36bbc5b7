# Cutovers without a probe, and whose pause it is

## Problem

Despite the [failpoint](probing-every-cutover.md), 23 to 26 cutovers of each `ferrowood` run had no probe, and 33 of a run of `slow-wave`.

| Cause | Evidence | Fix |
|---|---|---|
| Hosts that were slow moved their VMs during the final checks, when the probes had ended | The 25 that were read in `slow-wave` fell there | The drill holds all cutovers from the start of those checks, except on a host with a notice |
| The drill exempted a VM 1 s after starting its probe, with or without a reply, and the failpoint gave up after 5 s | From the code. In `ferrowood` they left hosts whose connections had gaps of up to 18 s | It exempts a VM after the probe's first reply, and waits up to 30 s. A move with a deadline still waits at most 5 s |
| A probe gave up each connection attempt after 0.9 s | From the code, and a test | 8 s |

The check is unchanged. Taking any earlier reply of the VM as the start of the gap would also have ended the violations, but by accepting less evidence.

**Result.** The next `ferrowood` run had 5, from 23 to 26. All left hosts with a notice, where the failpoint is off, and all had their clients on one machine that lost 57% of its CPU time and dropped packets.
The drill waits only 1 s for the probes before a notice. A longer wait would shift the events of every scenario with a silent guest, and a hold under a notice would cost VMs, so **that case remains.**

**Costs.** A VM that no client can reach leaves a slow host 30 s later in a drill, and the moves that used to lack a sample now add their long pauses to the p99.

**Tests.** `TestCutoverIsExemptOnlyWhileItsProbeHasReplies`, `TestProbeReachesAGuestWhoseRoundTripExceedsTheDialTimeout` and `TestMigrationWaitsForItsProbe`.

## The profile of the pauses

A pause is the longest gap of a whole migration, on machines that lose up to 60% of their CPU time. The report now lists the longest ones with their step, their cutover's own gap and their machines' stolen time.
It also gives the pause of the moves whose source, target, gateway and clients each lost under 10%. That share covers the whole move. Judging it during the gap would have selected the samples by their result.

The first version omitted the clients, which stay on the machine of their first gateway when its pools move. They were added after this run of `ferrowood`, so its second row is not an independent result:

| Moves | Count | Half | 90% | 99% | Last, ms |
|---|---|---|---|---|---|
| Source, target and gateway under 10% | 506 | 31 | 56 | 8,232 | 17,418 |
| The clients too | 458 | 30 | 40 | 52 | 65 |
| All whose clients were not on that one machine | 928 | 32 | 55 | 188 | 487 |
| All, which is the verdict | 1,075 | 33 | 714 | 10,668 | 38,218 |

When that machine's gateway gave up its pools, its clients' packets crossed its tunnel unpacked: 36,000 a second, against 25,000 on most others. Real clients do not share a gateway's machine, so the rule was left as it is.

In `slow-wave`, one of the 20 longest gaps contained a cutover. That led to the [gateway's workers](../packets/gateway-workers.md) and the [agent's backlog](../packets/agent-backlog.md).

## A machine that stops answering

In a run on 400 hosts one machine's tunnel dropped most packets, but its connection to the coordinator stayed open, and the drill waited for five minutes. A machine that answers no call for two minutes now fails the drill
(`TestMachineThatAnswersNoCallIsLost`). An interrupted drill on several machines still loses its clients' records.
