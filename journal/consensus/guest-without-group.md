# The guest of a deleted VM kept running

**Found by** a review of the documented limits (a model), and confirmed in the simulation. All voters of a VM were lost, and it was deleted while its host was cut off.
After the host's return, the guest kept its memory for good. It had no route.

**Cause.** A guest ends when its group, or a tombstone of it, answers. A host asked the catalog about deleted VMs only for its Raft and disk replicas, and this one had neither.

**Fix.** It also asks about each guest whose group has been silent for a minute. The catalog's tombstone then ends the guest.

**Cost.** 16 calls per such guest every 30 s.

**Test.** `TestGuestOfVMDeletedWithoutItsGroupEndsWhenItsHostReturns`.
