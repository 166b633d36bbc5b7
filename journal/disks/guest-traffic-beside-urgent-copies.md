# Clients and disk reads stopped a last copy

**Found by** an independent test of [the reservations for urgent copies](link-for-urgent-copies.md) (a model).

## How it showed

An admitted disk had 70% of the copy limit, on links of 20 Mbit/s. Its three hosts got their notice beside one empty host, which ran its guest. Eight clients sent to
the guest, or the guest read its disk. Nothing crashed, and the disk was lost.

## Causes and fixes

A reservation only slowed the traffic that asked for a share: disk writes and outgoing packets. Everything else took the copy's tokens without a limit.

| Cause | Fix |
|---|---|
| Received packets were never charged. | Beside a reservation the agent charges them, and sends the gateway a rate limit for each VM that is ahead of its share. |
| A read was charged after its success, so one that timed out was free, and was repeated on the next replica. | While guests yield, a read pays before its call. A fill for a read is charged too. |
| A replica made a read wait for the guest's share, until the reader took it for stalled. | It waits 400 ms at most, and otherwise refuses without sending data. The reader repeats refused reads one at a time. |
| Guest bytes beyond the share took the reserved tokens. | Only the share is deducted. |
| Each guest flow kept 1% of the link, so 100 flows kept all of it. | That floor does not apply beside a reservation. |
| Any queue of 200 ms ended the critical pacing for 10 s. | Only a queue of mostly paced traffic does, and only until the delay proves to be latency. |
| The guests' 5%, headers and control traffic exceed the 10% that admission leaves. | Each demand also has the rate that just meets its deadline. Once those add up to 85% of a link, guests keep 1%. |
| A second copy always followed guest memory on a leaving host. | It does so only if a lasting replica can supply it, and only until those rates add up to 85% of that uplink. |

| Option for received packets | Verdict |
|---|---|
| Drop them on the agent | Not built. They have crossed the link by then, and only TCP would slow down. |
| Ask the gateway for a pause, as replicas ask writers | Not built. Small packets would be lost for seconds at a time. |
| Divide the share by the number of gateways | Not built. The limit falls with the guest's debt instead, which settles at the share for any number of senders. |

## Cost

Beside an urgent copy, or checkpoints that are far behind, a guest over its share loses incoming packets. The script's eight clients got 37 MB echoed in 44 s, most of it
after the copy. A guest beside a late copy has 1% of the link, at which a read of 256 KiB takes 10 s on 20 Mbit/s. Such a copy can make a VM miss its deadline.
The tunnel has a new record, and demands have a new field.

## Tests

`TestFloodDoesNotReachALinkThatACopyHasReserved`, `TestDiskOfBusyReaderLeavesWithinTheNotice`, the tests of `linksched/urgent_copy_test.go`, and the
[script](../../test/bugs/fixed/guest-traffic-stops-urgent-copy.sh).
