# A released host kept the user data of VMs

**Found by** an independent test of consensus and membership (a model): `user-data-on-released-host`.

**Cause.** The removal of a Raft replica only writes a deletion. Pebble keeps the values in its tables, and in logs that it recycles. The release also did not wait until the identity had left its file.

**Fix.** Before it reports its release, a host stores its authority without the identity, flushes and compacts the Raft store, opens it anew, and syncs the directory. It repeats that after groups that it has followed as a last resort.

| Option | Why not |
|---|---|
| Seal user data with the cluster's secret | It leaves the records of earlier versions, and the rest of each spec. |
| Turn the recycling of logs off | Every sync of every host would then also write file metadata. |
| Wait for the erasure without a limit | A host that is drained because its volume has stalled would never be released. |

**A wrong step.** One reopening left old logs in 3 of 10 runs, because Pebble deletes them in the background. Only a close waits for that, so the store is opened twice.

**Cost.** About twenty syncs before a release, and at most 3 s.

**Tests.** `TestErasureLeavesNoStateOfRemovedReplicas`, and the script `released-directory-has-no-secrets`, which searches the whole directory for user data, a disk block, a memory page and private keys.
