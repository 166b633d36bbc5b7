# A recovery read the checkpoints of all disks at once

**Found by** two independent tests of recoveries (models), on real processes. It was a regression of [the reads that precede an adoption](../recovery/survivor-behind-the-bucket.md).

**Symptoms.** With 24 VMs behind the bucket, `evac recover` raised one agent's memory from 62 to 3,232 MiB. With 12 VMs on 20 Mbit/s links, repeated commands timed out and started no VM.

**Cause.** The limit of four objects applied per disk. Progress counts per whole object, and none completed while all shared the link.

**Fix.** A host reads the objects of one checkpoint at a time.

**Cost.** A disk that waits for its whole 7.5 s has its checkpoint adopted unread, like a large one. Its replica still reads every object before it gives up a block.

**Test.** `TestHostReadsOneCheckpointAtATime`.
