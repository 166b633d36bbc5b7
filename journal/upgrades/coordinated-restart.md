# Version 4 upgrades by one coordinated restart

## Problem

The release 5e8de8cd operated at versions 2 and 3, so that upgrades could roll. That took 61 checks of the version in 51 files, and second
behaviours for disks, backups, replacements and gateways. The hour at version 2 had three known issues of its own, one of which left a disk lost
beside a current copy. Version 4 changes the disk and packet protocols, so a rolling upgrade would have kept two of each.

| Option | Why not, or what it costs |
|---|---|
| Operate at versions 3 and 4 | Two disk protocols, and the known faults of the old one for an hour after each upgrade. Not built. |
| Stop the cluster, as for version 1 | Every guest reboots, which is what evac exists to avoid. |
| **Kill all agents together, and let the keepers hold the guests** | One stall of every guest, and no downgrade. Chosen. |

The readers of old files, buckets and Raft commands stay, and so does the mechanism for later rolling upgrades.

## Three rules

**A converted node gossips no version until the settings have committed it.** A node of version 3 that hears a later version stores it and exits,
and that binary cannot be changed. The commit needs a majority of the voters of the settings, which one stray node does not have. Until then the file
`converted-from` tells a restarted node that its `cluster-version` is only a bar against earlier releases.

**A node converts nothing while an earlier one answers.** Before it writes, it offers only the earlier ALPN protocols to its seeds and 16 former members.
A completed handshake with a certificate of the cluster ends it with status 2. The unit restarts it every 0.5 s, so the new release starts by itself when
the last old node has ended. Gossip could not serve as the probe: joining changes the member cache, and replaces the host's entry in the old cluster.

**For a minute, a host that was never heard has no witnessed silence.** Leaders and confirming voters both read that one value, so its VMs do not fail over and its
disks are not reported lost. A host that has started and then crashes still fails over after 4 s.

Each rule was removed from a copy of the source, and `TestPreviousReleaseUpgradesUnderLoad` was run once against the binaries of 5e8de8cd:

| Removed | Result |
|---|---|
| The probe and the rule for gossip | The start of one new host ended all seven nodes of version 3. |
| The probe, as if a partition had hidden the old cluster | The five untouched agents kept running. The new nodes exited with status 2, but only as a lasting minority, and had changed their files. The VMs of the converted host lost their connections. |
| The minute | With one host 20 s late, a client's connection was reset. |

## Measured stall

Six agents, one gateway and an object store on one machine, with eight process guests of 64 MiB. Each guest had one client that wrote blocks over one connection,
with a Zipf distribution. The stall is the longest time between two of its replies. Other work kept the load average of the 32 vCPUs between 40 and 120.
The table has the range over the guests for each of three runs, at e5f4687b.

| Restart | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| All nodes together | 1.7 to 2.3 s | 2.0 to 2.2 s | 2.0 to 2.2 s |
| Kills 0.3 s apart, each followed by a refused start | 2.9 to 4.1 s | 3.2 to 4.1 s | 3.3 to 4.8 s |
| One host 20 s late: its guests | 20.8 s | 20.9 s | 21.3 s |
| The same: the other guests | 2.1 to 2.8 s | 1.8 to 3.0 s | 2.2 to 3.1 s |

In all nine, no guest restarted, no connection broke, and every block, snapshot and spec was as expected. The stall includes the client's retransmission
timeout, and was not broken down. An address of a former member that drops packets adds up to 2 s to the probe; these runs had none.

## Wrong guesses

- Raising `Supported.Min` and treating a stored 3 as a 4 opens every fixture, and is what the first row of the removals shows: it ends a running cluster.
- A tolerant probe that refuses only if most nodes are old was considered, so that one forgotten node cannot block the upgrade. It converts data, irreversibly,
  in the middle of a rolling upgrade by the old instructions. The strict rule costs at worst the guests' memory, after a minute of errors that name the node.
- The first run failed for the three VMs that were created last. The test had taken the expected values from `evac vm list`, which lags behind the groups. It passed with `evac vm show`.

## What remains

- The old release has no maintenance mode, so kills that are more than 4 s apart cause failovers.
- The run has process guests only, no systemd and no real network. Running guests of version 2 were not tried.
- Two tests of the space of a replica had run only without an undo log. With it, one needs one more spare slot.
