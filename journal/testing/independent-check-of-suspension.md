# The independent check of suspension, packing and delta listings

## Problem

Suspension keeps a guest's memory apart from its disk, packing delays packets, and a listing reuses entries of earlier ones. A model that wrote none of that read it,
aimed faults at it in the simulation and on real clusters, and reviewed the tests that changed with it. [Verification](../../docs/verification.md) has the verdicts.

## Bugs

Reading found all three, and a simulation that fails without the fix proves each. 8641de1d fixes them.

| Bug | Fix |
|---|---|
| `evac recover` took a load of a saved state that lasted 15 s for a start that its disk blocks, and `evac vm recover` took any load for one. A healthy VM lost its memory. | A load counts as blocked only while its owner has not attached the disk. |
| A recovery was interrupted after its commit to the disk. Its repetition found nothing to do while the VM was suspended without room, and the disk fenced every later owner. | A disk whose recovery epoch exceeds the VM's last epoch needs the recovery. |
| A holder ended while it moved a saved state. The receiver was not released for as long as the VM stayed suspended, and a complete copy on it was not used. | The receiver commits a sealed copy itself. It drops an unsealed one if it leaves, or the holder has failed. |

Treating no suspended VM as starting would have been the shorter fix of the first bug. An operator could then not have recovered one whose disk does block it.

## Wrong guesses

- A saved state does not resume on a disk that an interrupted recovery has replaced by an older checkpoint. The disk's epoch is 1,024 ahead, and the fenced owner does not use up epochs.
- A closing agent answers that a saved state is lost although it keeps the file. It closes that way only when it also kills its guests.
- No caller changed a shared entry of a delta listing. A temporary build compared the encoding of each reused entry with its original, in 27 simulations with over 400 reuses.
- A host pool does launch hosts for suspended VMs: five of nine were suspended for want of hosts, and none restarted.
- An agent that a gateway polls only every 2 s looks silent to guest output after 0.8 s. The output then uses the gateway that was heard last.
- The first record on 102 agents stalled disks without a fault. The checker's 4 GiB of tmpfs were full.

## Changed tests

| Test | Verdict |
|---|---|
| `TestDrainTimeoutEndsShutdownWithoutCapacity` | As strict, with suspension off. Its sibling covers the default, but with 15 s, so no test has the default with a drain timeout of 3 s. |
| The oracle's excuse for the restart of a saved VM | **Was weaker:** any paused guest that was closed counted as saved, so a fault on any host excused a loss in an ordinary cutover. Only the pause of a suspension counts now. |
| `TestSuspensionSurvivesFaultAtEveryStep` | At every 7th step, 6 of 32 cases failed wrongly. In five the oracle did not accept the crash of the holder, and in one the owner chose a copy that was gone. Both are corrected. |
| `Host.Start` of the simulation | As strict. It only keeps a terminated host from returning. |
| `TestStatusReportsALostObjectOfASnapshot` | As strict. Its former setup is now repaired, which a new test requires. |
| The drill's failpoint `unprobed` | Stricter in coverage. It adds up to 5 s of pre-copy, so drills no longer time the moves that the cluster starts on hosts without a notice as they would run. |
| The drill's repeated check of a disk | As strict. It repeats only when a pending operation has ended, and a wrong block stays wrong. |
| The drill's checker | It excuses a broken connection and a gap that overlap a suspension, which then does not count as live. |
| The three `ferrowood` scenarios | Their limits are unchanged, but they now set `max_datagram_rate`, which is off by default. |
| The random simulation | Stricter without the operator's recovery of ambiguous disks. The operator may now recover a disk whose only unrestarted holder is outside the log. |
| Two cases of the recovery's plan | A named source with a hole is now accepted with a warning. That follows the changed promise. |
| The congestion tests of Raft in 1548e5fd | **Weaker:** their packet limit is doubled. At the former one, about one run in fifty failed. |
| The same in 9775ed2d | Slightly weaker. Each replica must have had a leader within a second, and no longer all at once. The test of a stalled host has no packet limit. |
