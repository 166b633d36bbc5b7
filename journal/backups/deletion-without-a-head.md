# A VM without a leader and a head could not be deleted

**Found by** a review of [the head's design](head-object.md) (a model).

**Symptom.** `evac vm delete --accept-data-loss` failed until the operator had removed two objects by hand.

**Cause.** A lost head is replaced only together with a spec, which only the VM's leader supplied.

**Fix.** The retention that precedes the deletion supplies the spec from the catalog. It keeps every object, so a wrong report of damage destroys no checkpoint.

**Cost.** None.

**Tests.** `TestRetentionReplacesTheLostHeadOfAVMWithoutALeader`.
