# A pool launched hosts with options that its provider had refused

**Found by** an independent test of the contracts with clouds (a model), with a mock of EC2.

**How it showed.** A pool was changed to a version of its launch template with an instance profile. `evac status` reported that, and the pool launched three hosts from it, which got cloud credentials.

**Cause.** Only the listing of offerings validated the template. When it failed, the planner kept the offerings of the former options, while each launch stored the new options.

**Fix.** Offerings permit launches only for the spec for which they were listed. The former ones still size the headroom, which would otherwise drop to zero and be drained.
The AWS provider also validates the template at each launch, because the spec can change between a plan and its commit.

**Cost.** One more call of EC2 per launch. A pool with refused options replaces no host, and reports that.

**Tests.** `TestOutdatedOfferingsPermitNoLaunch`, `TestMotoTemplateWithCredentialsIsRefused`, and the script `pool-launches-with-instance-profile`.
