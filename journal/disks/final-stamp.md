# An attachment to a lost disk

**Found by** a reading of the code by an independent tester (a model).

**Cause.** Every attachment cleared the final stamp, also one that then failed. A single holder that returned later needed an operator.

**Fix.** From cluster version 3 the record refuses the first attempt while the disk is lost and has that stamp. The device repeats it only if it finds a replica.

**Cost.** One more survey and proposal for the attachment of a lost disk.

**Tests.** `TestFailedAttachmentKeepsFinalStamp`.
