# Twelve contradictions between the documents

A model listed the promises of commit 6ef76d0, and found twelve pairs that disagreed. Another compared each pair with the code and the documents of d449b04, by reading.
Most had been aligned by then. None needed a further change of the code.

| Stronger statement | Verdict | Where the documents now agree |
|---|---|---|
| No write is lost, and never do two instances act. | The code still breaks it. Each case is a known issue with its own test, or a limit that no system avoids, such as a notice shorter than one copy. | The README names both. |
| A replica set never shrinks to one copy. | `DiscardReplicas` removes only a replica that has answered that it is missing or diverged, and so was no copy. `TestNoOrderOfRemovalsLeavesOneCopy` covers the other removals. | Guarantees and disks; the changelog was corrected now. |
| A cordoned host takes no replicas. | It takes a first or second copy. Refusing would let a cordon lose a disk: `TestCordonedHostTakesLastCopy`. | The command's help, the API and disks. |
| A failed snapshot restore leaves the disk unchanged. | The code was fixed: it verifies the snapshot first, and [puts the disk back](../backups/object-lost-in-restore.md) after a later loss. A crash in the copy leaves a VM that cannot start, and keeps the snapshot for a repetition. | The help and the object store; the guarantees were corrected now. |
| A migration keeps memory if neither end fails. | A broken connection lost it with `migration=qemu`. The code reopens it from cluster version 3 on. A crash of either agent in that post-copy still restarts the VM. | Guarantees and QEMU. |
| A guest outlives its agent. | Not after a storage error, when its disk cannot be served; nor five early exits, which it may cause; nor in that post-copy. Each is a restart with an event, and loses no write. | Guarantees and agent restarts. |
| An agent refuses more than the machine has. | Unless the operator passes `--allow-overcommit`. | Guarantees, deployment and the help. |
| Recoveries increase the revision. | They do, in `reportRecovery`. | The API page and its schema. |
| A disk is degraded until three replicas are full. | It is: `TestStatusReportsWhatTheStoreDoesNotProtect`. | Disks and the schema. |
| An update can change the address. | `UpdateVM` refuses that. `--address` only reserves the current one. | Fleets, the help and the schema. |
| Each promise was checked independently. | Only the main ones were. | The README and verification. |
| VMs have until the deadline. | Until `StopMargin`, 0.6 s, before it, so that their host can release them for a quick restart. | The help and notices. |
