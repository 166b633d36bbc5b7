# Every change of versions 2 and 3

This was the changelog at 5e8de8cd. It had 228 items for version 3 alone, mostly repaired defects, and the few that need an
action were hard to find among them. The [changelog](../../CHANGELOG.md) now has only what a user must do or will notice.

## Format version 3

Supports cluster versions 2 and 3. The upgrade from version 2 is rolling. A fix that needs a new stored field
takes effect when the cluster version rises to 3, one hour after the last node.

### Disks

- At version 3, a leader that is cut from a VM's host no longer adds replicas which that host cannot reach.
- A disk that `evac recover` took from a backed replica gets the blocks of lost objects from the full copies that return. It no longer reads outdated blocks from the checkpoint of an independent recovery. At version 3 a stored lineage tells them apart; without one, a checkpoint that follows an earlier recovery is refused unless the disk's record names it.
- At version 3, a replica keeps the values that unacknowledged writes have replaced, so a restart that discards those writes no longer costs blocks in a later crash or with a lost object. Random 4 KiB overwrites are about 30% slower.
- At version 3, a restart that discards a write on the host with the new second copy no longer lets one more crash lose the disk. That includes a large discard, as by `fstrim`, which proceeds at 12 MiB per round trip while a replica is rebuilding.
- `evac recover` and `evac vm recover` no longer serve an outdated replica, and then delete the current one, if that is on a host which the disk's record does not name.
- At version 3, `evac recover` keeps a growth of the disk that the surviving voters have missed.
- The last copy of a revoked disk no longer waits behind those of a drain or a later deadline, and standby files give way to it.
- A sole replica no longer serves old data after the journal has lost the header of its last record before those of other disks.
- A replica that has missed a large discard, as by `fstrim`, no longer needs a request per extent, which could outlast a notice.
- An unreadable block in the last write of the only complete replica no longer keeps the rest of the disk on a revoked host.
- At version 3, a rebuild that ends during a write keeps the value that this write has replaced.
- At version 3, a restart beside a damaged replica no longer keeps returning holders from repairing the blocks that were not being written. That replica also restores the writes in flight from its undo log.
- An import no longer zeroes the rest of the block in which its image ends.
- A resync, a notice to the host with the later writes, or many later removals no longer keep two copies from being merged. The first needs version 3.
- A new replica that rejoins during a write no longer refuses to merge with the copy that lacks this write.
- A late answer, a restart of a read-only holder or a takeover no longer discards an intact second copy.
- A notice to the host that receives a disk's last copy no longer discards that copy.
- A resync keeps the blocks that a backed source lacks, and a takeover beside backed replicas no longer loses blocks with an object.
- `evac vm recover` succeeds only once the disk is usable. With `--accept-data-loss` its last resort is a former copy, which it names. It also accepts a resyncing copy after the loss of the disk's group, and at version 3 replicas that are older than the checkpoint.
- A revoked host keeps a disk's last full replica until 15 s before its deadline, so its release can take longer.
- I/O no longer hangs while holders leave beside a host without room, after a full volume fails a large write, in a partition between two zones (version 3), or after a crash during another holder's pause. A hung device delays only one read.
- A silent object store no longer limits a leaving host to two disks per 10 s, and a host whose volume has failed is released.
- After a power loss, one holder and a rebuild that was waiting or resynchronizing suffice to restart a VM.
- A holder that is rolled back during a write no longer counts as current without it.
- A pause of a disk's last holder without a deadline no longer loses the disk while no other host has room.
- At version 3, `evac recover` and `evac vm recover` recover a VM that has never run even if no replica of its disk is left.
- One unreadable sector of a replica's index or of the journal no longer stops the agent or the host's other replicas.
- Such a sector in an entry page no longer blocks the I/O of a disk with one complete replica. That replica also repairs unreadable blocks from a former holder that cannot rejoin.
- At version 3, a replica with an unfinished rebuild repairs damaged blocks of the others, and is not deleted with their only values.
- At version 3, a leader on the far side of a partition no longer removes the only replica that the writer reaches.
- A running VM no longer restarts when its last complete replica is lost after a restart of the host with the later writes.
- A writer no longer removes a healthy replica just after a partition has ended. A write can wait 50 ms longer for the removal of a silent one.
- A finished copy is promoted although the VM moves or restarts while every complete replica is on a full volume, and `evac vm recover` waits for a replica that can write.
- A new replica on a full volume no longer keeps a healthy former holder from becoming the second copy.
- At version 3, a notice or a full volume on the host that merges two copies no longer loses the later writes.
- Those writes leave before every other copy and need no free slot. A copy no longer starves behind one in the opposite direction, nor a last copy behind a merge between staying hosts.
- Those writes also leave a host that has only copied them, and reach a former holder that has a discarded write.
- At version 3, a resync copies its differences first, and then finishes without a source. Until then it saves up to 512 MiB of replaced values, from which `evac vm recover --accept-data-loss` restores the former copy if no later write is known to be acknowledged.
- Those values also repair the blocks that a resync took over as corrupt, once the host with the later writes returns.
- At version 3, a former holder rejoins beside a second copy whose rebuild has stalled for 30 s, and takes over the later writes even after an interrupted resync.
- A second host without room no longer stops the writes of a disk that has never had two copies. A write that fails on every holder waits 12 s for a replacement to start, instead of up to 42 s.
- Damaged blocks that a former holder cannot repair no longer keep it from repairing the others.
- `evac vm recover` no longer reports a disk as lost whose merge has just ended.
- At version 3, `evac recover` takes the bucket's checkpoint if the surviving replica is older, and creates no empty disk beside a stored one. A recovery that yields no disk no longer replaces the spec in the bucket.
- A recovery without `--accept-data-loss` no longer serves a former copy that has just joined the set again.
- A hung device delays a restart by 10 s instead of 12 s.
- A disk whose only holder has restarted is reported as `disk_lost`, is repaired if its VM runs without I/O, and returns with an incomplete replica that is ahead.
- At version 3, a replica that was deleted on a full volume no longer returns as damaged after a restart.
- A disk is no longer reported as lost just after a network outage or a shortage of CPU time, nor after a create that has failed.
- A former copy no longer counts beyond its host's capacity after a growth.

