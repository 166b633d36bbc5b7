# A standby load that hid a slow target

**Found by** an independent test of the moves (a model). With a standby copy on a third host, a VM stayed on a target whose downlink had
collapsed, and missed a notice of five times its need. Without the copy it changed the target after 1 s.

## Cause

The source detects a slow target by its own sending rate. During a remote load it rightly sends little, so that check was off.

## Fix

`loadMeter` measures what the target receives from both senders: the larger of the bytes sent and the decrease of the delegated bytes. Their sum
would count a reclaimed page twice. A holder sends in bursts, so a sample lasts nine setup times. It counts only while the source's link is
underused, and allows for the other loads that share the target's link and end earlier. The target is changed if the VM would then miss the goal,
and a full copy is faster and still fits.

**Tests.** `TestRemoteLoadIsJudgedByWhatItsTargetReceives`, and the three rows about a load's goal in `TestDecideActions`.
