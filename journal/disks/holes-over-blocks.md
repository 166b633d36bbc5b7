# Holes are sets of blocks and stamps

A replica that applies only committed writes is described by the stamp `Applied` and by its holes. The first design made
a hole an interval of stamps with a set of extents. Package `coverage` stores a step function instead: ranges of blocks,
each with the intervals that those blocks lack.

## The problem with extents

It appears when the only source has one corrupt block. With one bit per extent the receiver has two choices:

| Choice | Result |
|---|---|
| Keep the hole for the extent | The other 127 blocks arrive, but have no proof. When the source is revoked, 128 blocks are lost instead of one. |
| Close the hole, and store the block as corrupt | The receiver overwrites an intact older value. A third copy that has only the later writes would have proven that value current. This is how a resync of the previous protocol destroyed values. |

With holes over blocks there is a third choice, and it needs no rule of its own. A source that has lost a block, with
bound `b`, does not cover `(0, b]` for that block. The receiver keeps its value and a hole of one block. Damage is never
copied, so the fill has no loss policy; the previous protocol had three.

## Options for the representation

- **Intervals first, each with a bitmap of extents.** A disk of 8 TiB needs 2 MiB per bitmap in every manifest. Each corrupt
  block has another bound, so `n` such blocks split the intervals `n` times, and each part repeats the others' blocks.
- **Blocks first (chosen).** A gap in the log is one region. A sequential fill moves one boundary per stream, and a corrupt
  block adds two. A region may end at `EndOfDisk`, so a hole also covers blocks that the disk gained by a growth of which
  the replica has not heard. The cost: an operation takes time linear in the regions, and reads that fill single extents
  ahead of the background fill add two regions each until it passes them.

The three set operations are one function with a boolean operator. A property test compares them with a map of pairs.

## Local damage stays in the entry page

The engine already stores a lost value as an entry whose stamp is an upper bound. Turning that into a hole would need a
journal record for each finding, also on a read-only volume, and would destroy the block after a read error that is only
temporary. So a lost block becomes a hole only in messages: the replica requests `(0, bound]` for it, and as a source it
subtracts the same interval.

A hole can outlive every copy that could fill it. Once the guest has overwritten its blocks it is harmless, but would keep
the replica from counting as complete. `Copy.CloseOverwrittenHoles` closes it then.
