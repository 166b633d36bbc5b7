# The simulated operator accepted every loss

**Found by** an independent check of the tests (a model).

**Symptom.** No seed could fail on a wrong refusal of a deletion, a wrong report of a lost manifest, or a needless fork.

**Cause.** The operator always set `accept_data_loss`, ignored the store whenever a recovery named a lost object, and deleted every reported fork.

**Fix.** It first tries without consent, and each consent needs a reason that the test finds by itself. A refusal fails the test if the VM has had no fault and all its replicas run. A reported manifest must be unreadable in the bucket.
A fork needs a write that the oracle has given up, or one whose outcome no guest has seen. That is judged for the VM and not for the copy, so a needless fork beside a justified one still passes.

**Cost.** None.

**Tests.** The checks are in `recovery_operator.go` and `random_recovery_test.go`, and run in every seed.
