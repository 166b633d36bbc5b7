# A restored schedule that silently took no snapshot

**Found by** an independent test of the runbook (a model). A VM with a schedule was restored into a cluster without a store. `evac status --check` passed, and no snapshot was ever taken.

**Cause.** A creation or an update refuses that state, but a restore does not, and the schedules ran only with a store.

**Fix.** They run without one too, fail, and are reported as `checkpoints_failing`. The operator sets a store or removes the schedule; other updates of the VM are refused until then.

**Rejected.** Refusing the restore would keep a VM down for a setting. Dropping the schedule would end its snapshots for good.

**Test.** `TestRestoredScheduleIsReportedInAClusterWithoutAStore`.
