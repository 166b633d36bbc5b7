# A deleted VM that a restore started, at cluster version 2

**Found by** a review of the [first fix](restore-of-deleted-vm.md) (a model), whose marker is written only from version 3 on. The same test failed at version 2.

**Cause.** In the hour after an upgrade, nothing in the bucket recorded a deletion before the objects went.

**Fix.** The VM's document is replaced by one without a spec and with an unfinished import. The last release reads it, refuses to restore it and collects it. This release omits it.
If a recovery revives the VM, the read-back stores the spec again. Writing the marker at version 2 was rejected, because the last release would ignore it and never delete it.

**Cost.** A listing and a put per replica. A put of the spec that is in flight at the deletion can still undo it until the next collection, and a host that runs the last release records nothing.

That limit [showed under store faults](deletion-under-store-faults.md), and the marker has replaced this fix.

**Tests.** `TestClusterRestoreOmitsADeletedVM`, at both versions.
