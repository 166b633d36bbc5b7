# A delayed stop that undid a later start

**Found by** a review of the journal (a model), and shown in the simulation. A `StopVM` without `revision` was held up on a used connection, while the VM was stopped and started elsewhere.

**Cause.** Such a request looks like a new one after an idle period, and the record did not say when it had last changed.

**Fix.** Each change stores its time. If the connection's last response is more than 1 s old and the VM has changed since, the request is refused without effect, as a
[delayed creation](delayed-creation.md) is. We had feared that this refuses most calls of a pool. It refuses only a call without `revision` whose VM has changed while its connection was idle, and only once.

**Cost.** That refusal, and a field at cluster version 3. The rule has the limits of the one for creations: two clocks, a proxy that terminates TLS, and an overtaking response. A later request that changes nothing leaves no time.

## Cluster version 2

Its records have no field for the time. A change precedes the moment at which the agent first saw its revision, so each agent keeps those moments in memory and uses them instead.
That needs no second clock. Every response that describes the VM counts, so a client's own calls cause no refusal.

**Cost.** The first call without `revision` on an idle connection is refused once, if the agent has not seen the VM's revision before. The VM's first change at version 3 ends that.

| Rejected | Why |
|---|---|
| The times of the VM's events | An update has none. `started` follows the response of `CreateVM`, so a script's own next call would be refused. |
| The `api_change` events | They are stored after the response, and spread over all shards. |
| Refusing each such call on an idle connection | A client that waits a second before its repetition would never succeed. |

**Tests.** `TestDelayedStopWithoutRevisionDoesNotUndoAStart`, and the same `AtVersion2`.

## Snapshots

A delayed `DeleteSnapshot` without `version` deleted a later snapshot of that name, and a delayed `RestoreSnapshot` restored it. The version did not protect a deletion either
if the disk was unchanged, because both snapshots then pin one checkpoint.

**Fix.** The same rule. A pin stores the time of its creation at cluster version 3; that of its checkpoint can precede the request. An older pin counts from when the agent first saw it.
Only the latest checkpoint can be pinned again, so a pin of that one is recognized only while the disk's pins and checkpoints are unchanged.

**Cost.** A field in the pin, and that refusal, which the CLI and the Go client repeat.

`DeleteImage` without `imageId` had the same bug. An image has the time of its creation at both versions.

**Tests.** `TestDelayedRequestDoesNotApplyToALaterSnapshot`, `TestDelayedDeletionWithoutIDKeepsALaterImage`.
