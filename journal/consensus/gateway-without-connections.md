# A gateway that could not renew its routes dropped all traffic unreported

## How it showed

An independent test of consensus (a model) dropped TCP between the gateway and two of three zones. All six VMs were unreachable, and `evac status` listed no problem, in 2 of 2 runs.

## Cause

A route's lease needs calls to most voters of its address group, but the agents tested a gateway only with UDP echoes. Nothing counted the routes without a lease.

## Fix

- An agent also counts a gateway as unreachable if its route heartbeats are overdue while four rounds of echoes return in full. A gateway that is stopped or overloaded loses echoes too, and is judged as before.
  A heartbeat now says how long an idle agent may have to wait for the next. The existing responses then move the host's VMs and votes.
- A gateway counts the routes that have had no lease for 2 s because its calls to most voters fail. Any such route is the critical problem `vm_unavailable`.
  If most are, the gateway no longer counts as ready for address pools merely because the catalog has leaders.

A ping from the agent would have been simpler, but a firewall can treat the two directions differently, and the leases need the gateway's.

## Tests

`TestGatewayThatCannotRenewRoutesIsReported` and `TestHostThatGetsNoRouteHeartbeatsGivesUpGuestsAndVotes`. The handover of pools has no test of its own.

## Cost

None while heartbeats arrive, apart from 6 bytes in each heartbeat of a large fleet.
