# A resync from a backed source

**Found by** a review of the checkpoints, and shown on the real programs by an independent test (a model). A full holder paused for 2 s and came back as
backed. After a crash and the loss of the objects, up to 8 of 16 blocks that nobody had overwritten were unreadable.

**Cause.** A backed source can neither supply nor confirm its absent blocks, and the target replaced its own values of them by absent ones.

**Fix.** A target with data copies from full sources first, and a full target leaves nothing to the checkpoint while a full source stays. Beside only
backed sources, it keeps each block whose bound at the source precedes its gap.

**Cost.** Such a resync takes the changed blocks over the link even if the checkpoint has them. Without a full source, a block whose bound lies in the gap
still becomes absent, because nothing proves it current.

**Test.** `TestResyncKeepsBlocksThatBackedSourceLacks`.
