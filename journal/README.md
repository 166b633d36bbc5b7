# Journal

Each entry records one design decision or one defect: the problem, the options with their numbers, and what failed.
An entry describes the code of its day, and a later entry may supersede it. The [manual](../README.md#documentation)
describes today's product, and [CONTRIBUTING](../CONTRIBUTING.md#older-terms) translates the terms of older entries.

## Read first

| Entry | Question |
|---|---|
| [The handoff](migration/handoff.md) | Who commits a move, when a VM has three groups? |
| [Migration engine](migration/migration-engine.md) | In which order do pages travel, and what if a guest writes faster than the link? |
| [Standby memory](migration/standby-memory.md) | How can an evacuation take less time than one copy of the memory? |
| [Deadline scheduler](migration/deadline-scheduler.md) | Which VM gets the link next? |
| [Link scheduler](migration/link-scheduler.md) | How does bulk traffic fill a link without delaying Raft? |
| [Placement](migration/placement.md) | How do 40 hosts find targets at once, without a central scheduler? |
| [Consensus event loop](consensus/consensus-event-loop.md) | How does one host run hundreds of Raft groups? |
| [Restarted voters](consensus/voter-restart.md) | When may a host vote that could have started from an old directory? |
| [Liveness](hosts/liveness.md) | How is a crash detected in 1.5 s, at almost no idle cost? |
| [Route leases](packets/route-leases.md) | How is an old instance fenced at a gateway that nobody can reach? |
| [Disk replication](disks/disk-replication.md) | Which replica is current after a crash? |
| [Checkpoints](backups/checkpoints.md) | How does a full disk leave within a short notice? |
| [Guests that outlive their agent](guests/guest-adoption.md) | Who holds a guest's memory while the agent restarts? |
| [Format evolution](upgrades/format-evolution.md) | How can stored formats change? |
| [Simulation](testing/simulation.md) | How is a fault aimed at a step that lasts a millisecond? |

<!-- Generated from here on by: go test ./test/docs -update -->

## Backups

- [Review of checkpoints, snapshots and restores](backups/checkpoint-review.md)
- [A restore that printed too late a time](backups/checkpoint-time.md)
- [Checkpoints and backed replicas](backups/checkpoints.md)
- [A compaction that deleted the saved disk of a restore](backups/compaction-during-a-restore.md)
- [A recovery read the checkpoints of all disks at once](backups/concurrent-checkpoint-reads.md)
- [Commands that destroyed the only copy](backups/consent-and-retention.md)
- [A damaged list of images that blocked every restore](backups/damaged-image-index.md)
- [A damaged object that blocked the restore of its VM](backups/damaged-latest-checkpoint.md)
- [A second snapshot that returned the first](backups/default-snapshot-name.md)
- [A deleted VM that a restore started, at cluster version 2](backups/deleted-vm-at-version-2.md)
- [Deleted VMs that a restore brought back after store faults](backups/deletion-under-store-faults.md)
- [A VM without a leader and a head could not be deleted](backups/deletion-without-a-head.md)
- [A listing of directories ended early on SeaweedFS](backups/directory-listing-on-seaweedfs.md)
- [A VM that a restore omitted without a word](backups/disk-without-a-document.md)
- [Failed requests that looked like an empty bucket](backups/failed-listing.md)
- [One head object per VM](backups/head-object.md)
- [A restore beside a running cluster](backups/heartbeat.md)
- [An import zeroed the rest of a lost block](backups/import-over-a-lost-block.md)
- [A whole snapshot that a restore passed over](backups/interrupted-import-in-a-version-2-bucket.md)
- [A damaged object that passed for an outage](backups/interrupted-objects.md)
- [A snapshot that passed for the latest checkpoint beside an old document](backups/lagging-minimum-version.md)
- [A put that took effect late](backups/late-put-of-spec.md)
- [Lazy loading from a holder](backups/lazy-loading.md)
- [Lost specs that were never stored again](backups/lost-bucket-metadata.md)
- [A snapshot passed for a latest checkpoint that was lost](backups/lost-successor-of-a-snapshot.md)
- [A failed clone that every restore reported as lost](backups/manifest-of-a-failed-clone.md)
- [Two manifests of one version](backups/manifests-of-one-version.md)
- [A running VM that every restore omitted](backups/marker-after-old-directories.md)
- [A revived VM that the bucket still called deleted](backups/marker-of-a-revived-vm.md)
- [A restore that started the disk from before a finished import](backups/minimum-version-after-an-import.md)
- [An object that was lost during a restore](backups/object-lost-in-restore.md)
- [Limits of the object store that break no promise](backups/object-store-limits.md)
- [An old directory that deleted later snapshots](backups/old-directory-deletes-objects.md)
- [An old directory that emptied the list of images](backups/old-directory-drops-images.md)
- [A restored disk with half an import, at cluster version 2](backups/partial-import-at-version-2.md)
- [Downloads that ignored a raised fetch rate](backups/raised-fetch-rate.md)
- [A refused restore of a snapshot left its VM stopped](backups/refused-snapshot-restore.md)
- [A repeated restore that accepted an outdated disk](backups/repeated-restore-at-version-2.md)
- [A repeated restore that started an earlier checkpoint](backups/repeated-restore.md)
- [A restore that took the abandoned history](backups/restore-after-two-recoveries.md)
- [A restore took an unrelated VM for the restored one](backups/restore-beside-a-namesake.md)
- [An image that a restore took for its own copy](backups/restore-beside-another-image.md)
- [A restored disk with half an import](backups/restore-during-import.md)
- [Advice that deleted the only backup](backups/restore-from-the-own-bucket.md)
- [A restore left a VM stopped whose rollout had shut it down](backups/restore-in-a-rollout.md)
- [A restore beside a running cluster succeeded for a stopped VM](backups/restore-of-a-stopped-vm.md)
- [A deleted VM that a restore started](backups/restore-of-deleted-vm.md)
- [Requested addresses that a restore gave to other VMs](backups/restore-of-requested-addresses.md)
- [A repeated restore reverted the operator's settings](backups/restore-that-reverted-settings.md)
- [A repeated restore started the latest disk under an outdated spec](backups/restore-under-an-outdated-spec.md)
- [A restore took a missing heartbeat for a cluster that had ended](backups/restore-without-a-heartbeat.md)
- [A VM that was restored with an empty disk](backups/restore-without-checkpoint.md)
- [A restore that discarded a disk which it had not saved](backups/restore-without-former-disk.md)
- [A schedule deleted a verified snapshot for an unverified one](backups/rotation-before-verification.md)
- [A schedule that stopped at 512 snapshots](backups/schedule-at-the-snapshot-limit.md)
- [A restored schedule that silently took no snapshot](backups/schedule-without-a-store.md)
- [Fills while the object store is silent](backups/silent-store-fills.md)
- [A snapshot with the size from before a growth](backups/snapshot-after-growth.md)
- [Snapshots that waited for the fetch rate](backups/snapshot-behind-the-fetch-rate.md)
- [A snapshot that was deleted during its restore](backups/snapshot-deleted-in-restore.md)
- [A deletion that raced with a restore at cluster version 2](backups/snapshot-deletion-race-at-version-2.md)
- [A snapshot with parts of two disks](backups/snapshot-during-import.md)
- [A snapshot that passed for the latest checkpoint](backups/snapshot-for-a-lost-checkpoint.md)
- [A restore took an earlier snapshot for a lost later one](backups/snapshot-for-a-lost-snapshot.md)
- [A VM with 512 snapshots that could not be restored](backups/snapshot-limit.md)
- [A confirmed snapshot was deleted and taken again](backups/snapshot-named-after-verification.md)
- [Verifying a new snapshot](backups/snapshot-verification.md)
- [A successful snapshot could be unusable from the start](backups/snapshot-verified-before-success.md)
- [Snapshots, images and the restore of a cluster](backups/snapshots-and-images.md)
- [A deleted VM that came back on its first disk](backups/source-of-a-deleted-copy.md)
- [A failure of checkpoints that outlasted its cause](backups/stale-checkpoint-failure.md)
- [A download that small ones starved under the fetch rate](backups/starved-downloads.md)
- [A store that rejected every condition passed the test](backups/store-that-rejects-true-conditions.md)
- [A store without conditional puts lost a VM's snapshots](backups/store-without-conditional-puts.md)
- [Nearly empty snapshots that took minutes to read](backups/trimmed-snapshots.md)
- [An undo that needed the lost object](backups/undo-with-a-shared-object.md)
- [A spec that was overwritten after a failed read](backups/unread-spec-overwritten.md)
- [Scheduled snapshots that failed unreported](backups/unreported-snapshot-failures.md)
- [Snapshots and images that nothing read back](backups/unscrubbed-snapshots-and-images.md)

## Consensus

- [A host and its backup both voted, and a VM ran twice](consensus/ballots.md)
- [No relay started while TCP failed and UDP passed](consensus/blocked-connections.md)
- [Consensus: one event loop and one writer](consensus/consensus-event-loop.md)
- [Reports about voters and releases that led to no change](consensus/consensus-limits.md)
- [A crash beside a released host of three, and a reboot beside two lost voters](consensus/crash-beside-released-host.md)
- [Dead hubs delay a revocation](consensus/dead-hubs.md)
- [A write error of the Raft store ended the guests](consensus/failed-raft-store.md)
- [The API answered "no such host" for running hosts](consensus/false-deaths-in-gossip.md)
- [A revoked host is released late when four hosts stay](consensus/fifth-voter-release.md)
- [A gateway that could not renew its routes dropped all traffic unreported](consensus/gateway-without-connections.md)
- [The guest of a deleted VM kept running](consensus/guest-without-group.md)
- [An owner without TCP to its disk and most voters was never evicted](consensus/heartbeats-without-connections.md)
- [A revoked leader that cannot connect to the replacements lost every group](consensus/leader-without-connections.md)
- [DNS goes back to an old catalog](consensus/listing-of-isolated-voter.md)
- [The status claimed that every voter of a lost group answers](consensus/outage-names-wrong-voters.md)
- [An agent beside a frozen keeper left an outdated proof](consensus/outdated-keeper-proof.md)
- [Overload control: why a zone loss did not end](consensus/overload-control.md)
- [A VM that was cut from its disk was never evicted](consensus/owner-cut-from-its-disk.md)
- [One cut link kept a VM down after its host had rebooted](consensus/owner-cut-from-leader.md)
- [Two cut links restarted a healthy VM](consensus/owner-cut-from-most-voters.md)
- [A partition between two zones restarted healthy VMs](consensus/partial-partitions.md)
- [Peer transport](consensus/peer-transport.md)
- [An agent restart beside the loss of a zone stopped every VM](consensus/proven-restarts.md)
- [A relayed commit made the pause 0.5 s](consensus/relayed-commit.md)
- [One relay in the transport, in place of a rule for each partial partition](consensus/relays.md)
- [A test expected a host to stay that no group needed](consensus/release-without-successor.md)
- [A new VM got a released host as its third voter](consensus/released-voter-of-new-vm.md)
- [A drained host of three was released with all its votes](consensus/released-with-votes.md)
- [Two short cuts that counted as one long one](consensus/repeated-disk-cuts.md)
- [VMs restarted on hosts that reached none of their replicas](consensus/restart-cut-from-the-disk.md)
- [Budgets for hedges, relays and lookups](consensus/retry-budgets.md)
- [Detecting a rolled-back data directory](consensus/rollback-detection.md)
- [A commit that outlasted its caller's timeout never returned](consensus/slow-commits.md)
- [Elections did not finish under slow syncs](consensus/slow-elections.md)
- [A restart erased a displacement, and two instances of a VM acted](consensus/stored-displacements.md)
- [No rule expires a Raft tombstone](consensus/tombstone-expiry.md)
- [A removal of voters committed after the remaining ones were lost](consensus/uncommitted-voter-removal.md)
- [Hosts that send heartbeats but cannot serve as voters](consensus/unfit-voters.md)
- [When a leaving host gives up its votes](consensus/vote-handover.md)
- [Verifying a restarted voter beside a dead one](consensus/voter-restart.md)
- [Four short notices on starved hosts left groups without a leader](consensus/votes-on-starved-hosts.md)
- [Two cut links restarted a VM with three voters](consensus/voting-owner-cut-from-both-voters.md)
- [One zone's majority restarted a healthy VM](consensus/zone-majority.md)

## Disks

- [Damage while the tail holder is away](disks/absent-tail-holder.md)
- [Admission counted space that hosts did not have](disks/admission-by-free-space.md)
- [Notices in two zones and one crash lost admitted disks](disks/admission-for-two-zones.md)
- [Notices discarded every answer on a slow link](disks/answers-lost-to-notices.md)
- [A takeover forgot that it had found the end of the log](disks/answers-of-a-failed-takeover.md)
- [Four first copies missed their deadline by one extent](disks/answers-of-a-whole-extent.md)
- [Answers that outlast a member](disks/answers-that-outlast-a-member.md)
- [A disk protocol that applies after the commit and merges by stamp](disks/apply-after-commit.md)
- [A resync from a backed source](disks/backed-resync.md)
- [The gate of the new disk protocol](disks/before-the-gate.md)
- [A checkpoint when writes are applied after their commit](disks/checkpoint-after-commit.md)
- [A waiting write blocked every checkpoint](disks/checkpoint-beside-a-waiting-write.md)
- [Guest writes delayed checkpoints without a bound](disks/checkpoints-behind-guest-writes.md)
- [A leader may close the log of a writer that still runs](disks/closing-a-live-log.md)
- [Notices left a partitioned writer as the only member](disks/closing-before-the-last-member.md)
- [Converting the disks of the first protocol](disks/conversion.md)
- [A disk was lost beside running, empty hosts](disks/copies-on-released-hosts.md)
- [A copy freed the content that a discard had replaced](disks/copy-over-partial-discard.md)
- [A replica without a tracker was never deleted](disks/copy-without-a-tracker.md)
- [A cordoned former host withheld the only value of a block](disks/cordoned-former-host.md)
- [A removal on the confirmation of a crashed host](disks/crashed-confirmation.md)
- [Deleting a replica beside a block that every copy has lost](disks/deletion-beside-a-lost-block.md)
- [A deleted replica that returned as damaged](disks/deletion-on-a-full-volume.md)
- [A power loss just after a replica's creation](disks/description-sync.md)
- [A discard that a replica could not undo](disks/discard-beyond-undo-log.md)
- [A takeover beside backed replicas](disks/discarded-writes.md)
- [The disk data path: batches in flight and copies from all sources](disks/disk-data-path.md)
- [Imports and exports](disks/disk-images.md)
- [Local storage of disk replicas: sparse files behind one shared journal](disks/disk-local-storage.md)
- [Hosts without CPU time reported disks as lost](disks/disk-lost-without-cpu-time.md)
- [Disk replication: one chain of batches per disk](disks/disk-replication.md)
- [Review of the disk engine](disks/disk-review.md)
- [Disks that share their replica hosts](disks/disks-that-share-hosts.md)
- [A displaced replica was listed as rebuilding](disks/displaced-replica-shown-as-rebuilding.md)
- [Giving up a copy, and moving a fill, under the log](disks/displacement-without-a-role.md)
- [A leader removed the only replica that the writer reached](disks/disputed-replicas.md)
- [Restored volumes that lack only the last writes](disks/entry-marks.md)
- [Read-only replicas justified the deletion of a healthy one](disks/evidence-of-read-only-replicas.md)
- [A substitute uploader reported its last failure for good](disks/failure-of-a-substitute-uploader.md)
- [The seeds that the disk protocol must pass](disks/fault-seeds.md)
- [Fills at tight deadlines](disks/fills-at-tight-deadlines.md)
- [An attachment to a lost disk](disks/final-stamp.md)
- [Repair from replicas that have left the set](disks/former-copies.md)
- [A former copy after a growth](disks/former-copy-growth.md)
- [Guests' shares of the link, and room for large VMs](disks/guest-shares.md)
- [Clients and disk reads stopped a last copy](disks/guest-traffic-beside-urgent-copies.md)
- [Holes are sets of blocks and stamps](disks/holes-over-blocks.md)
- [A slow host that kept getting replicas](disks/hosts-that-keep-lagging.md)
- [A takeover beside a hung device](disks/hung-device-takeover.md)
- [Reads from a hung device](disks/hung-reads.md)
- [A failed restore that locked an intact disk](disks/import-into-a-lost-disk.md)
- [An import that always failed on a slow link](disks/import-over-a-slow-link.md)
- [An import that wrote past its image](disks/import-padding.md)
- [An independent check of the new disk protocol](disks/independent-check-of-the-gate.md)
- [A last copy waited behind those of a drain](disks/last-copies-by-deadline.md)
- [Busy CPUs halved the rate of a last copy](disks/last-copy-on-busy-cpus.md)
- [Saving a last copy beside an evacuation](disks/last-copy-scheduling.md)
- [A rising latency lost an admitted disk](disks/last-copy-under-rising-latency.md)
- [A last copy that no host takes](disks/last-copy-without-a-host.md)
- [A last copy stayed on its revoked host while its group had no majority](disks/last-copy-without-a-majority.md)
- [The last full replica under a deadline](disks/last-full-replica.md)
- [Writes that only revoked hosts had](disks/last-lasting-replica.md)
- [A log of two members, after one loss and one restart](disks/last-member-after-a-restart.md)
- [A moment without a complete replica restarted a VM](disks/last-reachable-replica.md)
- [The status and the repair of a disk with one restarted holder](disks/last-restarted-holder.md)
- [A read-only copy withheld its last write](disks/last-write-of-a-read-only-copy.md)
- [A late replacement when every holder's volume is full](disks/late-replacement-of-full-holders.md)
- [A leader that was cut from the writer added unreachable replicas](disks/leader-cut-from-writer.md)
- [A leader that reaches no spare host](disks/leader-without-spares.md)
- [Writes beside two leaving holders](disks/leaving-holders.md)
- [A log of two members, long after it lost the third](disks/limit-for-every-log-of-two.md)
- [A busy guest lost its disk to notices alone](disks/link-for-urgent-copies.md)
- [Busy disks never got their third copy back](disks/link-share-of-every-repair.md)
- [Admission counted the links of hosts without disk space](disks/links-of-hosts-without-space.md)
- [The final stamp travels with a live migration](disks/live-handoff.md)
- [When a writer removes a member from its log, and takes it back](disks/log-members.md)
- [A lost disk was never reported while the network failed every 20 s](disks/loss-unreported-between-outages.md)
- [A working disk that one agent reported as lost](disks/lost-disk-from-a-cut-agent.md)
- [A lost journal frame of an unknown replica](disks/lost-frame-without-owner.md)
- [Disks while many hosts are slow at once](disks/many-slow-hosts.md)
- [Volumes that are restored to before a recovery](disks/marks-across-branches.md)
- [One stalled replica blocked the status of every disk of its host](disks/marks-locked-during-io.md)
- [A full `raft` volume refused all disk writes](disks/marks-on-a-full-volume.md)
- [Members that prove nothing about the end of a log](disks/members-that-prove-nothing.md)
- [A merge that waited until its source had ended](disks/merge-before-source-deadline.md)
- [Intact copies that a merge could not use](disks/merge-sources.md)
- [One checkpoint service for both disk protocols](disks/one-checkpoint-service.md)
- [One loop fills every hole](disks/one-fill-loop.md)
- [An import that needed the block that it was to repair](disks/padding-of-an-unreadable-block.md)
- [One damaged sector hid 64 MiB of intact blocks](disks/parity-of-the-table.md)
- [Pending entries on the existing engine](disks/pending-entries.md)
- [A plan that omitted the copy of a disk](disks/plan-with-last-copy.md)
- [A pool launched hosts that ended no risk, up to its limits](disks/pool-launches-in-zones-that-end-no-risk.md)
- [A pool consolidated below the hosts that its disks needed](disks/pool-shrinks-below-admitted-disks.md)
- [A promotion and an attachment that waited for each other](disks/promotion-during-attachment.md)
- [One interface in front of both disk protocols](disks/protocol-switch.md)
- [Replicas on a host that cannot write](disks/read-only-replicas.md)
- [Receivers that were revoked in turn kept nothing](disks/receivers-revoked-in-turn.md)
- [An update that was "not executed" had grown the disk](disks/refused-growth.md)
- [A bad sector keeps its host from being released](disks/release-beside-an-unreadable-block.md)
- [Disk faults that remain](disks/remaining-disk-limits.md)
- [Unprovable values kept a repair from its later extents](disks/repair-behind-unprovable-blocks.md)
- [Unreadable blocks beside a former holder under notice](disks/repair-from-leaving-former-holder.md)
- [An unfinished resync deleted with the only intact values](disks/repair-from-unfinished-resync.md)
- [Scheduling disk repair against deadlines](disks/repair-scheduling.md)
- [With syncs over 2 s, no write was ever acknowledged](disks/repetitions-under-slow-syncs.md)
- [Discards of intact replicas](disks/replica-discards.md)
- [Replica format 2: slots under a hash chain](disks/replica-format.md)
- [A host took a replica just after its cordon](disks/replica-on-cordoned-host.md)
- [Replica sets that keep two copies](disks/replica-set-durability.md)
- [Review of the rules that trust a disk replica](disks/replica-trust-review.md)
- [A restarted tail holder restarted a running VM](disks/restarted-tail-holder.md)
- [A resync requested every discarded extent](disks/resync-after-missed-discard.md)
- [A tail holder that blocked the second copy](disks/resync-beside-tail-holder.md)
- [A resync whose gap no live member covers](disks/resync-without-gap-source.md)
- [A revoked host gave up its copies beside two others](disks/retention-until-full-strength.md)
- [A confirmation that outlived a rollback](disks/rollback-during-write.md)
- [A second independent check of the disk protocol](disks/second-check-of-the-gate.md)
- [A copied tail that could not leave its host](disks/second-tail-copy.md)
- [One small on-demand host limited a fleet in two zones to its size](disks/small-host-limits-two-zones.md)
- [The only copy after a displacement was not trusted after a restart](disks/sole-survivor-of-a-log.md)
- [A displacement and one crash lost a disk](disks/space-for-second-copies.md)
- [An upload let a replica outgrow its disk](disks/space-of-pinned-slots.md)
- [A receiver whose volume stalled was never replaced](disks/stalled-receiver.md)
- [A stalled tail holder that blocks a resync](disks/stalled-tail-holder.md)
- [What stalled the writes of VMs that do not move](disks/stalled-writes.md)
- [A last copy with little slack on a busy machine](disks/start-of-a-last-copy.md)
- [When the replicas and votes of a revoked host are replaced](disks/start-of-replacements.md)
- [Copies of the tail got no share of the link](disks/starved-tail-copy.md)
- [A frozen volume kept a notice from its host](disks/status-beside-a-frozen-volume.md)
- [Successors of the first protocol's regression tests](disks/successors-of-the-old-tests.md)
- [Lost writes that the guest had overwritten](disks/summaries-of-lost-writes.md)
- [A former holder with a gap that could not copy a tail](disks/tail-copy-after-interrupted-resync.md)
- [A discarded write that blocked the copy of a tail](disks/tail-copy-over-discarded-write.md)
- [A tail that could not leave its holder](disks/tail-copy.md)
- [A tail holder refused the copy that preceded its own batch](disks/tail-holder-ahead-of-source.md)
- [A tail holder with a discarded write forgot its tail](disks/tail-holder-with-discarded-write.md)
- [A takeover that spread the loss of a table](disks/takeover-from-damaged-replica.md)
- [A truncated qcow2 image that was imported as zeros](disks/truncated-qcow2-tables.md)
- [Two drains discarded a saved state](disks/two-drains-discard-saved-state.md)
- [An unaligned discard was an I/O error](disks/unaligned-discard.md)
- [A revoked host did not move an unconverted last replica](disks/unconverted-replica-without-a-leader.md)
- [The release of a host whose volume has failed](disks/undeletable-replicas.md)
- [The end of a rebuild dropped the undo log](disks/undo-log-at-end-of-rebuild.md)
- [Acknowledged values under unacknowledged writes](disks/undo-log.md)
- [An unreadable block of the last write kept the whole disk on its host](disks/unreadable-last-write.md)
- [One unreadable sector stopped a host](disks/unreadable-metadata.md)
- [One admitted disk filled its volumes](disks/volume-headroom.md)
- [Snapshots of the disk volume on several holders](disks/volume-snapshots.md)
- [A disk group kept a voter that had no replica](disks/voter-without-replica.md)
- [One restarted holder beside a rebuild that had no batch](disks/waiting-rebuild-confirmation.md)
- [Tests of copies that had been weakened](disks/weakened-tests-of-copies.md)
- [Suspected losses, and what the survivors can prove](disks/what-the-survivors-cannot-prove.md)
- [A full volume under large writes](disks/whole-extent-enospc.md)
- [A bad sector in an entry page blocked a disk](disks/write-beside-bad-entry-page.md)
- [One burst of writes outran the store that alone would keep it](disks/write-burst-that-outran-the-store.md)
- [Replicas that the writer cannot reach](disks/writer-reachability.md)
- [The writes after the start of an open log](disks/writes-after-the-log-start.md)
- [Writes outran the store that alone would keep them](disks/writes-that-outrun-the-store.md)
- [A distant notice stopped a healthy disk](disks/writes-under-a-distant-notice.md)

## Guests

- [Counters that continue across moves](guests/activity-counters.md)
- [A failed recovery hid that it had adopted a former copy](guests/adopted-host-in-late-failure.md)
- [An adoption that applied the rules of placement](guests/adoption-and-placement.md)
- [An adoption between QEMU's switchover and the commit](guests/adoption-in-a-switchover.md)
- [An attached console fell silent after an agent restart](guests/console-after-adoption.md)
- [A partitioned gateway gave outdated DNS answers as authoritative](guests/dns-without-the-catalog.md)
- [A dead guest that stayed running after an adoption](guests/failure-before-an-adoption.md)
- [A stop that did not say that its guest was killed](guests/failure-during-a-shutdown.md)
- [Guests that outlive their agent](guests/guest-adoption.md)
- [An overloaded agent ended healthy guests](guests/guest-ended-by-its-agents-run-queue.md)
- [Detecting failed guests without restarting healthy ones](guests/guest-health.md)
- [Pause protocol, scheduling and verification in the process guest](guests/guest-process.md)
- [Ingress rules, warnings and names](guests/guest-services.md)
- [The guest has its own TCP stack](guests/guest-tcp-stack.md)
- [Reporting a guest that does not come up](guests/guests-that-do-not-come-up.md)
- [A start was refused for memory that a stop was still freeing](guests/memory-after-stop.md)
- [A booting guest missed the power button before a deadline](guests/missed-power-button.md)
- [One DNS server for a guest](guests/one-dns-server.md)
- [A label was answered with some of its VMs](guests/partial-label-answers.md)
- [Aborting a streamed post-copy under QEMU 10.2](guests/postcopy-device-state.md)
- [A start during a shutdown let the probe kill the guest](guests/probe-after-canceled-stop.md)
- [A probe that stayed off after a withdrawn warning](guests/probe-after-withdrawn-warning.md)
- [A probe that killed a guest in its shutdown](guests/probe-during-shutdown.md)
- [A move that ended a probe's start timeout](guests/probe-start-timeout-in-a-move.md)
- [The QEMU driver: meeting the pause contract with an unmodified QEMU](guests/qemu-driver.md)
- [Who moves a QEMU guest's memory](guests/qemu-migration.md)
- [A pause of QEMU that never returned](guests/qemu-pause-deadlock.md)
- [QEMU stopped guests that then waited for their turns](guests/qemu-stops-its-guest.md)
- [Changing the resources of a VM](guests/resizing.md)
- [A rolling restart took down a healthy VM that had just moved](guests/restart-of-unprobed-vm.md)
- [A restart reported success without a new guest](guests/restart-outcomes.md)
- [A probe got its start timeout twice](guests/second-start-timeout.md)
- [A start canceled a restart in progress](guests/start-during-restart.md)
- [A VM that was started during its shutdown stayed stopped](guests/start-during-shutdown.md)
- [One VM that no target could start blocked the others](guests/start-failure-of-one-vm.md)
- [UEFI as a ROM](guests/uefi.md)
- [A video device and a UUID for stock images](guests/video-device.md)

## Hosts

- [New address pools did not reach the agents](hosts/announcement-of-settings.md)
- [Calls without an end: a frozen copy host, a frozen recipient and a released holder](hosts/calls-to-frozen-hosts.md)
- [A host stayed down after its clock was stepped back](hosts/clock-stepped-back.md)
- [A restart ends the cloud's drain](hosts/cloud-drain-across-restart.md)
- [Budgets per agent for the packets that follow a loss](hosts/control-traffic-budgets.md)
- [A cordoned host blocked the deletion of its pool](hosts/cordoned-host-in-deleted-pool.md)
- [Identity of data directories, and evidence for removals](hosts/data-directory-identity.md)
- [A stored deadline follows the wall clock](hosts/deadline-and-clock-step.md)
- [Two deadlines that came too late](hosts/deadlines-from-the-cloud.md)
- [A test's hosts were degraded before the cluster was ready](hosts/degraded-before-ready.md)
- [An unrelated condition restarted a VM in a partial partition](hosts/degraded-owner-with-gateways.md)
- [A drain that took the room of a VM under notice](hosts/drain-before-a-deadline.md)
- [A drained VM without room blocked every start and create](hosts/drain-blocks-new-vms.md)
- [An agent exited with 0 although its drain restarted a guest](hosts/drain-status-after-a-shutdown.md)
- [Failover time: the route lease runs out during failure detection](hosts/failover-time.md)
- [Gossip: full exchanges while the cluster grows](hosts/gossip-convergence.md)
- [The replay of the disk journal restarted all guests of a host](hosts/heartbeats-during-a-slow-start.md)
- [Hosts that half fail](hosts/host-health.md)
- [Host pools: a controller that can be wrong without harm](hosts/host-pools.md)
- [A pool terminated a running host whose instance had copied tags](hosts/instance-with-copied-tags.md)
- [A pool launched hosts with options that its provider had refused](hosts/launch-with-refused-options.md)
- [Liveness: echoed timestamps on aligned ticks](hosts/liveness.md)
- [A lost first request hid Azure's notices](hosts/lost-first-azure-request.md)
- [A cloud host without a notice source](hosts/missing-notice-source.md)
- [A removal that left a host of that name valid](hosts/name-of-two-dead-hosts.md)
- [A stalled volume hides a notice](hosts/notice-on-stalled-volume.md)
- [A notice with an unreadable time set no deadline](hosts/notice-with-an-unreadable-time.md)
- [One host state in place of flags that every package combined](hosts/one-host-state.md)
- [A writer removed a healthy replica just after a partition](hosts/outdated-suspicion.md)
- [An overdue event that hid a preemption](hosts/overdue-cloud-event.md)
- [Overloaded gateways made healthy hosts evacuate](hosts/overloaded-gateway-evacuations.md)
- [A new leader did not know the owner's deadline](hosts/owner-deadline.md)
- [An owner without gateways that kept its VMs](hosts/owner-without-gateways.md)
- [A rebalance recommendation withdrew a scheduled event](hosts/partly-read-notice.md)
- [A plan that gave the same room to two VMs](hosts/plan-beside-leaving-hosts.md)
- [A pool ignored where disk copies fit](hosts/pool-and-disk-copies.md)
- [A pool misread EC2's throttling and late listings, and an operator's drain](hosts/pool-beside-a-late-cloud.md)
- [A pool launched hosts for its controller's own pause](hosts/pool-blames-hosts-for-its-pause.md)
- [A pool compared only sums](hosts/pool-launches-for-single-vms.md)
- [Timeouts that follow the round trip](hosts/recovery-from-delay.md)
- [A released host was reported as down](hosts/release-across-a-postponement.md)
- [A release that reached the catalog before the host did](hosts/release-before-the-record.md)
- [A release waits on busy CPUs](hosts/release-on-busy-cpus.md)
- [A removed host that boots again](hosts/removed-host.md)
- [A restart ended a guest that could not boot again](hosts/restart-on-closed-host.md)
- [A returning host hid the replacement that had its name](hosts/returning-namesake.md)
- [The second SIGTERM started a drain](hosts/second-signal.md)
- [An agent with the name of a gateway](hosts/shared-host-name.md)
- [When an agent may exit after SIGTERM](hosts/shutdown-drain.md)
- [SIGTERM under a notice left a valid identity](hosts/shutdown-under-a-notice.md)
- [One SIGTERM to a starting agent killed its guests](hosts/sigterm-before-gossip.md)
- [A returning host took the name of a paused replacement](hosts/silent-namesake.md)
- [What delays the restart of an agent](hosts/slow-agent-start.md)
- [Slow hosts: a local score, signs of life and hold times](hosts/slow-hosts.md)
- [A slow response that postponed a deadline](hosts/slow-metadata-response.md)
- [The collapse of `slow-wave` at its full size](hosts/slow-wave-collapse.md)
- [Decisions that were made on an outdated view of a host](hosts/stale-liveness.md)
- [The start of a revocation withdrew its deadline](hosts/started-revocation.md)
- [Writes waited for the end of a cut from a gateway](hosts/three-hosts-cut-from-a-gateway.md)
- [Fixed timeouts discarded work while every host was late](hosts/timeouts-that-discard-work.md)
- [An uncordon ends the cloud's drain](hosts/uncordon-and-cloud.md)
- [One limit per host on unfinished work](hosts/work-limit.md)

## Migration

- [Intact saved states were discarded](migration/a-saved-state-is-data.md)
- [A test that expected no standby pack after an outage](migration/abandoned-standby-pack.md)
- [A nearly complete move that was given up for a hopeless one](migration/abort-for-a-move-that-cannot-fit.md)
- [A last resort that the scheduler refused](migration/advisory-drain-as-target.md)
- [The clock of a resumed guest lagged by the whole suspension](migration/clock-after-a-suspension.md)
- [Commands and timers ignored a suspension](migration/commands-for-a-suspended-vm.md)
- [One predictor of completion](migration/completion-predictor.md)
- [The commit leaves the pause](migration/confirmed-handoff.md)
- [Refresh that follows the deadline](migration/deadline-refresh.md)
- [One deadline scheduler](migration/deadline-scheduler.md)
- [A drain that missed a VM in post-copy](migration/drain-during-a-postcopy.md)
- [An earlier move that outranked a higher priority](migration/earlier-move-priority.md)
- [An earlier move that kept its slow target under a deadline](migration/earlier-move-slow-target.md)
- [A commit to a frozen guest](migration/frozen-target-guest.md)
- [The handoff: who commits, and what the other two groups have to know](migration/handoff.md)
- [One failed start kept a VM from its standby holder](migration/holder-after-a-failed-start.md)
- [Standby copies and plans counted on hosts that could not run the guest](migration/holder-without-the-driver.md)
- [A second move without its standby copy](migration/inherited-pages.md)
- [Label rules on a target that knew no labels](migration/labels-on-a-target.md)
- [A VM that could not be saved kept its target's link](migration/late-vm-on-a-slow-target.md)
- [A target grants its link](migration/link-grants.md)
- [Link scheduler: egress tokens, receiver credit and a delay-based rate estimate](migration/link-scheduler.md)
- [Guest memory: installing pages, and the write history](migration/memory-region.md)
- [Review of the memory paths, restarts and the power button](migration/memory-review.md)
- [Migration engine: page order, convergence and the pause](migration/migration-engine.md)
- [The migration lifecycle and its timeouts](migration/migration-lifecycle.md)
- [`host revoke` reported a live move of a guest that obeyed its warning](migration/move-after-a-warning-reported.md)
- [A move was aborted for an outage that had ended](migration/move-after-outage.md)
- [`host revoke` reported a live move of a guest that was shutting down](migration/move-during-shutdown-reported.md)
- [A drain that moved its VM into a deadline](migration/move-without-onward-room.md)
- [A move from a staying host onto a revoked one](migration/notice-of-a-target.md)
- [Warnings in the wrong order](migration/order-of-warnings.md)
- [Forecasts used the compression ratio of memory that had been rewritten](migration/outdated-compression-ratio.md)
- [Sending changed pages as patches](migration/page-deltas.md)
- [A restart applied resources that fit nowhere, and the VM stayed down](migration/pending-resources-without-room.md)
- [Preferences that hold under concurrency](migration/placement-concessions.md)
- [Placement and admission without a scheduler](migration/placement.md)
- [evac host plan ignored saved states](migration/plan-without-saved-states.md)
- [Two failover timeouts for one VM](migration/postcopy-failover-timeout.md)
- [A busy guest left for a post-copy that could not end](migration/postcopy-past-the-deadline.md)
- [A guest that powered off in a move and booted again](migration/power-off-in-a-move.md)
- [A pre-copy that never ended after a canceled notice](migration/precopy-after-canceled-notice.md)
- [Stalls of a busy guest during and after a migration](migration/precopy-stalls.md)
- [Transfers that preempt each other](migration/preemption-livelock.md)
- [A migration canceled for a VM that could not fit](migration/preemption-without-gain.md)
- [A low priority that took the last room from another host's VM](migration/priority-across-sources.md)
- [A low priority that took the link of another source's target](migration/priority-on-a-shared-link.md)
- [A notice to the receiver of a last copy](migration/receiver-notice.md)
- [Limits of moves that stay](migration/remaining-move-limits.md)
- [A requested move that did not know its deadline](migration/requested-move-under-notice.md)
- [Resident standby copies](migration/resident-standby.md)
- [A zone preference that prevented making room](migration/room-across-zones.md)
- [A host kept the saved state of a deleted VM](migration/saved-state-of-a-deleted-vm.md)
- [A failed Raft store ended the transfer of a saved state](migration/saved-state-on-a-failed-raft-store.md)
- [One reboot lost a saved state](migration/second-copy-of-a-saved-state.md)
- [A second host without room stopped a fleet of one](migration/second-host-without-room.md)
- [A stop that warned the other guests of a restart](migration/shortage-during-a-backoff.md)
- [A running VM kept the reason "cannot leave host"](migration/shortage-of-a-former-agent.md)
- [A slow group postponed pauses that it could not lengthen](migration/slow-group-before-a-pause.md)
- [A standby load that hid a slow target](migration/slow-target-of-a-load.md)
- [A small VM on the only host that fits a large one](migration/small-vm-on-the-only-large-host.md)
- [A revoked holder waited for a stalled receiver](migration/stalled-receiver-of-a-saved-state.md)
- [Standby copies on a disk that repairs fill](migration/standby-eviction.md)
- [Standby files kept the room of a last copy](migration/standby-files-before-a-last-copy.md)
- [Where standby copies live](migration/standby-holders.md)
- [Standby memory](migration/standby-memory.md)
- [Standby traffic through the object store](migration/standby-relay.md)
- [Exit statuses for a VM that fits on no host](migration/start-without-capacity.md)
- [An export that exited with 1 on a lost connection](migration/stream-lost-between-messages.md)
- [Streamed guests that paused behind other moves](migration/streamed-postcopy-behind-others.md)
- [A post-copy that could not end, in place of a warning](migration/streamed-postcopy-past-the-deadline.md)
- [A broken connection that restarted a streamed guest](migration/streamed-postcopy-reconnection.md)
- [Suspension instead of a restart](migration/suspension.md)
- [Suspensions that shared a holder all missed the deadline](migration/suspensions-on-one-holder.md)
- [The order of transfers when targets are slower](migration/transfer-order.md)
- [Two coordinators for one group's turns](migration/turn-coordinator.md)
- [An unreadable copy of a saved state counted as a copy](migration/unreadable-copy-of-a-saved-state.md)
- [VMs were suspended for nothing](migration/victims-without-benefit.md)
- [A suspended VM waited for a holder whose deadline had passed](migration/wait-for-an-ended-holder.md)
- [A guest that obeyed a restart warning stayed stopped](migration/warning-across-agent-restart.md)
- [A slow first target caused a false warning](migration/warning-before-a-change-of-target.md)
- [No warning when the targets were too slow](migration/warning-beside-slow-targets.md)
- [Waves in a full fleet](migration/waves-in-a-full-fleet.md)
- [Windows under jitter](migration/windows-under-jitter.md)
- [A streamed guest that seemed full after one move](migration/zero-pages-after-a-stream.md)
- [Anti-affinity groups across zones](migration/zone-spread.md)

## Operations

- [An apply that took a pending replacement for a VM](operations/apply-beside-a-pending-replacement.md)
- [`evac apply` reported what it had tried](operations/apply-reports-what-is.md)
- [`apply` passed its dry run and then applied half of a manifest](operations/apply-validation.md)
- [`apply` ignored its timeout while it read a pipe](operations/apply-with-a-stalled-input.md)
- [A stop that was executed twice](operations/change-executed-twice.md)
- [The dashboard and the status showed untrue states](operations/dashboard-states.md)
- [Definite outcomes that were reported as unavailable](operations/definite-outcomes.md)
- [A delayed stop that undid a later start](operations/delayed-change.md)
- [A delayed creation that brought back a deleted VM](operations/delayed-creation.md)
- [Requests that arrive late, twice or at the same time](operations/delayed-requests.md)
- [An I/O error in the rotation of the Raft store's log was fatal](operations/error-in-log-rotation.md)
- [`host revoke` exited with 0 although a VM lost its memory](operations/evacuation-exit-status.md)
- [An event history without gaps](operations/event-history.md)
- [An abandoned creation had no `deleted` event](operations/events-of-an-abandoned-creation.md)
- [Two flags refused valid arguments](operations/flags-of-vm-update.md)
- [Input that was ignored without an error](operations/ignored-input.md)
- [`evac apply` missed an image that was imported again under its name](operations/image-imported-again.md)
- [The command line dropped or misread inputs](operations/inputs-that-were-dropped-silently.md)
- [A replacement that left no VM](operations/interrupted-replacement.md)
- [A pending replacement that no command saw](operations/invisible-replacement.md)
- [Label flags dropped a value or a quote](operations/label-flags.md)
- [Late events that a follower dropped](operations/late-events-with-since.md)
- [An entry adopted an unrelated VM](operations/members-beyond-the-count.md)
- [A listing with a misspelled filter exited with 0](operations/misspelled-filters.md)
- [Dashboard, metrics and webhook](operations/observability.md)
- [The webhook got a host's termination before its notice](operations/order-of-pool-events.md)
- [An undo took the wrong update for the latest](operations/order-of-updates.md)
- [A restarted agent with a revoked access key](operations/outdated-settings.md)
- [A refused `cluster set` had changed the group size](operations/partial-settings-change.md)
- [An undo reverted an update other than the latest](operations/pending-updates.md)
- [One list of problems](operations/problem-list.md)
- [A proxy's 404 that counted as a lost object](operations/proxy-not-found.md)
- [`apply --prune` deleted a VM that evac had renamed](operations/prune-after-conflict.md)
- [A prune deleted the only member of an entry](operations/prune-of-the-only-member.md)
- [A gateway relayed the API to an agent that never accepted](operations/relay-to-a-silent-agent.md)
- [Limits of requests, forecasts and events that remain](operations/remaining-command-limits.md)
- [An isolated agent removed a healthy host](operations/removal-through-isolated-agent.md)
- [A repeated apply that pruned the old VM](operations/repeated-apply.md)
- [A replacement that was created twice](operations/replacement-created-twice.md)
- [A replacement brought back a deleted VM](operations/replacement-during-deletion.md)
- [A replacement deleted a disk that had returned](operations/replacement-of-a-returned-disk.md)
- [A starting agent answered "unknown method"](operations/request-to-a-starting-agent.md)
- [A restarted gateway was reported as down](operations/restarted-gateway-event.md)
- [Revisions of hosts and settings](operations/revisions-of-hosts-and-settings.md)
- [Rolling updates](operations/rolling-updates.md)
- [An undo reverted the wrong VMs and the wrong settings](operations/scope-of-an-undo.md)
- [Sizes without a unit, and images without a driver](operations/sizes-without-a-unit.md)
- [A replacement deleted a disk that its snapshot did not have](operations/snapshot-before-a-replacement.md)
- [An undo reverted only the part of an update after the upgrade](operations/undo-across-the-upgrade.md)
- [An undo after an interrupted replacement reverted the update before it](operations/undo-after-interrupted-replacement.md)
- [An undo beside a running apply exceeded max_unavailable](operations/undo-beside-a-running-apply.md)
- [A VM without room that displaced one that fitted](operations/unplaced-vm-in-the-plan.md)
- [The DNS sent clients to guests that had never been ready](operations/unready-vms-in-dns.md)
- [Commands waited for a VM that had been deleted](operations/wait-for-deleted-vm.md)
- [A rollout gave up what it needed to return](operations/what-a-rollback-needs.md)

## Packets

- [An agent that lacks CPU time falls behind its packets](packets/agent-backlog.md)
- [An agent's CPU time follows its guests' wake-ups](packets/agent-wake-ups.md)
- [Moving a pool on AWS](packets/aws-hook.md)
- [A gateway exceeded its datagram budget, and connections were reset](packets/datagram-budget-under-bursts.md)
- [Packets of the old owner after the cutover](packets/delayed-packets.md)
- [A ready gateway without DNS](packets/dns-address.md)
- [One DNS name for two VMs](packets/dns-name-case.md)
- [A client stayed on a partitioned agent behind its gateway](packets/failover-behind-gateway.md)
- [One VM or client could take a gateway's shared resources](packets/fair-shares.md)
- [Gateways that stop or cannot forward, and the overlay's MTU](packets/gateway-availability.md)
- [400 hosts with version 2](packets/gateway-congestion.md)
- [What a gateway sends and receives in a wave](packets/gateway-datagrams.md)
- [One thread for a gateway's shards, and cheaper leases](packets/gateway-workers.md)
- [Address pools and home zones](packets/home-zones.md)
- [Gateways dropped ICMP errors from routers with private addresses](packets/icmp-from-private-routers.md)
- [The NAT kept dead flows, and forgot live ones](packets/nat-timers.md)
- [A VM received its peer's old packet after a new one](packets/old-packets-between-vms.md)
- [A gateway's outdated claim kept a pool from failing over](packets/only-the-latest-claim-counts.md)
- [Overlay data path: packed records and acknowledged redirects](packets/overlay-data-path.md)
- [Packing by host pair](packets/packing.md)
- [Permits expired in transit, and a late tick voided every lease](packets/permits-and-late-ticks.md)
- [A pool was deleted under a new VM](packets/pool-deletion-race.md)
- [Failover of an address pool](packets/pool-failover.md)
- [Pools follow the service of a gateway](packets/pools-follow-service.md)
- [Pools of an overloaded gateway](packets/pools-under-overload.md)
- [Published ports and outbound NAT](packets/public-endpoints.md)
- [A refused adoption left the old instance's permits valid](packets/refused-adoption-permits.md)
- [A source was released while it forwarded for a slow gateway](packets/release-while-forwarding.md)
- [A removed gateway rejoined at its next start](packets/removed-gateway.md)
- [A pause repeated packets of a busy QEMU guest](packets/repeated-frames.md)
- [Route leases: vouches as deltas on heartbeats](packets/route-leases.md)
- [A gateway that stopped before its write passed an old packet](packets/stop-before-write.md)
- [A VM as the gateways' upstream resolved nothing](packets/vm-as-dns-upstream.md)

## Performance

- [Baseline](performance/baseline.md)
- [What the disks of light writers cost](performance/cost-of-light-writers.md)
- [What the correctness fixes cost](performance/cost-of-the-fixes.md)
- [What the example fleet costs](performance/cost-of-the-fleet.md)
- [Pauses when CPU time is short](performance/cpu-shortage.md)
- [Creations and listings in a large fleet](performance/creations-and-listings.md)
- [Pauses and ratios under contention](performance/cutover-contention.md)
- [Processor time of guest writes and rebuilds](performance/disk-speed.md)
- [Earlier figures of versions 2 to 4](performance/earlier-figures.md)
- [Four drills on 400 hosts](performance/four-drills-on-400-hosts.md)
- [The full wave on 400 hosts](performance/full-wave.md)
- [Idle cost: wake-ups, not work](performance/idle-cost.md)
- [Label rules admitted nobody above 16 MiB of labels](performance/large-directory.md)
- [A catalog shard above 16 MiB got no new voter](performance/large-shards.md)
- [Speed of the disk log](performance/log-speed.md)
- [Tuning the evacuation after the baseline](performance/performance-tuning.md)
- [Redis and a Go server beside tuned QEMU](performance/qemu-comparison.md)
- [The real-size drills after the confirmed handoff](performance/real-size-runs.md)
- [What a refresh costs, and where the worst host's time goes](performance/refresh-cost.md)
- [Simulated scale: 100, 400 and 1,000 hosts](performance/simulated-scale.md)
- [Status, admission and pool plans at 400 hosts](performance/status-and-admission-at-full-size.md)
- [A move onto a resident copy at memory speed](performance/verification-speed.md)
- [The figures of version 1](performance/version-1-figures.md)
- [The drills of version 2, run by run](performance/version-2-runs.md)
- [The CPU time of an agent in a wave](performance/wake-ups-of-an-agent.md)
- [The wave on 400 hosts after the fixes of overload and gateways](performance/wave-on-400-hosts.md)
- [Why `wave` collapsed with standby memory](performance/wave-overload.md)
- [Where the time of a wave goes](performance/where-the-time-goes.md)

## Recovery

- [An adopted replica that counted as full](recovery/adopted-backed-replica.md)
- [The last resort adopted a copy that was known to be outdated](recovery/adoption-of-outdated-copy.md)
- [Forced recovery of a disk with a log](recovery/branches-of-a-log.md)
- [Rebuilding the catalog from the VM groups](recovery/catalog-rebuild.md)
- [A merge took the checkpoint of another recovery](recovery/checkpoint-of-a-sibling-branch.md)
- [A backed replica fetched outdated blocks from another recovery's checkpoint](recovery/checkpoint-of-another-recovery.md)
- [Recovery as collect, plan, apply](recovery/collect-plan-apply.md)
- [A recovery brings back a deleted snapshot, which stops the collection of objects](recovery/deleted-snapshot-after-a-recovery.md)
- [A replacement destroyed forked copies without consent](recovery/deletion-beside-a-fork.md)
- [A second recovery revived a write that a takeover had discarded](recovery/discarded-entry-after-a-refusal.md)
- [A head of version 4 passed for a deletion](recovery/discarded-objects-of-version-4.md)
- [A recovery took discarded objects for a deleted VM](recovery/discarded-objects.md)
- [DNS denies a VM after a recovery of the catalog](recovery/dns-after-catalog-recovery.md)
- [A recovery advised an empty replica as the best copy](recovery/empty-best-copy.md)
- [The recovered entry of a deleted VM displaced its successor](recovery/entry-displaces-successor.md)
- [A recovered catalog kept the entry of a deleted VM](recovery/entry-outlasts-its-groups.md)
- [What `evac vm recover` refused or only claimed](recovery/forced-disk-recovery.md)
- [A fork on the only host with space blocked the recovery from a checkpoint](recovery/fork-on-the-only-host.md)
- [A recovery booted a VM on a truncated disk](recovery/growth-lost-in-a-recovery.md)
- [Two violations in the record of d342cdc](recovery/last-record.md)
- [A new VM that hid a lost one](recovery/lost-vm-behind-its-name.md)
- [An earlier recovery prevailed over a later one](recovery/order-of-recoveries.md)
- [A recovery served an outdated replica and deleted the current one](recovery/outdated-survivor.md)
- [A recovery took the lack of a contradiction for proof](recovery/proof-of-a-current-copy.md)
- [What a recovery or a restore must prove first](recovery/proofs-before-destruction.md)
- [A recovery refused three running replicas](recovery/record-that-missed-the-opening.md)
- [A second recovery served the replica that the first had refused](recovery/record-that-only-a-replica-knew.md)
- [A repeated recovery that succeeded beside a lost disk](recovery/recovery-beside-a-lost-disk.md)
- [A recovery that failed because its merge had ended](recovery/recovery-beside-finished-merge.md)
- [Fencing the old generation after a forced recovery](recovery/recovery-fences.md)
- [A disk that was recovered from a backed replica ignored its full copies](recovery/recovery-from-backed-replica.md)
- [`evac recover` succeeded although it had recovered no VM](recovery/recovery-without-survivor.md)
- [A recovery that served a former copy unasked](recovery/rejoined-former-copy.md)
- [The hosts of a missing VM were removed without consent](recovery/removal-beside-a-missing-vm.md)
- [A host with a VM that a recovery had missed was removed without consent](recovery/removal-without-a-store.md)
- [Salvage of quarantined replica files](recovery/replica-salvage.md)
- [`evac recover` revived a deleted VM](recovery/revived-vm.md)
- [A recovery dropped all snapshots](recovery/snapshots-in-the-head.md)
- [A sole voter from an old data directory](recovery/sole-voter.md)
- [A failed recovery that replaced the stored spec](recovery/spec-of-a-failed-recovery.md)
- [A restarted gateway routed a generation that a recovery had ended](recovery/superseded-generation-route.md)
- [A recovery that hid a later checkpoint](recovery/survivor-behind-the-bucket.md)
- [No last resort after an unfinished copy of a tail](recovery/unfinished-tail-copy.md)
- [A lost disk that was never written](recovery/unused-disk-recovery.md)
- [Returning hosts uploaded and collected during a blocked recovery](recovery/upload-before-the-block.md)
- [A recovery that did not name a missing VM](recovery/vm-that-no-survivor-knew.md)

## Security

- [A gateway missed a firewall that was closed at its start](security/closed-firewall.md)
- [Encrypting a spot host's data directory](security/encrypted-data-directory.md)
- [A released host kept the user data of VMs](security/erasure-before-release.md)
- [UDP exchanges lost in a move without rules](security/flows-without-rules.md)
- [A key reset on an agent that missed a rotation](security/forked-keys.md)
- [The guests' user, clock and input queue](security/guest-isolation.md)
- [Guests ran as the agent's user by default](security/guests-as-the-agents-user.md)
- [A new host ID with the certificate of the former one](security/identity-of-former-host-id.md)
- [A node never received the secret of a new key](security/key-entry-without-secret.md)
- [No keys on discarded hosts](security/keys-on-spot-hosts.md)
- [Hosts that missed a key rotation](security/missed-key-rotation.md)
- [Large records after the TLS handshake](security/record-layer.md)
- [Retired credentials worked for another second](security/retirement-before-its-spread.md)
- [Review of adoption, keys and three small changes](security/review-of-adoption-and-keys.md)
- [Reconnected hosts accepted revoked credentials for 9 s](security/revocation-after-partition.md)
- [Security limits, compared with the promises](security/security-limits.md)
- [A signing node that could not sign counted as one](security/signer-without-newest-key.md)
- [A ready host without a stored identity](security/spare-identity.md)
- [A spot token admitted an on-demand agent](security/spot-token-and-on-demand.md)

## Testing

- [Crashes aimed at changes of a replica set](testing/aimed-crashes.md)
- [Does each fixed loss have a test that fails on the release?](testing/audit-of-the-losses.md)
- [Twelve contradictions between the documents](testing/contradictions-between-documents.md)
- [Cutovers without a probe, and whose pause it is](testing/cutovers-without-a-probe.md)
- [Judging a drill from outside](testing/drill-checker.md)
- [The drill's testbed](testing/drill-testbed.md)
- [Tests of open bugs](testing/expected-failures.md)
- [The fault scenarios, run by run](testing/fault-matrix.md)
- [Fault tests with real processes](testing/fault-tests.md)
- [An agent kept asking a frozen gateway for labels](testing/frozen-gateway-labels.md)
- [The independent check of rollouts, host pools and relays](testing/independent-check-of-rollouts-and-pools.md)
- [The independent check of suspension, packing and delta listings](testing/independent-check-of-suspension.md)
- [The independent check of the confirmed handoff](testing/independent-check-of-the-confirmed-handoff.md)
- [The independent check of version 4](testing/independent-check-of-version-4.md)
- [The independent check on twelve small machines](testing/independent-check-on-small-machines.md)
- [The independent check](testing/independent-check.md)
- [A large, noisy fleet on one machine](testing/large-drill-on-one-machine.md)
- [A lost object of a snapshot was repaired in one run of 24](testing/lost-snapshot-object.md)
- [A drill that waited for a post-copy in vain](testing/missed-postcopy-failpoint.md)
- [Model checking of the handoff, route leases and the replica set](testing/model-checking.md)
- [A VM left before its host was erased](testing/move-before-the-erasure.md)
- [The drill on several machines](testing/multi-machine-drill.md)
- [What a new reader could not follow in the manual](testing/newcomer-reading.md)
- [The simulated operator accepted every refusal of a recovery](testing/operator-that-accepts-any-refusal.md)
- [The simulated operator accepted every loss](testing/operator-that-accepts-every-loss.md)
- [The simulated operator ignored a refusal](testing/operator-that-ignores-a-refusal.md)
- [Probing every cutover](testing/probing-every-cutover.md)
- [Tests whose results depend only on the code](testing/replay-in-ci.md)
- [Two tests that passed without their fixes](testing/replica-test-sensitivity.md)
- [The reproductions and drills on the real programs, at version 4](testing/reproductions-at-version-4.md)
- [The simulation rejected a restart after a lost disk](testing/restart-check-at-lost-disk.md)
- [A restarting VM that was no Prometheus target](testing/restarting-prometheus-target.md)
- [Review of the code against its dependencies and its own caveats](testing/review.md)
- [Two SeaweedFS servers shared their sockets](testing/seaweedfs-sockets.md)
- [Random seeds at version 4](testing/seeds-of-version-4.md)
- [Narrowing the exemptions of the random simulation](testing/simulation-exemptions.md)
- [Checking removals and recoveries in the random simulation](testing/simulation-removals.md)
- [A seed that replays](testing/simulation-replay.md)
- [Simulating whole clusters](testing/simulation.md)
- [Soak: 45 minutes of host replacement](testing/soak.md)
- [Making a stale owner attempt a write](testing/stale-write-attempts.md)
- [A slow status call skipped a test's limit](testing/status-poll-past-its-limit.md)
- [A test of the Raft store depended on the machine's speed](testing/store-test-deadline.md)
- [Valid specs were refused by an agent without QEMU](testing/validation-on-one-host.md)
- [The replica store's tests ran against a real timeout](testing/virtual-clock-for-the-replica-store.md)
- [The oracle took old zeros for the latest discard](testing/zeros-of-an-earlier-discard.md)

## Upgrades

- [Every change of versions 2 and 3](upgrades/changes-of-versions-2-and-3.md)
- [The documented stop of a cluster shrank every group](upgrades/cluster-stop.md)
- [A salvaged replica of version 3 was never converted](upgrades/conversion-of-a-salvaged-replica.md)
- [Version 4 upgrades by one coordinated restart](upgrades/coordinated-restart.md)
- [A version 3 field in the files of a version 2 cluster](upgrades/encoded-empty-stamp.md)
- [Version 5, and the fixtures of version 4](upgrades/fixtures-of-version-4.md)
- [Formats that can change](upgrades/format-evolution.md)
- [A gateway that could not store the cluster version required no permits](upgrades/gateway-without-stored-version.md)
- [A rolling upgrade between two real binaries](upgrades/upgrade-between-releases.md)
- [The rolling upgrade went on past a node that did not start](upgrades/upgrade-past-a-failed-node.md)
- [A new host started guests without the features of the cluster version](upgrades/version-after-join.md)