### Snapshots and restores

- `cluster restore` fails for an image whose name belongs to an image with other content.
- A compaction or a rewrite during a snapshot restore no longer deletes the checkpoint from which a failed restore puts the disk back.
- With the cluster's own data key, `cluster restore` no longer advises the deletion of a VM, which would delete its backup.
- A failed attempt to create a clone no longer makes `cluster restore` report a lost VM.
- A snapshot cannot be deleted while its restore is unfinished, and its exports outlast its deletion. One that overlaps an import is refused.
- A delayed `DeleteSnapshot`, `RestoreSnapshot` or `DeleteImage` no longer applies to a later snapshot or image of that name.
- An object whose responses the store keeps ending early, as SeaweedFS does for a damaged one, no longer blocks the repair of a spec, the copy of a manifest or, at version 3, the restore of an earlier checkpoint.
- A snapshot after a growth has the new size. A schedule continues at 512 snapshots. Default names have microseconds, so two commands in one second take two snapshots.
- `evac cluster restore` starts a VM only on its latest whole checkpoint, reports every other one also when it is repeated, and omits deleted VMs.
  It prints the time of the content, and restores requested addresses first. A damaged object costs only what it describes; `--dry-run` fails if a spec cannot be read.
- Specs, the list of images, snapshots and images are read back in the background. What cannot be repaired is `checkpoints_failing`.
- A snapshot restore leaves the disk alone if it cannot upload it first. At version 2 it keeps the former content as a temporary snapshot.
- A deleted VM that `evac recover` brings back can be restored from the bucket again within seconds.
- A snapshot restore also puts the former content back if the lost object is one that the disk shares with the snapshot.
- A host that runs alone from an old data directory no longer deletes later snapshots and checkpoints, or drops later images from the bucket.
- An import or a restore that cannot reach the disk no longer keeps the VM from starting. An import can end inside a lost block, whose rest becomes zeros.
- At version 2 too, `evac cluster restore` omits a deleted VM, and takes no part of an import for a whole disk.
- A deletion reaches the bucket before `DeleteVM` returns, or `evac status` reports it. A late put of the spec no longer undoes it at version 2.
- After two independent recoveries, a disk whose restore would take the abandoned history is reported, and takes no snapshot, until `evac vm recover`. Before that, `evac cluster restore` reports the VM and leaves it stopped.
- A new VM no longer hides a lost one of its name from `evac cluster restore`, which also takes former IDs, and skips a VM that its cluster had restored itself.
- At version 2 too, a repeated restore reports an outdated disk, a restore by ID refuses the copy of another VM, and a copy without a checkpoint does not hide its source.
- `evac cluster restore` no longer omits a VM whose deletion old data directories have undone.
- At version 2 too, `evac cluster restore` prints the time of a disk's content, and reports the lost successor of a snapshot. For a checkpoint of the previous release it prints `before TIME`, which is `upload_time` in JSON and the API.
- `evac cluster restore` reports a disk whose spec the store has lost.
- From a bucket of version 2, a VM with an interrupted import gets its last snapshot or earlier checkpoint, and is reported.
- `evac cluster restore` reports a disk from before a finished import, and infers a lost checkpoint from its block objects.
- An export, or any other stream, whose connection is lost between two messages ends with `unavailable` and exit status 6.
- A snapshot no longer waits for `--object-store-fetch-rate`, and small downloads no longer starve large ones under it.
- A leaving host no longer reports `checkpoints_failing` after the store has returned.
- Restores and exports of snapshots skip discarded extents.
- A change of `--object-store-fetch-rate` applies to running downloads.
- A replica that a recovery adopts no longer counts as full while it fetches.
- An error of the store or of a proxy no longer counts as an empty bucket or a lost object.
- An agent that missed a change of the store's credentials learns them within seconds.

