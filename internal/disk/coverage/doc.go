// Package coverage describes which writes a copy of a disk has. It is pure: no function does I/O or
// modifies its arguments, so values may be shared between goroutines.
//
// The committed writes of a disk form one history, ordered by stamp. A copy covers the pair (block, stamp)
// if the write with that stamp did not change the block, or if the copy's version of the block is at least as late.
// A Coverage is the set of all such pairs: every stamp up to Applied, except in its holes.
//
// Two rules follow from that definition, and neither depends on the role of a copy:
//
//   - Proof: a block with stamp s has its value as of commit point c if the copy covers (s, c] for that block.
//   - Merge: the later version of each block, with the union of the two coverages, is again a copy.
//
// A block whose value is lost keeps a stamp as an upper bound on the covered writes to it. As a source it
// covers only the stamps after that bound, so a merge never copies damage.
//
// journal/disks/holes-over-blocks.md has the reasons for the representation.
package coverage
