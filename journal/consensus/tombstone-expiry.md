# No rule expires a Raft tombstone

**Problem.** A host keeps a tombstone of each group that it has left, and a watermark of each former peer. The [soak test](../testing/soak.md#what-never-expires) listed both as leaks.
Earlier entries argued that an expiry is unsafe, but nobody had tried one.

**Experiment.** A group committed one write and was destroyed. The tombstones were then deleted from the stores, and one host returned with its replica from before that write.
Each case ran once with three voters and once with five, with equal results.

| The host that returns | The expiry rule that the case tests | With tombstones | Without |
|---|---|---|---|
| A member that was down at the deletion | After a fixed time | Its replica is deleted | **The group exists again** on all its hosts, and serves the outdated value |
| A former member, replaced while it was down | Once every member has applied the deletion | The same | The same |
| A member that starts from an old copy of its directory | Once every host that ever had a replica has applied it | The same | The same |

One stale replica suffices, which was the surprise: a minority was expected to stay without a leader. But a host that has neither a replica nor a tombstone looks like a member that has missed the
creation, so the candidate seeds it.

| Other option | Why not |
|---|---|
| Expire them with the identity of the other hosts, after 24 hours | A host may return with its directory after any downtime, and a power loss of all hosts depends on that. |
| Seed a member only with the consent of the catalog | The catalog remembers 4,096 deletions per shard, and a recovery loses them. The repair of a creation would also need a second group. |
| One watermark per host in place of its tombstones: "I have missed no creation before this one" | VM IDs are random, and groups are created without a common order. It needs a new identifier in every stored format. This is the most promising design. |
| Let the boot for which a replica ID was allocated carry a date, and refuse to create replicas for old ones | Not built. A host without its tombstone then acts like a lost host, which revives nothing. But a member that returns later never learns of the deletion, and keeps its replica and its disk's files. |
| Drop the members from the tombstone of a destroyed group | It shrinks the leak by a constant factor only. |
| Expire a peer's watermark when gossip drops that peer | A long absence is exactly when a directory is restored from a backup, which only the watermark detects. |

**Decision.** They stay, as the known issue `tombstones-never-expire`. A spot host loses its tombstones with its machine, so only hosts that outlive many VMs are affected.

**Tests.** `TestFormerMemberDoesNotRecreateGroupLongAfterItsDeletion` is the second case after a year, and guards against an unsafe rule. `TestTombstoneExpiresIfNoHostHasAReplica` is marked as failing.
