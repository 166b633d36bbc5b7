# Damage while the tail holder is away

**Open. Found by** a model, as a limit of the [repair from former copies](former-copies.md#limits). The only complete replica has lost a recently written extent, and the tail holder
is cut off for over 30 s. A former holder returns with the extent's other blocks. They stay unreadable after the tail holder is back.

**Cause.** Only the tail holder can prove those blocks current. After 30 s it counts as gone, and the resync that provides the second copy overwrites them as corrupt.

Waiting without a timeout [was tried](remaining-disk-limits.md) for a takeover, and kept a VM with a mostly intact disk down. A fix must keep the unproven values beside the resynchronized ones.

**Test.** `TestFormerCopyRepairsBlocksAfterLongAbsenceOfTailHolder`, marked as expected to fail. It was not shown on real processes.
