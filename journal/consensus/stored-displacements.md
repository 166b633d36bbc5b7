# A restart erased a displacement, and two instances of a VM acted

This rule was replaced; see [ballots.md](ballots.md).

**Found by** an independent test of the fixes for paths and voters (a model), half an hour after [proven restarts](proven-restarts.md) had widened it.

A host was cut off, and a backup of its data directory started elsewhere. After one more partition and one agent crash, the original and the copy each had a majority.
The VM ran twice, and both instances acknowledged writes (3 of 3 runs). A second script lost an acknowledged write with only one of the two agents running at a time.

**Cause.** A host that helps to verify a copy promises to ignore the original. That promise existed only in memory. Before proven restarts, the witness's own verification usually hid this,
but a witness that had rebooted and been verified before the partition showed it in the released code too. The keeper proves that the store lacks no write, and this had never been written.
The model has no copies that run beside their originals, and the test restarted the witness only before the displacement.

**Fix.** The known origins of each peer and their displacers are stored, and synced before the report that verifies another origin. That replaces the origin that was stored beside a watermark.

**A wrong guess, and what remains.** I did not stop a resumed boot that a witness contradicts, because I took it that a majority of each group has displaced the original once the copy votes.
An independent test of this fix (a model) refuted that twice: a witness displaces only the origins that it has met, and a voter that joins later has displaced none. Two instances then act again.
The verified origin must become a part of the group's replicated state. That needs copies that run beside their originals in the consensus model first, and is not done.

**Cost.** Up to 18 bytes for each reboot of a peer. The sync for a new origin coincides with that for its watermark.

**Test.** `TestDisplacementOutlastsRestartOfItsWitness`, with a killed and a rebooted witness.
