# The independent check of version 4

## Problem

Version 4 changed the code that can destroy data: last copies, the bucket's heads, deletions and the recovery. A model that wrote none of it
read those paths, aimed faults at them, and recorded real clusters. [Verification](../../docs/verification.md) has the verdicts.

## Aimed faults

| Guess | Result |
|---|---|
| A recovery passes over manifests that the store lists but cannot return | **Confirmed** at 320f42c8 and c25010be. It succeeded, and served the outdated survivor. An unreadable head gave the old spec. Fixed in a2f84dc5: all 4 cases passed at b8530d40. |
| A slow store counts as silent | **Confirmed** at a latency of 1 s with four snapshots, not at 0.6 s. `--source checkpoint` was refused too. Fixed in a2f84dc5: latencies of 0.3, 0.6 and 1 s passed at b8530d40. |
| The heartbeat stops after the loss of most hosts, until gossip has dropped every lower ID | **Confirmed** at c7baa470 in 1 of 2 runs with 20 agents: the restore exited with 0 and started the VM. Fixed in c737c39d: 4 of 4 later runs were refused. |
| A snapshot that is taken during a replacement is lost if one put fails | **Confirmed**, and fixed in c737c39d. |
| A head that reads as absent is overwritten without its retention | **Confirmed** on a store that ignores conditions. Fixed in 8b90fff1: its regression test and 6 cases of the retention passed at b8530d40. |
| The same for a head that reads as damaged | Wrong in 9 runs. The read-back of the first put fails, so the second object survives and prevails. |
| A replica that is rebuilt during an import keeps the import flag | Wrong in 4 runs |
| Hosts that return during or after a recovery lose their later writes | Wrong in 13 runs: they became forks, or the disk's content. |

The simulations of the snapshot, the damaged head and the import flag passed again at b8530d40. Those of the returning hosts, and all scripts, were not repeated there.

## Records

| Commit | Store | Pools | Violations |
|---|---|---|---|
| 320f42c8 | Yes | No | None |
| 320f42c8 | No | No | None |
| c7baa470 | No | Yes | 10 revisions of the settings were accepted twice. 6 writes took 15 to 19 s. |
| c7baa470 | Yes | Yes | 5 revisions of the settings were accepted twice. |
| 5ace9387, three voters | Yes | Yes | 5 such revisions |
| c25010be | Yes | Yes | 1 such revision |
| c25010be | No | No | 2 such revisions |
| b8530d40 | Yes | Yes | None |

`Setting.SetValue` reported a lost race as a success until d7061fbb. Only the record found that; reading had not.
Its regression test passed at b8530d40, where the record accepted none of 379 revisions twice.
The slow writes overlapped a fault that let an agent run for 0.1 s per 1.1 s. The checker's limit is 15 s, and the documented one for a slow host is a minute. The checker detected each of 18 violations that were planted in the first record.

The record at b8530d40 had 120 s of faults: 2 revocations, a canceled notice, 6 isolations, 2 partial partitions, a gateway reboot and an outage of the store.
Its longest outage was 11.1 s, for one VM's writes during overlapping partitions. The checker noted one VM with two replicas in one zone.
No fault was aimed at the change to a migration target's probe (6f2a15d8).

A script found that `evac vm start` fails with `disk_lost` right after `evac vm recover --source checkpoint`, although the VM then starts. The catalog's summary lagged, so fca865a4 confirms a lost disk before a response reports it. `TestStartRightAfterARecoveryDoesNotReportALostDisk` passes; the script was not repeated.

## Earlier reproductions

73 scripts for fixed bugs ran at c7baa470, and 68 passed. The other five failed in their setup:

| Scripts | Cause |
|---|---|
| A VM that is deleted shortly before the loss of its cluster | Obsolete: it waits for the removal of a document, and a head now outlives its VM. |
| Two names that differ only in case | It parses only a TTL of 5 s, and fails at 5e8de8cd too. |
| Three faults during a rebuild on slow links | They allow 30 s for a release. The last three Raft replicas left after 28.9 s at 5e8de8cd and after 29.7 s now, for an unknown reason. |

The first two passed at 4f9d3152 after those steps were adapted. Of the last three, one passed in a repetition and two with 60 s for the release, which no promise limits to 30 s.

The 16 scripts that need QEMU ran at 4f9d3152, and 15 passed. The one that kills an agent during a cutover finds no guest in that state, at 5e8de8cd too.

## Replaced tests

Every change of an existing test from 5e8de8cd to 320f42c8 was read, and later ones were skimmed. The successors are as strict, or their subject was removed with version 2, except:

- `TestRepeatedRedirectFencesFrozenGatewayAfterLostAnnouncement` now has permits, and passes if the gateway ignores its fence socket.
  `TestFenceSocketStopsPacketOfSupersededEpoch` still fails then.
- `TestLastCopyKeepsItsSlotBesideEarlierOnes` waits for copies that have had a slot, not for ones that have it.
- `TestWholeExtentsBypassJournalAndSpaceIsReturned` allows a fifth spare slot, which the undo log holds.
- `TestDamagedCheckpointReplacesNoOutdatedReplica` no longer expects that a recovery passes over the checkpoint, because that served old data.
- The simulation deletes and replaces VMs with `accept_data_loss`, so no seed detects a wrong refusal. The records deleted their VMs without it.
- Two kinds of episode draw from one more variant, so existing seeds have other faults.
