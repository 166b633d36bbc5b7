# A displaced replica was listed as rebuilding

**Found by** a model's reading of `evac vm show` beside a displacement.

**Cause.** The catalog's summary had only `Complete` for each replica, and the command took every other one for a rebuild.

**Fix.** The summary and the API name the incomplete replicas that the record marks as leaving. The command lists them as `dropped`, and the dashboard draws no rebuild for them.

**Tests.** `TestSummaryListsADisplacedReplicaAsDropped` and `TestDroppedReplicaIsNotDescribedAsRebuilding`. No test follows a real displacement to the command.
