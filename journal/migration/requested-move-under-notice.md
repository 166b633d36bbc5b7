# A requested move that did not know its deadline

**Found by** an independent test of moves under deadlines (a model). During a notice, `evac vm migrate` moved a busy guest with `migration=qemu`. It stayed in pre-copy until it was shut down; the evacuation would have used a post-copy.

**Cause.** A notice gave its deadline only to the migrations that existed then.

**Fix.** The evacuation sets it also when it adopts a migration.

**Test.** `TestMoveRequestedUnderANoticeGetsItsDeadline`.
