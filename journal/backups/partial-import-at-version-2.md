# A restored disk with half an import, at cluster version 2

**Found by** a review of the [first fix](restore-during-import.md) (a model), whose field is written only from version 3 on. At version 2, the simulation restored a mixture of two images.

**Cause.** Only the VM's document can report an import there, and no checkpoint waited for it.

**Fix.** The first upload of a new writer reads the VM's record. If an import is unfinished, it fails until the stored document reports that very import. An upload
that a new writer overtakes starts again. Publishing the document before the import's first write was rejected, because imports would then fail while the store is down.

**Cost.** At version 2, the first checkpoint of an import is up to 2 s late, or as late as the store refuses the document. A host that runs the last release does not wait.

**Tests.** `TestNoCheckpointOfAnImportPrecedesItsDocumentAtVersion2`.
