# Review of the code against its dependencies and its own caveats

A reader who had not written the code read the agent, supervisor, host control, reconciler, provisioning,
catalog, placement, API server, consensus, block store, membership, liveness, route leases, memory,
notices, NBD, the QEMU driver and the guest's TCP stack. Not read: migration, standby, evacuation, link
scheduling, overlay, most of the transport, the CLI and the drill.

## Sources

| Dependency | Compared with | Result |
|---|---|---|
| etcd raft | `raft.go` and `rawnode.go` of v3: asynchronous storage writes, `MustSync` | Used correctly. A split vote was slow. |
| memberlist | `UpdateNode`, `Leave` | Used correctly. Our generations had a defect. |
| Pebble | `DB.Apply`, `vfs` | `vfs` creates files with mode 0666. |
| `fsync`, `rename` | The rule that a directory entry needs its own sync | Several files missed it. |
| `PAGEMAP_SCAN` | Its manual page | The structures and flags match. |
| NBD | `proto.md` (an edition without `NBD_OPT_GO`) | One mismatch. |
| AWS notices | The EC2 guide's page on interruptions | No mismatch. |
| RFC 9293 and 5961, userfaultfd, QMP, GCP and Azure notices | The reader's knowledge only | One mismatch, in TCP. |

## Defects fixed

| Defect | Fix | Test |
|---|---|---|
| After a damaged journal frame, the next segment was replayed over the gap. The replica claimed the latest progress and had old blocks with valid checksums. | Only a full segment has a successor. | `TestReplayStopsAtDamagedFrameOfEarlierSegment` |
| A missing manifest deleted every replica file of the host. | The agent refuses to start. | `TestMissingManifestKeepsReplicaFiles` |
| A guest that did not pause within 10 s was killed, though it still ran. | The migration aborts. | `TestGuestThatDoesNotPauseKeepsRunningOnItsSource` |
| Two candidates of one term waited 1 to 2 s. One election test failed 8 of 400 runs. | One of them retries after 300 ms: 0 of 500. A first version that retried only if the third voter was suspect left 5 of 400. | `TestSplitVoteDoesNotWaitForElectionTimeout` |
| After a second process with a host's ID had stopped, peers kept resolving the ID to it. | The survivor raises its generation. | `TestHostReclaimsItsIDAfterItsCopyStops` |
| The data directory's own entry, the member cache, the join token, credentials, exported images and the rollback's renames were not synced. The host state had mode 0644. | Package `durable` replaces four copies of this logic. | `TestReplacementIsAtomicAndDurableAcrossPowerLoss` |
| An interrupted rollback erasure leaked all replica files. Standby files could keep a full host from starting. | Both are removed before the first write. | `TestStartCompletesAnInterruptedErasure` (the former only) |
| The API accepted 4 TiB of memory and 64 TiB of disk; regions end at 1 TiB and replicas at 8 TiB. | Equal limits. | `TestEveryValidSpecFitsTheStorageLimits` |
| TCP accepted data with an arbitrarily old acknowledgment (RFC 5961, 5.2). | Challenge ACK. | `TestDataWithImpossiblyOldAcknowledgmentGetsChallengeAck` |
| `NBD_OPT_LIST` ignored a payload. | `NBD_REP_ERR_INVALID`. | None |

## Defaults changed

| Before | Now |
|---|---|
| A block that nobody read could lose all its copies unnoticed. | A scrub at 8 MiB/s. |
| `--memory` and `--disk` could exceed the machine. | Refused without `--allow-overcommit`, which drills pass. |
| A copy of a running agent's data directory, as from a machine image, took over its ID. | The copy finds the original at the recorded address and exits. |
| A second agent with the same name hid the first. The newest of three hosts named `localhost` would see only itself and create disks with one copy. | The newer one exits during its first 10 s, and logs an error after that. |
| Only Pebble's lock, which is released in between, kept two agents out of one directory. | A lock for the life of the agent. |

## Design

`deadcode` found nothing unreachable; `diskrecord.SetOwner` had only its own tests as callers. Of the
40 largest duplicates, nearly all are generated code, import blocks and test setup. Private copies of
`Notify`, `Sleep` and `Signal` now use `workqueue`, except in `drill`. The supervisor's
source side is three files. The package table had `gateway` above its importers and lacked several
packages; `test/layers` now checks it.

## Left as it is

- A damaged manifest stops the agent until the operator removes the replicas. Discarding them
  automatically could destroy last copies. A file system that replicas have filled also stops it.
- The capacity check compares totals. It ignores cgroup limits and other users of the machine.
- A copied data directory is not detected if the original has since changed its address, or if two
  copies of a stopped host start together. Rollback detection then erases one or both.
- Two concurrent recoveries of one group that reach different survivors create two groups. A recovery
  that is interrupted between the rebuild and its event can omit the event when it is repeated.
- `evac status` measures redundancy against the hosts that are left: with two of three hosts, no disk
  counts as degraded once gossip has dropped the third.
- A catalog shard's snapshot is one message of at most 16 MiB. About 100 VMs per shard with labels and
  options of the maximum size would keep it from getting new voters.
- Raft tombstones and the watermarks of departed hosts are never deleted.
- The guest's TCP stack has no keepalive, so a client that vanishes while idle keeps its connection.