### Consensus and failover

- A recovered catalog no longer lists a deleted VM after a voter that knows of the deletion has returned, nor stops a later VM of that name for it.
- A data directory from when its host was a group's only voter, such as the backup after `evac init`, no longer replaces the current catalog.
- A host whose Raft volume has stalled no longer blocks the replacement of voters. At version 3 it gives up its votes, as does a host that is cut from the gateways.
- At version 3, a partition between two zones no longer restarts healthy VMs, and a VM whose host reboots restarts although that host is cut from the group's leader.
- A cut link between a migration's target and the leader no longer adds 0.5 s to the pause. A target that most voters cannot reach is refused.
- At version 3, a host's deadline ends a VM's `failover_timeout` under any leader.
- Stopping all agents with two SIGTERMs no longer shrinks the groups, so the cluster starts beside a lost host. Each drain on SIGTERM begins 1 s later.
- `evac recover` names the VMs in the object store that a rebuilt catalog lacks.
- `evac recover` recovers a VM that has never run. It fails if a catalog shard had no replica left, because it cannot name the VMs that were lost with it.
- `evac recover` no longer revives a deleted VM from a host that has just returned. It reports a VM that the catalog does not list, which `evac vm recover ID` brings back.
- A disk or address group replaces a voter that has lost its replica also after a failed leader transfer.
- The guest of a VM that was deleted without its voters ends when its host returns.
- A recovery prevails over an earlier one whose agents are all down, if it reaches a gateway.
- A gateway no longer routes hosts that have missed a recovery after it restarts. `evac recover` and, at version 3, `evac status` report them, and `evac vm recover` accepts their state.
- Label rules work above 16 MiB of labels in the cluster. At version 3, a catalog shard above that size gets new voters.
- A group shrinks only after its remaining voters have stored an entry, so a removal no longer waits in the log until they are lost.
- Voters no longer follow two disk replicas into one zone. At version 3, one zone's majority does not evict an owner that a third zone hears.
- At version 3, an owner that lacks a gateway and that most voters have lost is evicted if a healthy host exists. Separate short cuts from a disk do not add up to a failover timeout.
- At version 3, an owner that reaches one voter and its disk keeps its VM, and one that is cut from its disk loses it, whichever voter leads.
- A host that most voters have lost keeps its VMs whatever its other conditions, as long as it reaches its disks and the gateways.
- A notice to the only holder that such a host reaches no longer restarts its VM at once.
- Elections, commits and failovers finish when every Raft sync takes seconds.

### Keys, hosts and gateways

- At version 3, a lagging gateway passes no packet of a VM's old owner once the next one runs, even if it misses every announcement.
- A host is not released, and a draining agent does not exit, while a slow gateway still sends a moved VM's packets to it.
- At version 3, an overloaded gateway no longer makes healthy hosts evacuate.
- Agents avoid a gateway whose firewall was closed at its start, and guests' DNS queries no longer hide one that closed later.
- At version 3, label rules keep their last known addresses through a live migration. An agent leaves a gateway that lacks a catalog shard.
- At version 3, `no_signing_node` is reported if every running signing node has missed the last rotation.
- `evac host remove` through an agent that is cut off no longer removes a healthy host. It needs the catalog, unless the host is released and answers.
- A pause no longer repeats packets whenever a QEMU guest is behind with its input, and no longer hangs, rarely, until the guest is restarted.
- Guests reach Azure's platform address 168.63.129.16 only for DNS and replies.
- A host that missed a key rotation uses its new join token even if another outdated host accepts it. Without one it drops the retired key and says so.
- A removed host exits, is no member for the other nodes, and no longer blocks `evac keys retire`.
- A gateway that is stopped just before it writes a packet to a client no longer passes it after the VM has moved. This needs `CAP_BPF`, which the packaged unit grants.
- After a refused adoption, the next instance waits until no gateway can pass packets of the old one.
- At version 3, a VM receives no packet from another VM's old host after one from its new host, even if it moves in between.
- A gateway that cannot store the cluster version requires permits all the same.
- An agent that is starting is reported as unreachable, not with `unknown method`.
- An I/O error during the rotation of the Raft store's log ends the agent like any other storage error, not with a fatal error of the runtime.
- At version 3, a failed create whose `created` event was published gets a `deleted` event.
- A removed gateway no longer rejoins when it restarts. The removal of one that last ran the previous release, and so can rejoin, fails.
- A frozen gateway delays label rules by one timeout, not by several.
- `evac keys reset` works on an agent that missed a rotation, and new credentials work on every node when `evac keys rotate` returns.
- A spot agent that has lost `raft/` rejoins with its join token.
- A DNS name no longer has the addresses of VMs whose names differ only in case, and labels with spaces or non-ASCII letters resolve.
- A gateway restores its DNS address, and starts its DNS server as soon as port 53 is free.
- A name that an agent shares with a gateway selects the agent in every host command.
- An AWS rebalance recommendation no longer hides an error of the scheduled events, or withdraws their deadline after an agent restart.
- A stalled data volume no longer blocks the polling of notices, and a lost first request to Azure no longer does so for 150 s.
- `evac host uncordon` no longer ends a drain or cordon that the cloud has requested. To disregard AWS rebalance recommendations, use `--aws-rebalance ignore`.
- At version 3, a step of the wall clock before an agent restart neither drops nor prolongs a notice.
- A released host whose notice ends while no signing node runs can restart its agent.
- At version 3, a drain or cordon that the cloud has requested survives an agent restart.
- DNS and label rules no longer go back to the old catalog of an isolated voter.
- At version 3, DNS denies no name while a recovered catalog has an unconfirmed VM.
- UDP exchanges follow a VM that moves while it has no ingress rules.
- The VMs of a third host that is cut from a gateway move after a minute, instead of never.
- A dead node no longer delays by 2 s the start of an agent whose signing nodes are restarting too.
- The restart of a spot agent during a key rotation no longer leaves other nodes without the new key's secret.
- Every running node refuses the old credentials when `evac keys retire` succeeds.
- Many dead signing nodes no longer delay a revocation by 1 s each.

