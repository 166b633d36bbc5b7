# Requests that arrive late, twice or at the same time

## Problem

A `DeleteVM` timed out at a frozen agent. The operator repeated it elsewhere and created the VM again. When the agent
resumed, it read the request from its socket and deleted the new VM with its disk. Separately, 18 of 40 concurrent
`evac vm update` commands exited 0 and were lost. Requests had a name and nothing else.

IDs and revisions solve both for clients that send them. The hard part is curl and existing programs: the agent must
decide what a request meant without knowing when it was sent.

## Options for a request with only a name

Only the last two were built.

| Option | Outcome |
|---|---|
| Require the ID | Breaks every documented example. |
| Check whether the client has disconnected | Fails when the FIN is lost. |
| Kernel receive timestamps | Blind to a delay in the network, and to a suspended machine. |
| One request per connection, so that the TLS handshake proves freshness | Exact, but costs every gRPC or pooled client a handshake per call. |
| Refuse any VM created since the connection's last response | A pool that creates on one connection and starts on another would be refused all the time. |
| **That rule, but on a used connection only if the name had an earlier VM** | Chosen. On a new connection it always applies: no request precedes its handshake. |
| **Refuse every change after a known delay of 1 s** | Chosen too. It needs no state per resource, so it also covers a late stop, create, drain or uncordon. |

Both answer `unavailable`, for which the documented reaction was already to repeat the call. A client that still waits
can do that, and one that has given up cannot. The Go client repeats with the stall's ID, so a revocation notice does
not wait out the second of refusals.

The creation time comes from another agent's clock. A safety margin would refuse a script that creates a VM and uses it
at once. The agent instead reads the creator's clock, and subtracts the part of the offset that the round trip cannot
explain. If the creator is gone, the rule relies on synchronized clocks.

With SIGSTOP on one of five real agents, the new VM survived all three cases, and a fresh delete by name then succeeded:

| Request | Freeze | Refused by |
|---|---|---|
| On a used HTTP/1.1 connection | 4.0 s | The stall detector |
| First on a connection that had finished its handshake | 0.26 s | The creation time |
| curl, waiting in the kernel's accept queue | 3.7 s | The connection's age, from `TCP_INFO` |

Not covered without IDs: a proxy that terminates TLS, and a delay in the network on a used connection, unless it meets a
reused VM name or would erase a disk. The second exception came later: a script that deletes a name before it creates it lost its
new VM, because no earlier VM had the name. A pool now pays one refusal for deleting a VM younger than an idle connection.
`CreateVM` has no ID to name, and got [its own rule](delayed-creation.md) later. Hosts and settings have revisions too.

The option "Require the ID" returned as the setting `require_preconditions`, for the cases that no rule can see. It is off because it breaks plain `curl` calls. One check by field name in the interceptor covers
every call, also later ones. It reads the cached setting, because a notice must not wait for the catalog.

## Revisions

The record's own revision changes with every migration step, so it would fail updates during a wave. The API's revision
counts only the operator's changes. Commands of version 1 must replay as before, so a flag in the command requests the count.

A revision inside `VMSpec` would travel through any read-modify-write, even an old client's. It was rejected because a
stored spec would no longer equal the submitted one. The agent remembers a connection's last `GetVM` instead. With the
version 1 CLI, 19 of the 40 updates are now refused, and none of the other 21 is lost. The current CLI stores all 40.

Wrong at first: an update whose spec was already stored succeeded at any revision, to make repetitions succeed. 24
concurrent increments of the priority then all succeeded and left it at 1. The state machine had the same shortcut for
repeated proposals. Updates now carry a random ID, and the record keeps the last eight.

## Creation and replacement

Two identical creates raced for the last memory, and the loser was refused before the winner had registered the name.
Waiting a moment and looking again would only shrink the window. A creation now takes the name first, so a refusal is
final only if the name is still free. A probe without a reservation comes before that, or each refused request of a
retry loop would cost three commits and a tombstone.

`apply --allow-replace` deleted a VM and then found that its replacement did not fit. A dry run first would not be enough:
apply makes eight changes at a time, which all see the same free space. `ReplaceVM` really allocates the new VM, under a
staging name, so the existing cleanup of abandoned creations covers it. Memory may count on the old VM's allocation;
otherwise an anti-affinity group as large as the fleet could never be resized. Disks need room twice. A crash of the
agent between the deletion and the activation was at first not [rolled forward](interrupted-replacement.md).

## Failover of the client

A client stayed on an agent that was cut off from the cluster. Retrying after `unavailable` is not enough: each attempt
takes 5 s, changes cannot be resent, and `GetStatus` and `ListHosts` succeed there with a wrong view. Gossip would tell
the agent only after 12 s. If a client says that it has other servers, the agent now probes the catalog for up to 400 ms,
at most once a second, and refuses before it executes anything.
