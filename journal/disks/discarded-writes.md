# A takeover beside backed replicas

**Found by** simulation seed 8000502, and shown on the real programs by an independent test (a model). After the store lost its objects, one block got no
reply for 120 s although a full replica was alive.

**Cause.** A write in flight had overwritten the block on both full replicas. The takeover reached only the backed one and discarded that write, so the
earlier value existed only in the checkpoint.

**Fix.** A write that was never acknowledged may take effect at any time until someone observes the block. A device that attaches without a full replica
therefore notes the blocks that its guest reads or writes. Once the loss is recorded, it repeats the discarded writes to the others, if no
complete replica can supply them (`blockstore/device_discarded.go`). Until then the full former copy is resynchronized only for a second copy.

Waiting for a full replica at every takeover was rejected: a crash of the last one would keep the VM down beside a healthy store.

**Cost.** One bit per block, 3 MB for 100 GB, while the disk has no full replica. A block stays unreadable if the guest has read its earlier value from a replica that is then lost, or if
another device has attached since, which cannot know what was read.

**Test.** `TestDiscardedWriteIsRepeatedIfEarlierValueIsLostAndUnobserved`.
