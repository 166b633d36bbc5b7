# Rolling updates

**Problem.** A trial as a new user changed the image of 50 VMs. All were replaced at once, and none kept its address. An unbootable image destroyed a running server, and `evac apply` exited with 0.
A later fix waited for the probe of a replacement, which did nothing for a VM without one, and never gave the server back.

## Who takes a VM through its update

| Option | Verdict |
|---|---|
| The command calls stop, snapshot, import and start, and stores a marker | A killed command leaves VMs stopped, or on an unbootable image, until someone repeats it. |
| A controller with a stored resource for each group | It would finish a group without its caller, and serialize two callers. But groups exist only in manifests, and the catalog would get a second source of specs. |
| **The leader of the VM's group takes the VM through, and the command only paces** | Chosen. Whatever has begun ends, in either direction. A repeated command needs no state of its own. |

The price is that an interrupted command leaves a group with two images, and that two commands at once can each use up `max_unavailable`.

The pacing reads the catalog, which lags. After a kill, the next command could therefore miss a VM that has begun. Taking the emptiest VM first would then choose another one, and exceed the limit. So the order is that of the numbers,
and each request names the VM's revision: an outdated listing chooses the same VMs, and is refused.

## How the disk gets its image

| Option | Verdict |
|---|---|
| Another VM that takes over the name, the address and the ports | A clone starts at once. But a rollback needs the old disk to outlive its VM, and twice the space. |
| A new origin for the same disk | As fast, but a new operation of the disk protocol, which was being replaced. |
| **An import of the image's checkpoint** | Chosen. It is the restore of a snapshot, with its fencing and its flag for a half-written disk. The VM is down for the copy. |

Every overwrite follows a snapshot: that of the former disk, that of a failed guest, which clients may have reached by its address, and that before an undo. The first is read completely before the import, because it
may share a damaged object that only the disk itself could repair. While a rollout is active the record refuses starts and imports, which would put data between the snapshot and the overwrite.
A forced recovery ends a rollout without a further step, because a record from before its end would write the image over later data.

## When a guest has no clients

| Option | Verdict |
|---|---|
| No packets for some time | It breaks idle connections, and a player in a lobby is idle. |
| Track connections from the start of the drain | It misses the idle ones too, and scaling down needs the count before any drain. |
| Ask the guest | Stock images have no agent. A guest that knows better can power off. |
| **Track accepted connections always, and move the table with the guest** | Chosen. Only handshakes and closures take a lock. |

The table is not in the keeper's memory, so a restart of the agent makes the count unknown. An unknown count never ends a drain. UDP peers are 512 timestamps by hash, which undercounts many peers but never reports none.
The probe is suspended during a drain: a server that closes its listener would otherwise be restarted with its players.

## Smaller decisions

- One VM goes alone until one is ready. With `max_unavailable` 5, a bad image would otherwise take five down.
- A wave is a host under notice that still has VMs. Waiting for its release would starve a fleet with 1,200 notices of 120 s a day, in which some host nearly always has one.
- An undo first matched VMs by a hash of the spec. After A, a partial B and A again, it would also have reverted the VMs that never left A. An update now has an ID, which only its own repetition shares.
- Without `update`, a new image takes the same path, because no manifest is better served by losing its address and its way back.

## Tests

The simulation crashes the leaders and owners of VMs in a rollout, and interrupts the pacing twice. It gives the oracle each overwrite and rollback, so a guest that boots afterwards checks every block.
`EVAC_ROLLOUT_SEED_COUNT` sets the number of seeds of `TestRolloutAndItsUndoOutlastCrashesAndInterruptions` and `TestGuestThatNeverBecomesReadyIsRolledBackWithItsDataDespiteCrashes`.
Seeds 1 to 50 of each passed. With the copy left out, or replaced by zeros, the oracle failed them at once. `test/qemu/rollout_test.go` runs the real programs.

These ran once each on `evac dev up` with six hosts, on a shared machine with 32 cores and a load of 100 to 150:

| Run | Result |
|---|---|
| 500 process guests with disks of 1 MiB, `max_unavailable` 25, `drain_timeout` 2 s, the command killed twice | 105 s. By the events at most 25 were unavailable, each stopped for 2.0 s in the median and 2.6 s at most. All kept their IDs and addresses, and read the new image. |
| Three QEMU guests without a probe, `max_unavailable` 3, an image of zeros | Exit status 1 after 68 s, including the boot of the former guest under TCG. One VM was touched. All three had their data and their public ports. |
| The same with `max_unavailable` 0 and `max_surge` 1 | Exit status 1 after 35 s. Only the surge VM had the image. |

`TestDebianFleetRollsDuringAWave` ran once at the same load, with ten emulated Debian guests whose clients wrote to PostgreSQL through published ports:

| Step | Result |
|---|---|
| A new image, `max_unavailable` 5, `drain_timeout` 30 s. Two of six hosts were revoked while they had draining VMs. | 6 min 24 s. All ten VMs moved live, five of them during their drain. Each connection ended 35.5 to 38.1 s after its drain began, and every endpoint stayed. |
| An unbootable image | Exit status 1 after 2 min 55 s, which include the drain and two boots. One VM was interrupted, and all ten had their former image and every acknowledged row. |

Counting clients costs 20 to 27 ns for one packet in each direction (`BenchmarkClientTablePerPacketPair`, three runs at that load). The time of a rollout with a disk of real size was not measured.

A review found that a second `evac apply` after `on_failure: keep` saw no difference, and exited with 0. It now requires such a VM to be ready.

An independent tester (a model) found two more. `--prune` took the revision from after the drain, and so deleted a VM that had been relabelled to keep it; it now allows for exactly the one change that ends a drain.
And a VM beyond `count` was a member only by the manifest's labels, so a changed label left it on the old image with exit status 0. Such a VM now has a label that names its group.