### Commands and status

- A qcow2 image that is cut inside a table or a compressed cluster is refused, instead of being imported with wrong content.
- A repeated `evac apply` or `evac vm create` fails while a VM that should run does not. `--prune` then deletes nothing. A script that expects pending VMs must accept that failure.
- `evac host drain` and `revoke` also report a VM that is in its switchover or post-copy when they begin.
- `evac events --follow --since` no longer drops events that arrive late.
- Imports and exports no longer lose their connection on a slow link. One whose agent stops now fails after a minute instead of 4 s.
- `evac status` reports a snapshot schedule that a restore has brought into a cluster without a store.
- `evac status` reports a silent object store 10 s after the request for a spec, instead of 40 s.
- `evac apply --prune` and `evac vm start --label` skip a VM that evac renamed to `NAME-conflict-N`.
- A start or an `apply` no longer cancels a restart, and a start during a shutdown boots the VM again. `vm stop` and `vm restart` exit with 4 if another command cancels them.
- `evac apply` validates every spec and address before its first change, needs `--allow-replace` for another `address`, and fails if a VM that it creates or starts does not run.
- `ReplaceVM` no longer brings back a VM that another request deletes.
- `host revoke` and `host drain` take their result from the events, and exit with 6 if a VM's outcome is unknown. They wait up to a minute for a guest that has moved during its shutdown.
- A refused `evac cluster set` changes nothing, and a call that fails after a change has an `api_change` event.
- A restart holds the room for its new resources. If they fit nowhere after a crash or reboot of the guest, the VM boots with its former ones.
- `vm stop` and `vm delete` return when the memory is free, so the next start or create finds it.
- A drained VM that fits nowhere no longer blocks starts and creates.
- A guest that powers off after the warning of a restart boots again, also if its agent was killed in between.
- Status counts disks and groups as short also with fewer than three ready hosts, and reports a host that falls silent under notice with VMs.
- The dashboard shows evacuations that have failed, each with its own row, and marks incomplete lists. The keyboard focus stays on its VM.
- A client with one gateway as its server leaves an agent that is cut off.
- A QEMU VM can be created and updated through an agent without QEMU or without its kernel.
- An empty `--image`, `--from-image` or `--to`, `--snapshot-keep 0`, and YAML tags such as `!!binary` are refused instead of ignored. Omit such a flag or tag.
- A selector with two values for one label is refused, and `--label` and `--option` keep a closing quote.
- A new host adopts the cluster version when it joins, not up to a second later.
- `vm restart` is refused, and the guest keeps running, if its host is cordoned or draining and no other has room.
- A VM no longer keeps the reason `cannot leave host` after an agent restart has ended the drain.
- An attached `vm console` continues after a restart of the guest's agent.
- A rolling restart no longer exceeds `--max-unavailable` with a VM that has just moved or whose host does not answer.
- A command that waits for a boot exits with 3 if the VM is deleted or replaced meanwhile.
- The package includes this file.
- The rolling upgrade also waits for `/readyz`. Add that to scripts, which otherwise go on past a node that fails to start.
- At version 3, a `ReplaceVM` whose agent fails after the deletion still creates the new VM, which is listed and can be deleted meanwhile.
- A `CreateVM` that was delayed on a used connection no longer brings back a deleted VM.
- A change without `revision` that was delayed on a used connection no longer undoes a later one.
- A start, stop, update or setting whose commit is not answered in time is no longer executed again after a later change. For a VM or the object store, the call is then `unavailable`.
- At version 2 too, only one of a `ReplaceVM` and a concurrent deletion or replacement succeeds, also if a host of the new VM fails.
- `vm stop` and `vm restart` warn if a crash or a deadline has ended the guest. The API has `failureCause`.
- `cluster restore` fails unless its started VMs run. It exits with 5 for a VM that fits on no host, as do `vm start` and `vm restart`.
- A migration that a stop ends is `failed_precondition`, and a call that loses to a deletion `not_found`, instead of `unavailable`.
- `host plan` counts the VMs of hosts that are already leaving or silent.
- `host remove` refuses the name of a dead host that an earlier, crashed agent had too, and lists the IDs.
- `host revoke` waits a minute for a QEMU guest that moved after `restart_expected`, and exits with 8 if it powers off.
- A repeated `evac recover` no longer succeeds if a disk is recorded as lost while it waits for the VM's start.
- `/prometheus/vms` keeps a VM during its restart.
- At version 3, the times of `evac host plan` include the copy of a disk whose holders are all selected.
- Forecasts follow a guest whose memory has become less compressible.
- `vm restart` applies the pending resources of a VM that waits for a host.
- An update that loses a race for its revision no longer grows the disk. A growth increases the revision by two.
- An agent that is cut from a VM's voters no longer shows it as `disk_lost` or `pending` if another agent reaches them. A report of such an outage takes up to 1.5 s longer.
- Every failure of `evac vm recover` after the adoption of a former copy names that copy's host.
- A host takes no replica in the moment after its cordon, and a move just after a network outage is not aborted for it.

