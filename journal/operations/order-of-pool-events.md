# The webhook got a host's termination before its notice

**Found by** an independent test (a model).

**How it showed.** After an outage of the receiver, `host_terminated` arrived before `host_revoked` of the same host.

**Cause.** Each shard delivers its own events in order. The events of pools were in the shard of the pools' records, and all others of a host in the shard of its name.

**Fix.** A pool's command commits the events about a host to an outbox. The shard's leader appends each to the host's shard, which ignores a repeated ID, and then removes it. Earlier commands keep their effect.

**Considered.** Each sender could wait for the other shard's earlier events, but two shards can then wait for each other. The controller could append the events itself, but would lose them in a crash.

**Cost.** Two more commits for each launch and termination. Such an event is listed that much later, and not while the host's shard is unavailable.

**Tests.** `TestEventsOfPoolHostShareOneShard`, and the script `webhook-reorders-host-events`.
