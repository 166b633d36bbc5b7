# A restarted tail holder restarted a running VM

**Finder.** The random simulation, seed 13001064: one of 1,099 seeds.

**Symptom.** A disk had one complete replica, a removed copy and a tail holder. The tail holder restarted, and the complete replica's host stayed down.
The guest, whose own host had no fault, waited 30 s for its disk and was then restarted. No write was lost.

**Cause.** A restarted tail holder may have been rolled back, so it merged only once the record had the final acknowledged stamp. The writer knew that stamp
all the time, but recorded it only when it failed.

**Fix.** While every complete replica has failed, the writer verifies each rebuilding replica that has the last batch which it has sent (`verifyTailHolders`).
It uses the existing request, which is refused under another version of the record or generation of the replica.

**Rejected without a trial.** Comparing with the acknowledged stamp: a replica can confirm a later batch, be rolled back, and still be counted for that batch.
Verifying at the replica when a batch fits: the writer does not repeat a batch that was confirmed before the restart.

**Tests.** `TestWriterOutlastsLastCompleteReplicaBesideRestartedTailHolder` fails without the fix, for a read and for a write.
`TestWriterDoesNotVerifyTailHolderThatLacksItsLastBatch` fails without the comparison. A seed repeats only with one binary, so the seed itself proves nothing about the fix.

**Cost.** One status request to each rebuilding replica at each read of the record, twice a second, while no complete replica answers.