### Moves and guests

- An agent restart keeps two members of an anti-affinity group, and finds a watchdog expiry or a panic that preceded it.
- Under a deadline, the evacuation ranks and retargets moves that began earlier, and leaves a slow target during a standby load.
- Under a deadline, a VM takes the last room from another host's migration of a lower priority, and from any drain. At version 3, it also takes a target's link that has no time for both, and that of a migration with ample time to start over.
- A VM that cannot fit the link of its target leaves it to a lower priority that can.
- At version 3, `evac vm migrate` and rebalancing are aborted if a VM under a deadline needs their target's link.
- An `evac vm migrate` during a notice observes the deadline.
- A VM does not move to a host that leaves earlier unless it can move on, and a VM without room takes no time from the others.
- A stop, a canceled move or a restart of the target's agent warns no other guest of a restart.
- A move from a staying host is aborted when its target gets a notice. A move that fits is no longer given up for one that does not.
- A host with a full data volume serves as a last resort, and a group member leaves its zone to make room for a larger VM.
- A post-copy waits for a silent source for the VM's failover timeout. A move does not commit to a frozen guest.
- A probe does not kill a guest that shuts down for a restart, and resumes a minute after a withdrawn warning. At version 3 it gets its start timeout exactly until it has passed, also across a move or an agent restart.
- The members of an anti-affinity group take turns also when their hosts get notices at the same moment.
- The power button before a deadline is pressed repeatedly, so a guest that was still booting shuts down too.
- One SIGTERM to an agent that has just started no longer kills its guests. The last running agent of a larger cluster now needs a second signal to exit at once.
- A probe does not kill a guest in the shutdown of a stop that a start has canceled.
- A VM that a target cannot start no longer keeps the other VMs of its host from that target.
- Standby copies prefer, and `evac host plan` counts only, hosts that have the VM's driver and platform.
- A guest is warned of a restart in time also if its targets' links are too slow.
- A busy guest that cannot be saved gets its power button instead of a post-copy.
- An agent exits with 1 also if a guest shut down for its drain timeout.
- At version 3, a VM does not start on a host that is cut from its disk's replicas if another has room.
- A guest that powers off during a move stays stopped, and an unaligned discard succeeds.
- A slow response of a metadata service no longer postpones a deadline.
- An overdue event of Azure or AWS no longer hides a later deadline.
- The start of an Azure event no longer withdraws its deadline or restores the identity of a released host. A release after a late notice erases the identity.
- A released host whose notice turns into a drain no longer gets `host_down`.
- An agent that gets SIGTERM under a notice, as in each GCP preemption, is released and erases its identity before it exits. A spot host that returns with its data directory after that, or after an Azure reboot, needs a valid join token: keep one on hosts that the cloud may reboot or restart.
- `evac apply` obeys `--timeout` and signals while it reads its manifest from a pipe.
- An AWS interruption no longer replaces a scheduled deadline just before it, and a clock that is 2 to 3 s slow is always corrected.
- The warnings of a VM keep their order in the events, and follow its arrival on the host that warns.
- At version 3, a post-copy with `migration=qemu` outlasts a broken connection or path.
- With `migration=qemu`, a guest runs until its turn and the link are free, gets true warnings, and survives an agent restart before the commit.

