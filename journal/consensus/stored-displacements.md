# A restart erased a displacement, and two instances of a VM acted

**Found by** an independent test of the fixes for paths and voters (a model), half an hour after [proven restarts](proven-restarts.md) had widened it.

A host was cut off, and a backup of its data directory started elsewhere. After one more partition and one agent crash, the original and the copy each had a majority.
The VM ran twice, and both instances acknowledged writes (3 of 3 runs). A second script lost an acknowledged write with only one of the two agents running at a time.

**Cause.** A host that helps to verify a copy promises to ignore the original. That promise existed only in memory. Before proven restarts, the witness's own verification usually hid this,
but a witness that had rebooted and been verified before the partition showed it in the released code too. The keeper proves that the store lacks no write, and this had never been written.
The model has no copies that run beside their originals, and the test restarted the witness only before the displacement.

**Fix.** The known origins of each peer and their displacers are stored, and synced before the report that verifies another origin. That replaces the origin that was stored beside a watermark.

Not done: stopping a resumed boot that a witness contradicts. A copy votes in a group only after a majority of that group has displaced the original, so the original has no majority there.

**Cost.** Up to 18 bytes for each reboot of a peer. The sync for a new origin coincides with that for its watermark.

**Test.** `TestDisplacementOutlastsRestartOfItsWitness`, with a killed and a rebooted witness.
