# A revoked host did not move an unconverted last replica

**Found by** an independent test of upgrades (a model), on real processes.

## How it showed

Two replica hosts of a disk did not return from an upgrade. The third got a notice of 30 s, copied nothing, and took the disk with it.

## Cause

The move began only after a read of the record had shown that the disk was undecided. Replica hosts are voters, and a restart beside two lost voters leaves a group without a leader, so that read
fails in just the case that the move was built for. Its tests had separate hosts as voters.

## Fix

A failed read counts as undecided. The host duplicates the replica first, with the record that it has stored, and only then tries to list the duplicate. An unlisted one is found by a recovery,
which asks every agent, and which the operator must give it as `--source`.

**Test.** `TestUnconvertedReplicaLeavesItsRevokedHostWithoutAMajority`.