## Format version 2

Supports cluster version 2.

### Upgrading from format version 1

A release has format version 1 if `evac version` names no cluster versions. Its nodes cannot work with those of this
release, so the cluster stops once and every VM reboots. Later upgrades are rolling.
A change that needs an action names it below. First take those for the network, the
data directories, the guests and security.

1. Wait until `evac status --check` passes and no host is under notice. Have the guests flush their files: the stop is a
   power cut for them.
2. On all nodes at once, stop without draining (use `evac-gateway` on gateways):
   `sudo systemctl stop --no-block evac-agent && sudo systemctl kill --signal KILL evac-agent`
3. Install this release and its systemd units on every node, and in the image from which new hosts start.
4. Start all nodes. VMs, disks, addresses, events, cordons, credentials and join tokens are kept. An agent first converts its
   replicas in place, and logs the remaining time. That takes 2,048 random reads per GiB of written data, 64 at a time: by
   arithmetic, 21 s per TiB at 100,000 IOPS and 12 minutes at 3,000.
5. Run `evac cluster set --group-size 5`, and wait until `evac status --check` passes.
6. Rotate and retire the keys: every host that the old release ever had has stored them.

The old release cannot open a data directory that this one has used. To keep a way back, copy every data directory
after step 2.

### Formats

- A committed cluster version gates new fields and operations. It rises one hour after the last node
  is upgraded, and nodes that do not support it are refused.
- `evac status`, `evac host show` and `evac version` show versions, and `evac host list` has a last column `VERSIONS`.

### Consensus

- New clusters, `evac dev up` and drills have five voters per group, which recover unaided from a restart beside a
  dead host. `evac cluster set` resizes an existing cluster. Add `group_size: 3` to a scenario that depends on three.
- A leaving host without successors keeps its votes, and is not `released`, until 5 s before its deadline.
- In a fleet of three or more hosts, a create needs three that answer, so that the VM survives one crash.
- A cordoned host becomes a voter of a group that would otherwise have fewer than three, and takes a copy of a disk that
  would otherwise have fewer than two.
- A forced recovery fences the lost hosts. An agent whose Raft store fails stops its heartbeats at once.

### Disk copies

- A disk that has no on-demand copy and cannot leave within the expected notice is refused.
  To keep creating such disks, run `evac cluster set --accept-disk-risk` after the upgrade. Disks in use are unaffected.
- `--expected-notice` defaults to the notice of `--notice-source`, which is 30 s on GCP and Azure. Set it if yours is longer.
- `--evacuation-reserve` also applies to `--disk`. A fleet above 85% of its disk space needs more hosts before it accepts a create.
- Zeroed, truncated, outdated and swapped replica files are detected and repaired, and reported by the event
  `disk_damaged` and `evac_disk_damaged_extents`.
- A host whose `disks` volume is full or read-only still serves reads and copies, and can delete replicas. `evac vm recover` can
  use a last copy whose manifest or journal is damaged.
- A disk has several batches of writes in flight, and a rebuild reads from all holders at once.
- A replica set shrinks to one copy only if the other replica answers that it is missing or lacks a write. A drain waits for two other copies, so a cluster needs its three agents.
- Replicas that no record names are quarantined instead of deleted, and a returning holder revives a lost disk.
  A host is not `released` while it has such a replica of a known disk, so allow for a longer `--wait released`.

### Object store

- `evac init --object-store` and `evac cluster set --object-store` add a bucket. `evac dev up` and the demo start one.
- With a store, disks have checkpoints: a rebuild copies only the latest writes, and no disk is refused as too large for a notice.
  A disk counts as degraded until its replicas have fetched the rest. `checkpoints_failing` is a new problem.
- New: `evac vm snapshot` with schedules, `evac image`, `evac vm create --from-image`, `evac cluster restore` and `evac cost`.
- Standby pages for other zones pass through the store. Without one, fills now have a budget.
- Drills have `object_store`, `object_store_rate`, the role `object_store`, `release_seconds` and `max_release_time`.

### Data directories and daemons

- An agent refuses a data directory whose parts are unmounted, swapped or foreign, and never erases one.
  If `disks` is on storage that a restart erases, create `disks/accept-volume` after formatting it.
