# Writes outran the store that alone would keep them

**Found by** a review of [writes under a distant notice](writes-under-a-distant-notice.md) (a model), and then shown in a simulation.

**How it showed.** All hosts of a disk had a notice of 2 minutes, and no other host had space. The guest wrote 300 KiB/s, and the store took 48 KiB/s. At the deadline the checkpoint lacked most acknowledged writes.

**Cause.** Writes continue until 30 s before the deadline if waiting would gain no replica. With a store, waiting does gain a copy. The reservation for uploads helps only if the link is the limit.

**Fix.** While only the store outlasts the notices, the writer commits in windows. It ends a window's commits until a checkpoint has the window before. The length of a window follows the upload time, from 1 s
to between 50 ms and 5 s, so that an upload takes about 5 s.

| Option | Verdict |
|---|---|
| Acknowledge only what a checkpoint has | Not built. Each write would take seconds, also with a fast store. |
| A fixed window | Not built. Its backlog grows with the ratio of the guest's rate to the store's. |

**Failed attempt.** The first version read the checkpoint from the record that the writer keeps for its members. That changes only with the set of replicas, so the gate saw no checkpoint.

**Cost.** In that state the guest above got 135 writes instead of 874. With a fast store it got all 874. While the store is down, writes wait for up to 3 minutes.

**What remains.** If fewer than two hosts stay, writes also continue in the last 30 s, and the last window can miss the deadline. The windows had no bound in bytes, and [a limit of the backlog](write-burst-that-outran-the-store.md) has replaced them.

**Test.** `TestWritesUnderANoticeDoNotOutrunTheStoreThatAloneKeepsThem`.
