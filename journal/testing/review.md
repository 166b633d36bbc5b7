# Review of the code against its dependencies and its own caveats

All reviews on this page were done by models. One that had not written the code read the agent, supervisor, host control, reconciler, provisioning,
catalog, placement, API server, consensus, block store, membership, liveness, route leases, memory,
notices, NBD, the QEMU driver and the guest's TCP stack. Not read: migration, standby, evacuation, link
scheduling, overlay, most of the transport, the CLI and the drill.

## Sources

A second model checked what the first had compared with memory only, and the assumptions of the later changes. The
RFC and the kernel's newer headers were read as copies in other repositories and in patches. No cloud was contacted.

| Dependency | Compared with | Result |
|---|---|---|
| etcd raft 3.7.0 | `raft.go`, `rawnode.go`: asynchronous storage writes, `MustSync`. Every append carries the leader's commit index and the follower adopts it, on which the exemption of learners rests. | Used correctly. A split vote was slow. |
| memberlist 0.7.0 | `UpdateNode` queues its broadcast before it waits, so a timeout of 1 ns loses nothing; `Join`, `Leave` | Used correctly. Our generations had a defect. |
| Pebble 2.1.7 | `DB.Apply` does not sync an empty batch (ours holds a sequence number), empties a large one (we reuse none) and reports a failure through `Fatalf` (ours panics). The compaction scheduler grants at the end of each compaction. `vfs`. | `vfs` creates files with mode 0666. The scheduler's constructor is meant for tests and may disappear. |
| `fsync`, `rename` | The rule that a directory entry needs its own sync | Several files missed it. |
| `PAGEMAP_SCAN` | Its manual page; `linux/fs.h` | The request number, structures and flags match. |
| userfaultfd | `linux/userfaultfd.h`; an edition of the kernel's guide without asynchronous write protection | The features and modes match. `MADV_DONTNEED` raises no event, because none is enabled. The `EAGAIN` and `EEXIST` cases rest on our tests. |
| NBD | `proto.md`; its size constraints in an edition with `NBD_OPT_GO` | Two mismatches. A write past the end still gets `EINVAL`, because QEMU repeats a request after `ENOSPC`. |
| QMP | `qmp-spec.rst`; the table of rate-limited events in `monitor.c` | Replies are in order without `oob`, and `STOP`, `RESUME` and `MIGRATION` are not limited. `x-ignore-shared` has no compatibility promise. The migration states rest on our tests with QEMU 10.0. |
| TCP | RFC 9293, 3.10.7.4, which includes the checks of RFC 5961 | Three mismatches. Challenge ACKs are not throttled, and urgent data is ordinary data. |
| AWS notices | The EC2 guide's page on interruptions | No mismatch. |
| GCP notices | Excerpts of Google's pages: the `preempted` key and its header, the notice duration and the shutdown period | The deadline ignored the poll interval, and our page did not say that the 30 s are best effort. |
| Azure notices | The page on scheduled events, version 2020-07-01 | Fields, time format, scope and states match. One mismatch. |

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
| An NBD write of 2 to 32 MiB ended the connection. | `EINVAL`. | `TestInvalidRequestsFailWithoutEndingTheConnection` |
| A SYN with a later sequence number did not replace a half-open connection, and a repeated FIN did not restart TIME-WAIT. | Both do. | `TestNewSYNReplacesHalfOpenConnection`, `TestSimultaneousCloseEndsInTimeWait` |
| After any failed poll, the next request to Azure had the 150 s timeout of the first. One that hung hid a notice of 30 s. | Only until the first success. | `TestAzureRequestAfterAnErrorHasTheShortTimeout` |
| A GCP deadline could be 1 s late, which exceeds the stop margin of 0.6 s. | One poll interval earlier. | `TestGCPDeadlineAllowsForThePollInterval` |
| A standby load waited for the link's backlog even if that was stuck at a slow target. Found by reading, and not measured. | It is due when the link has spare time that no other VM takes. | `TestLoadIsDueWhenBacklogNoLongerCoversIt` (the rule only) |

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

## Second review

