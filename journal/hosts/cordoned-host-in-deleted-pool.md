# A cordoned host blocked the deletion of its pool

**Found by** an independent test (a model).

**How it showed.** `evac host-pool delete` timed out beside an empty, cordoned host, and the plan gave no reason.

**Cause.** The planner drained only hosts that count as ready supply, and explained a blocked deletion only while one of those remained.

**Fix.** A pool that is being deleted drains its cordoned hosts first, under the same checks of room, and reports a shortage if they fail. Any other pool still leaves a cordoned host to its operator.

**Tests.** Three cases of `TestPlan`, and the script `cordoned-host-blocks-pool-deletion`.
