# DNS denies a VM after a recovery of the catalog

**Found by** an independent test (a model), which saw once that VMs without a leader were NXDOMAIN after `evac catalog recover`.

**Cause.** A rebuilt entry is unconfirmed until the VM's leader has claimed its address. Listings omit it, rightly, since another VM may have that address. The gateway took them for complete.

**Fix.** From cluster version 3 on, such a listing is marked as partial, and the gateway answers SERVFAIL instead of denying a name.

**Cost.** Until every VM is confirmed, that also applies to names that do not exist.

**Tests.** `TestListingChangesOnlyWithWhatItShows`, `TestServerAnswersNamesAndLabels`. On the real programs, with three of five hosts off, the release of format version 2 denied all eight names, and this one none in three runs.