It covered the gateway's confirmations, fence socket and queues, group creation, seeding and recovery locks, the exemption of
learners, delayed replacement, the journal's bulk share, standby throttling and removal, page tables, pooled buffers
and the shared window. It found no defect of safety, and the one of liveness above.

It misjudged another. It saw that a starved gateway reads confirmations too late, but argued without a
measurement that holding packets is cheap enough to drain the backlog. A measurement then showed a
[collapse](../packets/route-leases.md), and the design was replaced.

| Test change | Finding |
|---|---|
| `TestFrozenGatewayPassesNoPacketOfSupersededEpoch` fills the packet socket instead of losing the announcement | Weaker, as is the promise: a fence that the network loses protects nothing. The limit is documented. |
| The scale test counts a wave's traffic until the last release | Needed, since replacements now start after the old window of 5 s. It compares means, which the idle wait dilutes, and no peak. |
| The handoff sweep repeats an unintended post-copy up to three times | Stricter: it accepted either kind before. |
| The checker charges a retry with a long gap; the driver tests time out per command | Stricter; equally strict. |

## Third review

It used the product from the README and the deployment page, with wrong input, and reread the options and their warnings.

| Before | Now |
|---|---|
| `evac init` accepted any `--group-size`, 1 included, and an IPv6, loopback or /30 `--vm-network`. Neither can change later. | Refused. |
| With every host under notice or cordoned, `evac_disks_at_last_copy` was 0 and its alert silent. | Disks are measured against three copies. |
| `evac status --check` found no problem in a fleet of one or two hosts. | It names fewer than three ready hosts. |
| `evac events --type restart` listed nothing, as if no VM had restarted. | An unknown type is an error. |
| A spot host without `--notice-source` started silently. | It logs a warning. |
| Nothing reported a firewall on a gateway's fence port. | Agents probe both UDP ports every 5 s. The gateway logs and counts those that reach only one. |

`deadcode` found nothing that neither a binary nor a test reaches. The identical runs that `duplicates` lists outside import
blocks and generated code are a few accessors and struct definitions, and one pair in `standby`. Three packages defined
the 500 ms tick; `workqueue` now does. Of 31 variants of a manifest, none was misread: two that changed the spelling of an
anti-affinity group showed as a change, which is right, and every rejection named its line and cause.

`placement.ShuffleHosts` still computes the neighborhood for each choice. At 400 hosts that is 55 µs of a call of 257 µs on a
loaded machine, ahead of a round of requests. A cache per VM would need invalidation at each change of the fleet.

New tests cover the reserve for a VM that was evicted before its boot and a new leader's postponed summary; each fails without
its change. The first version of the latter failed in about 1% of its runs, because the postponement is best effort; it now
tries up to four clusters. Another test loses the first announcements to a frozen gateway.

## Left as it is

- SIGTERM counts as a notice, so the delayed replacement adds up to 18 s to each restart of an agent.
- During that delay a disk's controller does not inspect a replica whose host restarted without becoming suspect.
- A restarted host opens a connection to every agent at once, and keeps it for 2 minutes.
- `evac vm delete` asks for confirmation only on a terminal.
- A target that fails during post-copy leaves the cause `host_failure` and no `migrated` event.
- A damaged manifest stops the agent until the operator removes the replicas. Discarding them
  automatically could destroy last copies. A file system that replicas have filled also stops it.
- The capacity check compares totals. It ignores cgroup limits and other users of the machine.
- A copied data directory is not detected if the original has since changed its address, or if two
  copies of a stopped host start together. Rollback detection then erases one or both.
- Two concurrent recoveries of one group that reach no common survivor create two groups. A recovery
  that is interrupted between the rebuild and its event can omit the event when it is repeated.
- The API's `degraded_disks` is relative to the ready hosts: with two of three, it is empty.
- A catalog shard's snapshot is one message of at most 16 MiB. About 100 VMs per shard with labels and
  options of the maximum size would keep it from getting new voters.
- Raft tombstones and the watermarks of departed hosts are never deleted.
- The guest's TCP stack has no keepalive, so a client that vanishes while idle keeps its connection.
