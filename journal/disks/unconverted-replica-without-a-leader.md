# A revoked host did not move an unconverted last replica

**Found by** an independent test of upgrades (a model), on real processes.

## How it showed

Two replica hosts of a disk did not return from an upgrade. The third got a notice of 30 s, copied nothing, and took the disk with it.

## Cause

The move began only after a read of the record had shown that the disk was undecided. Replica hosts are voters, and a restart beside two lost voters leaves a group without a leader, so that read
fails in just the case that the move was built for. Its tests had separate hosts as voters.

## Fix

After a failed read the host duplicates the replica anyway, with the record that it has stored. The duplicate stays unlisted. A recovery asks every agent, so the operator can name it as `--source`.

My first version missed why the move had needed the record: with an outdated one, the target may be a recorded host whose volume was erased. The duplicate would then confirm its own original, and hide
a rollback. It now has `State.IsUnconfirmed`, and such a report counts like that of a missing replica. If the group returns during the notice, the host makes a second duplicate that it can list.

**Test.** `TestUnconvertedReplicaLeavesItsRevokedHostWithoutAMajority`, and the row "one answer beside its own duplicate" of `TestDecide`.
