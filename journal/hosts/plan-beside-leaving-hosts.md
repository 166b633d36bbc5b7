# A plan that gave the same room to two VMs

**Found by** a model, as a lead that a test then showed. `evac host plan` found room for a host's VM, although the VM of a revoked or crashed host needed it.

**Cause.** The plan excluded leaving hosts as targets, but placed only the VMs of the selected hosts.

**Fix.** It first places the VMs of every other host that is leaving or silent, except those that are already moving to a remaining host. One that does not fit is reported,
unless its host only drains.

**Test.** `TestPlanCountsTheVMsOfHostsThatAreAlreadyLeaving`.
