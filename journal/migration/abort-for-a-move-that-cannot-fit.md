# A nearly complete move that was given up for a hopeless one

**Found by** an independent test of the moves (a model). With 80% sent and 12 s left, the target got a notice of 120 s. The source started over,
which needed 21 s.

## Cause

The source does not know the target's VMs, and assumes that it is full. That gave a slack of -60 s, which lost against the source's real -10 s.

## Fix

If starting over certainly loses a VM of the plan, the target is charged only with the time to move this VM on. The source's slack is now
computed from the bytes of all saved VMs with this one starting over. A target that outlasts the source is left only once another has room.

The report also suggested sending the target's own forecast in its lease reply. That is a format change, and the assumption does harm only in this case.

**Tests.** The rows "no time to start over", "no time on either host" and "a target that leaves later" of `TestDecideActions`.
