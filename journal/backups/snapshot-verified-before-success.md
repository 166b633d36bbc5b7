# A successful snapshot could be unusable from the start

**Found by** a review of the journal (a model), and shown on the real programs by an independent test (a model).

**How it showed.** One bit of a stored checkpoint was flipped. `evac vm snapshot create` exited with 0, the guest wrote one block, and the snapshot was `damaged` for good, although three replicas had its content when the command returned.

**Cause.** A snapshot shares objects with earlier checkpoints, and [only the background read them](snapshot-verification.md). The repair from a replica needs an unwritten disk. `evac apply --allow-replace` and a rollout's rollback
destroyed the disk right after their snapshots, so nobody could wait for `verified` there.

**Fix.** `CreateSnapshot` reads every object before it succeeds, also for a name that exists. On damage it has the disk uploaded again. If the guest has written meanwhile, it takes the snapshot again, which is valid because the call has
not returned yet. It never does that to a snapshot of an earlier call. The rollout's own verification became redundant.

A scheduled snapshot has no caller, and is still listed as `unverified` until the background has read it.

**Cost.** The command lasts as long as a download of the disk's stored bytes by one replica host: at least 0.8 s per GB at 10 Gbit/s. That download yields to migrations, but ignores the fetch rate, as the
[snapshot's upload does](snapshot-behind-the-fetch-rate.md). If it takes over 2 s, the leader's background verification has begun too, so the disk is downloaded twice. A replaced VM is down for that much longer.
An outage after the pin fails the command and leaves an `unverified` snapshot.

**Tests.** `TestSnapshotOverADamagedObjectOutlastsAnImmediateReplacement`, `TestSnapshotOverADamagedObjectIsTakenAgainAfterAWrite`. A first version of the latter, with a busy guest, also passed without the fix.
