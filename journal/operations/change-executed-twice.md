# A stop that was executed twice

**Found by** an independent test of the clients (a model). An agent lost its input for 6 s between the commit of a stop and the reply. Another client started the VM. The first
command then stopped it again and exited with 0. Starts and updates did the same, also in the previous release.

**Cause.** A proposal can be delivered twice. The rejection of the second delivery was taken as proof that the command had had no effect. The agent proposed it for the new
revision, or answered with a refusal, after which the Go client did so.

**Fix.** After a rejection, the record must prove that every change since was another's. For that, each change leaves a random ID in the list of eight that updates already had. Without
the proof the call is `unavailable`, which no client repeats. Only a deletion, which is final, starts again after a timeout. A setting of one value is proposed once: a change that rejects it prevails.

Asking the router whether it had sent the proposal twice was not built, because a replica also proposes it again after a snapshot.

**Cost.** A change that more than eight others overtake is `unavailable`. At cluster version 2 only updates have IDs, so the same holds for a start or stop that another one overtakes.
The object store's setting is also proposed once. It has several fields, so a change that rejects it need not supersede it, and the call is `unavailable`.

**Tests.** `TestStopWhoseReplyIsLostDoesNotUndoALaterStart`, `TestRecordProvesOnlyOfAChangeWithoutEffectThatItHadNone`, `TestStoreSettingWhoseReplyIsLostDoesNotUndoALaterChange`. The other settings have none.
