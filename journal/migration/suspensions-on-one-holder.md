# Suspensions that shared a holder all missed the deadline

**Found by** an independent test of the moves (a model). Five hosts with one busy VM each had a notice of 120 s, and one holder. The states needed 25 s of its link. All five began 16 s before the deadline, and
all five guests were killed without a warning. `evac host plan` had predicted five suspensions.

**Cause.** A suspension was planned with the holder's whole link, and took no lease. The holder's grants never saw it: its streams named no VM, and a paused guest had a rank that grants exempt. The warnings skipped a running suspension.

**Fix.** From the moment that the plan expects it, a suspension reserves its disk space and holds a lease with a claim. The holder replies with the bytes that other sources claim until the same deadline, and the source
begins at three times their sum with its own. A VM that the grants make late tries two other holders, and is otherwise warned. A paused guest keeps its rank, and its stall timeout does not count while it waits.
A suspension whose holder gets too early a deadline starts over. `evac host plan` serves the suspensions of all selected hosts on the holders' links and disks.

| Option | Verdict |
|---|---|
| Begin by the rate that the holder offers | Rejected. The offer counts only running transfers, and all five waited |
| Begin by the wait that the grants assign | Rejected. A holder grants nothing until a VM is endangered, which is too late for a margin |
| **Begin by all claims with no later deadline** | Chosen. Equal deadlines count each other, so all begin together |
| Upload cold pages during the wait | Not built. It would cost the link of VMs that still find a host |

**Cost.** Suspensions to a busy holder begin earlier, and so give up a live move earlier: in the case above at about 45 s of the notice.

**Result.** The drill `late-capacity` passed one seed on a saturated machine, and 60 new seeds of the three random episodes with suspensions passed.

**Tests.** `TestSuspensionsThatShareAHolderAllMeetTheDeadline`, `TestHolderThatLacksTimeForAllSuspensionsSavesTheHighestPriorities`, and the script `suspensions-to-one-holder-miss-deadline`.
