# A rollout gave up what it needed to return

Independent tests of a user's tasks and of fleets, and a review of the design (models), found these.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| After a revocation, a rollout left its first VM down, and so did the rollback. | The VM had run in the evacuation reserve, but its next guest was placed like a new VM. | A guest that does not grow, and that of a rollback, counts as displaced. | `TestRolloutReturnsAVMToTheEvacuationReserve` |
| A creation during the copy took the VM's memory. | Nothing held it. | The leader renews a reservation on the former host during each copy. | `TestNewVMTakesNoMemoryFromARollout` |
| `memory: 64GiB` for `64MiB` shut the canary down for a minute. | A restart checked that the next guest fits, and a rollout did not. | Both use one check. | `TestRolloutStopsNoGuestForASpecThatFitsNowhere` |
| A rollback dropped a pending resize. | The rollout stored only the running guest's spec. | It stores the pending resources too. | `TestRollbackLeavesEarlierChangesPending` |
| A host's failure late in the verification rolled the VM back at once. | The minute for a placement counted from the phase's start. | It counts from the eviction. | `TestPlacementTimeoutCountsFromTheFailureOfTheHost` |
| A forced recovery after the drain left the VM stopped, and the status was clean. | Only the phase `failed` was reported. | `rollout_stuck` reports it. Booting it would be unsafe, because the record may be older than a copy that has begun. | `TestForcedRecoveryAfterARolloutsDrainStartsOrReportsTheVM` |

The first fix let an undo boot the pending resources, so a pending typing error made it fail. An independent test of the fixes (a model) found that. They now stay pending there too (`TestUndoBootsTheFormerResourcesAndLeavesEarlierChangesPending`).

Only the former guest's memory is held. A drain can last a week, so the room for a larger guest is checked at its start and not reserved. If that room is gone at the shutdown, the VM is down for a minute and is rolled back.
If the former host has been closed meanwhile, nothing is held, and the VM competes with the evacuated ones.
