# A delayed stop that undid a later start

**Found by** a review of the journal (a model), and shown in the simulation. A `StopVM` without `revision` was held up on a used connection, while the VM was stopped and started elsewhere.

**Cause.** Such a request looks like a new one after an idle period, and the record did not say when it had last changed.

**Fix.** Each change stores its time. If the connection's last response is more than 1 s old and the VM has changed since, the request is refused without effect, as a
[delayed creation](delayed-creation.md) is. We had feared that this refuses most calls of a pool. It refuses only a call without `revision` whose VM has changed while its connection was idle, and only once.

**Cost.** That refusal, and cluster version 3. The rule has the limits of the one for creations: two clocks, a proxy that terminates TLS, and an overtaking response. A later request that changes nothing leaves no time.

## Cluster version 2

`delayed-change-at-version-2` stays open. Its records have no field for the time. These were considered, and not built:

| Option | Why not |
|---|---|
| The times of the VM's events | An update has none. `started` follows the response of `CreateVM`, so a script's own next call would be refused. |
| The `api_change` events | They are stored after the response, and spread over all shards. |
| The time at which the agent first saw the revision | Exact, but the first call for any VM on an idle connection is refused, also if it changed last year. |

**Tests.** `TestDelayedStopWithoutRevisionDoesNotUndoAStart`, and the same `AtVersion2`.

## Snapshots

`delayed-snapshot-deletion` stays open: a delayed `DeleteSnapshot` without `version` deletes a later snapshot of that name. The rule above needs the time of that snapshot's creation, and a pin has only
the time of its checkpoint. On an idle disk that precedes the request, as in `TestDelayedDeletionWithoutVersionKeepsALaterSnapshot`. A fix needs a new field in the pin, and was not attempted.
