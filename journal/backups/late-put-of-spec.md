# A put that took effect late

**Found by** an independent audit of the store's contract (a model). The store executed a timed-out put 20 s late. The spec said "importing" for good, and the restore skipped the VM.

**Cause.** The leader trusted its last successful put.

**Fix.** The [read-back](lost-bucket-metadata.md) repairs it within 30 s, and a restore takes the state of an import [from the manifest](restore-during-import.md).

**Tests.** `TestDocumentIsRepairedAfterALatePut`.
