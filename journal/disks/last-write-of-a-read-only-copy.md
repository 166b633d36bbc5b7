# A read-only copy withheld its last write

An independent test of the disks (a model) filled the volumes of a disk's three hosts, revoked them and let the VM migrate. The new replicas never became complete,
and the disk was lost at the deadline without any crash.

## Cause

A copy that cannot write cannot record a commit, so its last acknowledged entry stays pending. It served a pending entry only if the request named a commit point of the
same writer. A receiver names only its own last stamp. Once the next writer had written, no request proved the entry, and the hole for it spanned the whole disk.

## Fix

The copy remembers the commit points that it reads from the disk's record before it tries to store them. Every view of the copy, for reads, offers, descriptions and lists of extents,
includes the entries that they prove. That also covers a stalled volume, which the report had not named. Records and replays ignore these points, so a replay still applies the same entries.
A change of the branch clears them.

The alternative was to send the record's ends in every request. That changes four messages, and a reader's record can be older than the source's.

## Tests

`TestCopyThatCannotWriteOffersTheLastEntryOfAnEarlierWriter` also checks that a discarded entry stays hidden. The scenario `FullHoldersOfferTheirLastWriteAfterTheWriterHasChanged` fails without the fix,
for a full and for a stalled volume.
