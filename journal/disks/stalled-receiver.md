# A receiver whose volume stalled was never replaced

**Found by** an independent test of the core (a model), as `stalled-receiver-never-replaced`. It found the second case by reading.

## How it showed

The `disks` volume of a new replica was frozen during its fill. After 90 s the disk still had two copies, beside hosts with space.
A revoked host that saves a last copy without a majority waited for such a receiver until its deadline, which lost the disk.

## Cause

Only the journal's syncs were timed, and a fill stores its extents before any record. The call of a rescue had no bound but the receiver's heartbeats.

## Fix

Each file of a replica times its writes, allocations and syncs. A replica with holes reports itself unable to write once one has run for 10 s, and the leader replaces it.
The sender of a rescue polls that status, and goes on to the next host after such an answer, or after 10 s without one.

Two options were rejected by argument. A timeout on the fill's progress would also replace receivers that wait for their link. Applying the new timer to complete replicas
would replace all replicas of a busy host during one long table commit.

## Cost

Two uncontended locks per write, and one status request per second and rescue.

**Tests.** The scenarios `ReceiverWhoseVolumeStallsDuringItsFillIsReplaced` and `LastCopyWithoutAMajorityLeavesAStalledReceiver` failed before.
