# An event history without gaps

## Problem

A VM's record kept 12 events, so eight restarts during an outage of its catalog shard lost two. A cursor was an index
per shard, and a recovered shard reused indexes, so followers skipped events. Host events were sent once, from memory, by
the process that saw the change: 18 releases gave 15 `host_released` events, because whoever reads `released` terminates
the host. `deleted` was appended with the intent, before `stopped`.

## VM events

| Option | Verdict |
|---|---|
| A longer buffer | Only moves the limit. |
| Keep unacknowledged events in the record | Every command decodes, encodes and returns the record. A guest that fails every 30 s adds about 0.6 MB a day (arithmetic). |
| Delay restarts until the catalog has their events | Puts the catalog on the failover path. |
| One key per older event in the VM group's state | Chosen. A command writes one more key. |

The catalog rejects a summary that would leave a gap, and the leader then sends the missing events in pages. Trimming
costs one commit per 32 events. 128 published events stay, from which a recovered shard restores the history.

## Cursors

A first design made indexes jump at each recovery. That breaks the arithmetic of retention and of the webhook's dropped
count. Indexes stay dense instead. A shard records the index at which each generation began to append, and a cursor
carries the generation in its high bits, so it moves back to where its history diverged. Cursors of version 1 are those of
generation 0. An event's ID derives from its VM and its position in the VM's group, so a restored event has its old ID.

## Host events

They are derived from the difference between the host's state and the state that it last reported. Both are saved in one
file with the events that the catalog lacks. `released` turns true only after `host_released` has left the host.
Waiting for the catalog alone would let its outage delay a release, so after 250 ms two other agents take a copy. A
host that reaches nobody waits 2 s. With five of seven peers freshly crashed, three attempts at two random peers lost the
events in one test run, so each failed attempt now calls four times as many.

`RevokeHost` at first also waited for its event. A caller that revokes hosts in turn then delayed the later notices, and
the first host moved its replicas onto hosts that were about to be revoked. It no longer waits, so a host that is destroyed
within a commit of its notice has only `host_down`.

A crashed host cannot report itself, and the agent that notices the crash can fail too. So each shard lists the live
agents whose names hash to it, and the command that removes one appends `host_down`.

## Limits

Host events, and the events of deleted VMs, have no copy outside the catalog once it has stored them. They are lost with a
shard's last replica.
