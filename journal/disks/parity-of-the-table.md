# One damaged sector hid 64 MiB of intact blocks

**Found by** the comparison of the scenarios with the first protocol's tests (a model). A scenario had been weakened for it.

## How it showed

One of two replicas lost its table, and the other was rolled back. The last acknowledged write was intact in its slot, and unreadable.

## Cause

Only a table chunk says which slot has which of 128 extents, and which of two entry pages is current. It had no redundancy on its host.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Keep the last applied entries, as the undo log did | Rejected. It saves the last write and none before it. |
| Rebuild a chunk from the slots, and check its digest | Rejected. A discarded extent has no slot, so its stamp is lost and the digest fails. Retired slots look valid too. |
| A second copy of each chunk in another file | Rejected. It adds a file, a descriptor and a sync per replica and table commit. |
| The XOR of every fourth chunk in the manifest | Built. The manifest's digest proves a restored chunk, which the next table commit stores again. |

That restores any one chunk, any range of 32 KiB, and the whole table of a disk of 256 MiB. Beyond that, nothing proves which entry page is current, and other replicas supply the blocks as before.

## Cost

Up to 16 KiB per replica in the manifest and in memory. A table commit encodes the chunks of each changed stripe once more. Neither was measured.

**Tests.** The scenario `LastWriteIsReadableBesideALostTableAndARollback` was the marked test, and now reads every block. `TestParityRestoresOneChunkOfEachStripe` is new.
`TestLostTableChunkIsRepairedOnlyFromACurrentSource` now damages two chunks of one stripe, and `TestOracleReportsRemovalBesideDamagedCopies` the data file too, to keep their triggers.
