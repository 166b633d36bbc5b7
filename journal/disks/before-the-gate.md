# The gate of the new disk protocol

The new protocol converts existing disks irreversibly, so it must be as safe as the first one before [the switch](protocol-switch.md) changes its default.
All real programs below ran on a machine with 32 cores and a load average of 60 to 200.

## Conditions

| Condition | State |
|---|---|
| Every regression test of a lost disk has a successor that an independent tester finds as strict | [The successors](successors-of-the-old-tests.md) exist. None is skipped, since [the fills at tight deadlines](fills-at-tight-deadlines.md) were fixed. [An independent comparison](independent-check-of-the-gate.md#successors-that-are-weaker-than-their-originals) has found weaker ones. |
| The tests and scripts of the real programs pass | See below. |
| 10,000 new seeds with aimed crashes, many extents and stalled copies lose nothing | No wrong value, and no loss after one destructive fault. [Four seeds failed](fault-seeds.md#results-after-the-independent-checks) with an unavailable disk after two or three. |
| The tests catch the model's 17 mutations in the real code | `go test ./test/mutations -mutate` caught 25 of 25, after the last change of a rule. CI does not repeat it. |
| 200 states of the previous release convert with every acknowledged block | [Done](conversion.md#results) for 355 states of whole agents, and for all recorded clusters. |
| An independent tester aims faults at the real programs | [The first check](independent-check-of-the-gate.md) found nine defects, and a second one, in simulation, seven more. [All but one are fixed](#fixes-after-the-checks). |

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
| A replica returns after its disk has grown beyond its host's capacity | **Failed:** the host then counted 200 MiB of 100 MiB. It is fixed, and a scenario covers it; the script was not repeated. |

Three scripts depend on the first protocol: they wait for a removal, expect a full volume to refuse a write, or look for an acknowledged value in a data file, which lacks pending
entries. They passed once those lines were changed. Three more fail in their setup under both protocols.

## Fixes after the checks

| Defects | Fix |
|---|---|
| Deletions and fills that relied on `Log.Start` | [The writes after the start of an open log](writes-after-the-log-start.md). A member also counts for a deletion only with the last pending entry of that copy. |
| Erased and recreated members, and a log of one member | [Members that prove nothing](members-that-prove-nothing.md) |
| Read-only members, an unconfirmed last holder, and writes up to a deadline | [Answers that outlast a member](answers-that-outlast-a-member.md) |
| A cut leader, cut receivers and a full list | [A leader that reaches no spare host](leader-without-spares.md) |
| The salvage, and a second recovery | [Forced recovery of a disk with a log](../recovery/branches-of-a-log.md#what-the-tests-changed) |
| An idle disk stayed on full volumes | A host whose storage fails changes the version of each record once, which wakes the leader. |
| A replica grew beyond its host's capacity | It keeps its size and counts as read-only until there is room. |
| One crash beside a damaged object, early in a notice | A revoked full replica waits for two full successors, until 15 s before its deadline. |
| Fills retried only the store while one object kept failing | A fill counts the time since the store last supplied anything, and not since its last successful read. |

## Known gaps

- A restarted member [is not trusted alone](last-member-after-a-restart.md#what-remains) once its log has had two members for 15 s.
- A disk whose conversion is undecided is not copied during a notice. Copying it would need the first protocol, or a conversion that guesses the end.
- The real programs above ran before these fixes.
- The speed was not compared with the first protocol. Entries are not compressed.
