# Damage while the tail holder is away

**Found by** a model, as a limit of the [repair from former copies](former-copies.md#limits). The only complete replica has lost a recently written extent, and the tail holder
is cut off for over 30 s. A former holder returns with the extent's other blocks. They stay unreadable after the tail holder is back.

**Cause.** Only the tail holder can prove those blocks current. After 30 s it counts as gone, and the resync that provides the second copy overwrites them as corrupt.

Waiting without a timeout [was tried](remaining-disk-limits.md) for a takeover, and kept a VM with a mostly intact disk down.

**Fix.** A resync [saves the values that it replaces](../recovery/unfinished-tail-copy.md), and keeps them while the replica is damaged. A removed replica with a gap is offered to the complete ones before
it is prepared again or deleted. A saved value is restored if that replica has every batch from the saved one to the block's bound, and none wrote the block. If one did, its value is taken.
A bound that has meanwhile been lowered to the saved batch needs no such proof.

**Cost.** One more request before a former host rejoins. A damaged replica reads its saved values, at most 512 MiB, with each attempt to repair. Values beyond that limit stay unreadable.

**Tests.** `TestFormerCopyRepairsBlocksAfterLongAbsenceOfTailHolder`, `TestFormerImageRepairsOnlyWhatATailProvesCurrent`. It was not shown on real processes.
