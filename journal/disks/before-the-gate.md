# The gate of the new disk protocol

The new protocol converts existing disks irreversibly, so it must be as safe as the first one before [the switch](protocol-switch.md) changes its default.
All real programs below ran on a machine with 32 cores and a load average of 60 to 200.

## Conditions

| Condition | State |
|---|---|
| Every regression test of a lost disk has a successor that an independent tester finds as strict | [The successors](successors-of-the-old-tests.md) exist. Those in `internal/disk/diskservice/testdata/open-scenarios.txt` do not pass in every run. [An independent comparison](independent-check-of-the-gate.md#successors-that-are-weaker-than-their-originals) has found weaker ones. |
| The tests and scripts of the real programs pass | See below. |
| 10,000 new seeds with aimed crashes, many extents and stalled copies lose nothing | See [the seeds](fault-seeds.md). |
| The tests catch the model's 17 mutations in the real code | `go test ./test/mutations -mutate` caught 21 of 21, before the last changes. CI does not repeat it. |
| 200 states of the previous release convert with every acknowledged block | [Done](conversion.md#results) for 355 states of whole agents, and for all recorded clusters. |
| An independent tester aims faults at the real programs | [Begun](independent-check-of-the-gate.md). It has found losses, so the gate has not passed. |

## The real programs with `EVAC_DISK_LOG=1`

Each row is one run.

| Test | Result |
|---|---|
| `test/cluster`, `test/operations`, the fixtures of `test/upgrade`, and eight disk tests of `test/qemu` | Passed. |
| The upgrade of a running cluster of release 5e8de8cd, in its three timings | No guest restarted, and every acknowledged write survived. Writes stalled for 2.7 to 6.8 s on six reserved cores; a VM whose host started 20 s late stalled for 22 s. A first run without reserved cores failed, with agents silent for up to a minute. |
| The drill `last-copy`, without an object store | Every check passed. The hosts were released 53 s into a notice of 120 s, and all disks had three copies 216 s after the last crash. |
| A write after an outage of 2 s | It took 1.8 s. |
| A replica that stays slow | It was reported and replaced. |
| A writer whose link loses 30% of its packets | It changed the members of none of its 12 disks. The original script counts a log message of the first protocol, and passed without proving that. |
| Two disks on three hosts with a notice of 5 s, of which the copies need most | Passed on reserved cores. On the shared ones both protocols lost a disk. |
| A host whose volume returns only I/O errors | It was released after 1 s. |
| A replica returns after its disk has grown beyond its host's capacity | **Failed:** the host then counts 200 MiB of 100 MiB. |

Three scripts depend on the first protocol: they wait for a removal, expect a full volume to refuse a write, or look for an acknowledged value in a data file, which lacks pending
entries. They passed once those lines were changed. Three more fail in their setup under both protocols.

## Changes that are in the history and not in the tree

Each passed its own tests, but they were not tested together. Apply them with `git cherry-pick`, and remove the marks of the known issues that they fix.

| Commits | Content |
|---|---|
| 743cc0a3, 47437db5, 61ca9ecf, 48d8f6b8, 91ba96ac | A copy is deleted only beside two with all its writes. Replicas outside the log, and those of a lost disk, get the latest writes. A leader that is itself partitioned from the successors still loses the disk. |
| 9071abc5, 248cb621, de0933fa, 69384dd8, d2511183 | No commit on one member; erased and recreated members prove nothing; a part of the salvage. They conflict with the first row in the comment of package `diskprotocol`. |
| f94bfbe6, 29e57fb2 | The change of the default, with its tests and its pages of the manual. |

## Known gaps

- A restarted member [is not trusted alone](last-member-after-a-restart.md#what-remains) once its log has had two members for 15 s.
- The speed was not compared with the first protocol. Entries are not compressed.
