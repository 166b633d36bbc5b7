# The API answered "no such host" for running hosts

## How it showed

An independent test of consensus (a model) cut two zones of seven hosts from each other, with one host to relay. Within minutes an agent refused a notice for a host of the other zone with status 3, in 3 of 3 runs.

## Cause

Gossip uses no relays, so it sometimes declares such a host dead. The API looked a name up only among the members that gossip has as alive.

## Fix

Gossip's verdict is no longer taken for proof that a host has ended:

| Caller | Now |
|---|---|
| A lookup by name | Also takes a dead member that the catalog has in service, or that answers a call. If the catalog cannot be read, the error is `unavailable`. |
| The list of hosts | Calls the dead members that the catalog has in service. |
| A key's rotation or retirement | Waits for the members that died within five minutes and still answer. |
| The termination of a pool's instance | Refuses if the host answers. |

Testing each death by a call before gossip applies it would cover every caller at once. In a wave it would make every host search for a relay to every revoked host, and would delay each real death by seconds.
Placement still skips a host for the seconds in which gossip has it as dead.

## Tests

`TestAPIFindsRunningHostThatGossipReportsDead` covers the first two rows, and `TestRetirementReachesRunningHostThatGossipReportsDead` the third.
The test of a host that misses a retirement had relied on this bug. Its host now also fails the call.

## Cost

A request for a host that has ended takes 3 s longer to fail, and so does a key operation within five minutes of a death. For about 20 s after a crash, a request for that host fails as `unavailable` instead of `not_found`.
