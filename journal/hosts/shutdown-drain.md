# When an agent may exit after SIGTERM

## Problem

A rolling restart must break no connection, keep two copies of every disk and end promptly. The first
version drained and waited, without a limit, until the host was released.

## Options

| Exit when | Verdict |
|---|---|
| The host is released | Rejected. A release includes deleting the replica files, which a returning host can use. |
| Guests and leaderships have left | Rejected without a measurement. Writes wait for every recorded replica, so each disk with a replica here would stall until failure detection. |
| No guest, no voter, and no disk record names the host | Chosen. The disk controllers remove a leaving replica once two others are complete. |

The timeout is given to the evacuation planner as a deadline. It then saves VMs by priority and stops
the rest itself, so they restart without waiting for failure detection.

## Two hosts at once

With fewer than two usable hosts, a disk controller settles for one copy, which is right for a
revocation and wrong for a restart that could wait. So a shutdown first sets a flag, then asks other
agents whether they stay, and backs off for a random time if fewer than two do.

The wrong guess was that an answering agent is a usable one. In the test with two simultaneous
SIGTERMs, the second host began its drain 157 ms after the first had restarted. The disk leader did not
count the first host as usable yet, and removed the second one's replicas: all three disks had one copy
for about 0.4 s. The shutdown now also requires that the records of its disks and groups already name two
other hosts. The wait is limited to half the timeout, so that stopping a whole cluster still ends.

## Keeping the replica files

Another wrong guess was that a removed replica's files stay until the disk has three copies again. A
leaving host deleted them at once, so every restart copied every disk in full: 180 MiB at 1 MiB/s was
still incomplete after 90 s. A shutdown now calls `Store.ExpectReturn`, which keeps them.

## Measurements

`go test -tags cluster ./test/operations`, on a 32-vCPU machine with a load average near 190; six VMs of
32 MiB, 1 Gbit/s links, each restart begun as soon as the previous API answered.

| Cluster | SIGTERM to exit |
|---|---|
| Six hosts | 1.9 to 2.3 s |
| Three hosts | 2.0 to 3.7 s; later hosts wait for the previous one's resync |

No connection broke. The longest request took 1.7 s, in a run that also restarted both gateways, whose
route the testbed withdraws only after the exit. That is why gateways have `--shutdown-delay`.

## Late cloud notices

A deadline in the past makes the planner stop every guest at once. A host that reads such a notice is
evidently still running, so it drains without a deadline instead: if it dies, the VMs restart a few
seconds later than they could have, and if it does not, they keep their memory.
