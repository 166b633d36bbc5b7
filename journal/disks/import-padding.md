# An import that wrote past its image

**Found by** an independent test of the API (a model). It imported a boot sector of 512 bytes, and the next 3,584 bytes, where a GPT would be, became zeros.

## Cause

A disk takes whole blocks, so the import padded the last one with zeros. Two of our tests expected that, although the documents say only that an import
overwrites the start of the disk.

## Fix

The import reads that block first, under its own epoch, and pads with the disk's bytes. A new image in the store has no earlier bytes and is still padded with zeros.

**Cost.** One read for an unaligned image. It also made the import fail if that block was [unreadable](padding-of-an-unreadable-block.md).

**Test.** `TestImportAndExportAreExactAndFenced` now expects the earlier bytes.

## In a mixed cluster

A later test (a model) saw one restored disk of a mixed cluster differ from its model, and kept no data. On three agents of the previous release and three of this one, nine disks then got six imports,
a snapshot and a restore each. The three with unaligned imports through an old agent had 428 to 4,065 wrong bytes, all zero, before the cluster was lost. The other six had none.
`evac cluster restore` of either release returned all nine exactly as they were. So this bug fits that lead, and only upgrading the agent that serves the import ends it.