- Restored snapshots of `disks` are detected, also on all holders of a disk. `evac vm recover` accepts them.
- A node whose `token_file` holds a token of another cluster is refused. Correct or remove that setting.
- An interrupted `evac init` can be repeated. `evac dev up` refuses a state directory with a foreign `evac-data`, and appends to its logs.
- Connections to other nodes come from the `listen` address, and all `join` addresses are tried at once.
- A blocked or closed log and SIGHUP no longer affect a node. A panic ends it with SIGABRT, and the units restart it after any exit.

### Migrations and placement

- Changed pages travel as patches. Process guests have larger packet buffers, and
  unused memory is as fast after a post-copy as before. Such a VM occupies all of its memory, which matters with `--allow-overcommit`.
- An agent keeps 2 MiB of page tables per GiB of each guest that has a resident standby copy, and allows its heap 48 MiB of garbage during a migration.
- Stalled migrations and starts time out and use another host, and a post-copy is relayed around a broken path.
- Standby loads that would miss a notice by sharing a target's link run one after another.
- A target that cannot load the device state aborts the migration.
- Guests share their host's link fairly, and the heaviest are slowed as far as a deadline needs.
- Small VMs move live to make room for a large one that is evacuated or restarted.
- A VM that does not converge is throttled where post-copy would stall its requests and time allows.
- A host in its evacuation reserve, or one that would miss its notice, moves VMs to emptier hosts in quiet times.
- Small disks and voters are replaced when the migrations have ended and CPU time is idle, or after at most 40% of the notice.
- Higher priorities get scarce memory first. VMs of one anti-affinity group on one host are a problem in `evac status`, and are
  moved apart, also after `vm update`.
- A host with a rebalance recommendation takes VMs that fit nowhere else. Use `evac host cordon` to forbid that.

### Standby memory

- Holders keep copies resident in the idle part of `--memory`, and start an arriving guest on its
  copy. Set `--standby-files-only` where other programs rely on that memory, and revise alerts on a host's free memory.
- The refresh sends only changed blocks, and follows `--expected-notice` with up to 14% of the link. Busy VMs
  on short notices get two more copies, in their own zone: allow for them in `--disk`. `--standby-refresh-budget` is no longer a limit then.
- Refresh between zones is limited to 170 GiB per host and day. Raise `--standby-cross-zone-budget` where that traffic is free.
- A host that would miss its expected notice is the problem `notice_too_short`. Placement spreads busy writers.
- First fills slow down on a host that is short of CPU time.
- Standby files are encrypted. A holder under notice keeps serving its copies.

### Recovery and events

- `evac recover` recovers the catalog and all VMs at once. The catalog needs no survivor.
- A VM that returns after a recovery gave away its name or address is stopped and gets new ones.
- While a catalog shard is down, `evac vm list` and `evac events` print the rest. Their exit status is still 6.
- Events have IDs and outlast an outage of the catalog. `deleted` follows `stopped`. Existing cursors stay valid.
  Ignore types that you do not know, and expect a second `host_revoked` when a deadline changes.
- Every address of the VM network but the first 16 and the last can be allocated.

### Guests

- Fleets: manifests have `count`, `ssh_keys`, `user_data` and `dns_servers`. `vm restart` is new, and it,
  `stop`, `start` and `migrate` take label selectors. Agents export metrics for each guest, with its name as a label.
  Drop `evac_vm_*` at the scrape if that is too many series.
- `apply` and `vm update` change memory, options and disk size at the next restart, and keep the disk. `apply --allow-replace` no
  longer replaces a VM for that, and refuses a smaller disk. To get an empty disk, delete the VM. `UpdateVM` no longer refuses these changes.
- QEMU guests boot with the CPU model `x86-64-v2-aes`. To keep the old one, set the option `cpu_model=qemu64`.
  A running guest moves only to compatible hosts, which `evac host show` describes.
- A host refuses new QEMU VMs beyond 8 virtual CPUs for each of its own. Raise `--cpu-overcommit` for more.
- `vm stop` and `StopVM` shut a QEMU guest down, and kill it after 25 s. Use `--force` for the former power cut.
- A panicked, frozen or hung guest is restarted with its cause, and a VM can have a TCP or HTTP probe. A guest process
  that is stopped for 5 s, also by a debugger, counts as frozen.
- A guest that powers off stays stopped. Make a guest that should start again reboot instead.
- Guests run at a lower CPU, I/O and OOM priority than their agent.
- QEMU guests can discard blocks, and their clocks make up for the pauses of migrations.
- Guests outlive an agent that is killed, and the next one adopts them. In a unit of your own, set `KillMode=process`.
  To end a host's guests at once, send SIGTERM twice instead of SIGKILL.
- Guests run as `--guest-user`. Make kernels and initramfs archives readable for it, and give the agent the packaged unit's capabilities.

### Replicated services

