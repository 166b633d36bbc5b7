# One burst of writes outran the store that alone would keep it

**Found by** an independent test of the fixes (a model), in the fix for [writes that outran the store](writes-that-outrun-the-store.md).

**How it showed.** All hosts of a disk had a notice of 70 s, no other host had space, and the store took 512 KiB/s. After 10 s of small writes the guest wrote 48 MiB.
They were acknowledged within 1.3 s and needed 96 s of upload time. After the deadline the VM was `disk_lost`.

**Cause.** The writer committed in windows of time, which had no bound in bytes. The backlog could be two windows at the guest's peak rate.

**Fix.** The writer tracks the committed blocks that no checkpoint has, and commits an entry only if they then fit a limit in bytes and the oldest is under 10 s old. The limit begins at 128 KiB.
Each checkpoint sets it to what the store takes in 10 s, at the rate of the bytes that the checkpoint covers over the age of the oldest. That rate includes every delay, so it errs low.
A checkpoint that took under 10 s at most halves the limit, since the guest may have written little. New entries are no larger than the limit, because an entry commits as a whole.

| Option | Verdict |
|---|---|
| Count the bytes of all writes | Not built. A checkpoint uploads an overwritten block once, so overwrites would inflate the measured rate. |
| Count distinct blocks | Built first. Checkpoints compress, so zero blocks would inflate the rate likewise. Blocks now count with the size that they have in their compressed entry. |

**The script was changed.** It expected a write that follows the 48 MiB, which cannot be acknowledged within the notice without losing the disk. It now expects that write only if it was acknowledged,
and also checks the last acknowledged small write. Its trigger is the same, and it still shows `disk_lost` without the fix.

**Cost.** Only while the store alone outlasts the notices: a burst of 16 MiB takes 4.9 s instead of 7 ms with a fast store, and the writer compresses each entry. The steady guest of the earlier test gets 868 writes instead of 874
with a fast store, and 104 instead of 135 with a slow one.

**What remains.** This is from reading the code. The limit follows the past rate, so the backlog takes longer if the store slows down at once, or if several disks that each measured it alone burst together. Blocks that are discarded before their upload, or compress
only together with other entries, count as uploaded in full. Writes from before the notice, and up to four entries that are in flight then, are not within the limit.

**Tests.** `TestWriteBurstUnderANoticeIsLimitedToTheUploadRate` and `test/bugs/fixed/write-burst-outruns-object-store.sh`.
