# A gateway's outdated claim kept a pool from failing over

An independent test of the network (a model) found two outages with one cause.

- After a gateway's second crash, 8 of its 32 pools were still routed to it four minutes later, and the listing named the survivor.
- On its second SIGTERM a gateway exited before its pool had moved, with a gap of 6.7 s.

## Cause

A gateway keeps its claim after another has taken the pool. The serving gateway was the *ready* one with the latest claim, so when the true one failed or stopped, the former one seemed to serve.
The lost pools then counted as refreshes. Those ran in the order of their addresses, and with slow hooks the first were due again before the last were reached.

## Fix

A pool is served only by the gateway with the latest claim of all, including those of silent peers. Refreshes go by the age of their claims.

Claims have wall-clock times, so a dead gateway whose clock was ahead would have voided its successor's claims until that time. A claim is therefore stamped after every claim that its gateway knew at the start of the hook.

## Tests

`TestStoppingGatewayWaitsAlsoForASuccessorThatHasServedItsPoolsBefore`, `TestRefreshesGoByTheAgeOfTheirClaims`, a row of `TestDuePools`, and `TestClaimSupersedesOneOfAGatewayWhoseClockIsAhead`.
