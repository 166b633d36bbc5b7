# A busy guest lost its disk to notices alone

**Found by** the profile `chain` of the deadline search, and shown on real processes by an independent test of the disks (a model).

## How it showed

An admitted disk had 78% of the copy limit, on links of 20 Mbit/s. Its three hosts got a notice of 120 s beside three empty hosts, and nothing crashed. The guest kept
overwriting 4 MiB, which took 40% of each receiver's link. No copy was complete at the deadline.

## Cause

Admission counts on 90% of a link. Guests left only 25% to a first copy, and nothing to a second one with slack or without a deadline. Only migrations could ask for more.

## Fix

`copyrank.ComputeLinkDemand` turns a receiver's first and second copies, running or queued, into one rate: twice their bytes by 5 s before their deadlines.
The factor lets a copy start over on another receiver. The receiver reserves that rate on its downlink, and each request carries the share that its source reserves
on its uplink, as if one source were to fail. The guests get the rest, but at least 5%.

A receiver used to slow a remote guest by acknowledging late. At 5% of a link that looks like a lagging member, which the writer removes and the leader replaces, so
the mechanism would attack the very copy that it protects. The replica now answers at once, with a delay for which the writer starts no entry. Probes renew or end the delay.

A second copy also outranks guest memory on its receiver while the whole queue there is tight and can end in time. Before, each copy counted only its own bytes.

| Option | Verdict |
|---|---|
| Give every first copy strict priority over guests | Not built. A drain, which has no deadline, would slow guests to 5%. |
| Reserve exactly the rate that ends at the deadline | Not built. The revocation of a receiver would then always lose the disk. |
| Let a source derive the rate from the stream's header | Not built. It knows neither what the other sources supply, nor the receiver's queue. |

## Cost

While a disk has fewer than two lasting copies, the guests of its sources and receivers can be slowed to 5% of the link for the whole notice. The guest above wrote 32 MiB in it instead
of 120 MiB. A wave in one zone leaves two copies of every disk, and reserves nothing. Fill requests and append responses have a new field.

**What remains.** On the uplink of a revoked host, a second copy still follows guest memory.

**Tests.** `TestDiskOfBusyGuestLeavesWithinTheNotice`, `TestUrgentCopiesDemandTheRateOfTheirDeadlines`, `TestGuestsLeaveTheReservedRate`,
`TestSecondCopyOutranksMemoryWhileItsQueueIsTight`, `TestWritePauseFollowsTheLatestAnswerOfEachMember`.
