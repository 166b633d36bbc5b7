# A failed clone that every restore reported as lost

**Found by** an independent test of the operator's tools (a model). A host paused while clones were created. Every later `evac cluster restore` failed with rows for VMs that had never existed.

**Cause.** A clone's first manifest is stored before its disk, and a canceled attempt left it. The fix for a [lost spec](disk-without-a-document.md) took every manifest without a spec for a lost VM.

**Fix.** The restore ignores a disk without a spec that has only manifests of version 1: the bucket has no block of it. That also covers existing buckets, and attempts whose agent crashed.
An attempt that is canceled before it has a VM group also deletes its manifest.

**Cost.** If the store loses the spec of a clone that has never uploaded a write, the restore omits it without a report, as it does a VM with an empty disk.
Other failed attempts still leave two small objects.

**Tests.** `TestClusterRestoreIgnoresTheManifestOfAFailedClone`, `TestCanceledCloneLeavesNoManifest`.