- Anti-affinity groups are spread over zones. An uneven one is the problem `anti_affinity_zones_uneven`, which fails
  `evac status --check`, and its members move live, also just after the upgrade. `evac cluster set --pause-rebalancing` stops those moves.
  `evac host plan` lists the groups that would lose half of their members.
- The members of a group take turns at their cutovers, so a migration can wait for up to 5 s.
- With a failover timeout above the default of 4 s, a VM keeps its memory through a shorter partition.
- VMs can have ingress rules and a requested address.
- Guests can wait for warnings, which are also the events `move_coming` and `restart_expected`. Events have the VM's address and labels.
- A QEMU guest that cannot be saved gets its power button pressed up to 10 s before it would be stopped. A guest that powers off after
  that warning restarts.
- Gateways serve DNS. Give them `CAP_NET_BIND_SERVICE`, as the new systemd unit does.
  DHCP offers them to QEMU guests, but they refuse names outside `evac.internal`. Set `--dns-upstream` on the gateways, or `dns_servers` on the VM.
- Gateways drop packets from outside that have a source address in the VM network. A load balancer that returns one VM's packets to another must translate their source.
- The API has gRPC reflection and targets for Prometheus.

### Security

- Only gateways and on-demand agents store the cluster's keys; back up one of them. A spot agent needs another running
  node to restart, and after its release a valid join token. A new host needs a running gateway or on-demand agent.
- `evac token create` and `evac credentials create` call the API if credentials are set, so admin credentials can now issue tokens.
  With `--data-dir` they no longer work on a spot host.
- New: `evac token list|revoke`, `evac credentials list|revoke`, `evac keys`, `evac host remove`, the event `api_change`, and the
  problems `no_signing_node` and `join_token_expiring`.
- Gateways relay the API on TCP port 7403. Keep that port free on them, and closed to clients that are no operators.
- Read-only credentials see no user data.
- Guests cannot reach nodes or link-local addresses. List such a DNS server, or a node with a UDP client, in the gateways' `guest_allow`.

### Network and clouds

- The guests' MTU is 1,340 instead of 1,380, so that the overlay fits GCP. Guests learn it from the device and from DHCP. Before the upgrade,
  remove a static MTU from a guest's configuration, and limit unfragmented UDP payloads to 1,312 bytes.
- A gateway scales with its cores and serves VMs in turn under overload. Agents prefer responsive gateways, and those whose
  new `--zone` is theirs. Agents send to UDP 7402 and 7403 from ephemeral ports: before the upgrade, remove firewall rules on the source port.
- A gateway hands its traffic over before it exits, enables IP forwarding, and repairs or reports its network configuration.
  On a cloud, allow IP forwarding on every gateway instance.
- AWS scheduled events evacuate a host. `evac doctor` checks QEMU, KVM and the MTU.

### Monitoring and host health

- A host that loses its gateways, large packets, TCP, disk space, a driver or its notices reports that, and is avoided or
  evacuated in the new state `degraded`. `raft/` holds a ballast of 32 MiB.
- `evac status`, the metric `evac_problems`, the alert rules and the dashboard share one list of problems.
  Install the new `alerts.yaml` as a whole: it has a recording rule. There is a Grafana dashboard.
- A VM whose group has no leader is `pending` or `disk_lost` with a reason. `ListVMs` called it `running`, and `GetVM` failed.
- A host that ends without a release is listed as `down` for a day. Programs that count listed hosts must skip `HOST_STATE_DOWN`.

### API and command line

- Changes take IDs and revisions as preconditions. A change that may have been delayed fails with
  `unavailable`, and an `UpdateVM` that would undo another one with `aborted`. Repeat the call, after reading the VM again.
- Unknown request fields and enum values are `invalid_argument`. Remove them from your requests.
- `apply --allow-replace` allocates the new VM first. If the hosts lack room for both disks, delete the old VM yourself.
- An unfinished import blocks starts and exports until an import completes. Imports and exports skip holes.
- Compressed and qcow2 images are converted, and other containers refused. `--raw` imports any file unchanged.
- `vm create --image` needs `--driver qemu` or `--stopped`. For a process guest, add `--stopped` and then run `evac vm start`.
- A create that times out behind another creation or a deletion of its name is `unavailable`, not `failed_precondition`.
- Durations in manifests and scenarios can be whole days, such as `7d`.
- Clients leave an agent that is cut off from the cluster. A connection reset has exit status 6.

### Drills

- Scenarios have partial faults, such as `cut_gateways`, `fill_disk`, `kill_agent` and `restart_agent`, and expectations for them.
- Scenarios and the process guest have `write_size`, for partial page writes. Scenarios have `failover_timeout`, and reports `billed`.
- A drill's restart time counts from the stop before a deadline, failed expectations name their hosts or VMs, and under `sudo` the
  output belongs to the invoking user.
- A drill reports a saturated machine, client or zone delay. Spare machines run the clients.
