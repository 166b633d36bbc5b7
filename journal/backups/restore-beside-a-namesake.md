# A restore took an unrelated VM for the restored one

**Found by** an independent test of restores (a model), on real processes.

**Symptom.** A provisioning script had created `db` from an image in the new cluster. `evac cluster restore` printed `db exists` and exited with 0, after which the manual deletes the old cluster's directory.

**Cause.** A namesake with the same spec and a finished import from no known source counted as a restore by the release of version 2, which recorded no source.

**Fix.** `isRestoreTarget` accepts only a VM that awaits its first import, or whose record names the source.

**Cost.** Repeating a restore that the release of version 2 has finished now reports a conflict.

**Test.** `TestClusterRestoreReportsANamesakeWithAnotherImport`.
