# An import zeroed the rest of a lost block

**Found by** a review of the package comment (a model).

**Symptom.** An image that ended inside a lost block was imported with status 0, and the bytes after it, which an import keeps, became zeros.

**Cause.** The import was meant to repair such a disk, and so omitted the padding.

**Fix.** It is refused before its first write, and the error names the size to which the image must be padded.

**Cost.** That repair needs an image of whole blocks.

**Tests.** `TestImportMustCoverABlockWhoseObjectIsLost`, `TestImportFailsWithoutItsPadding`.
