# A release that reached the catalog before the host did

## Problem

A host that was released within about 5 s of its join later got `host_down`: 2 of 10 hosts in each of two runs of a stress test. The shard ignored the events of a
host that it had not recorded. Its leader recorded new hosts in the same step in which it waited 5 s to confirm the end of another.

## Options

| Option | Verdict |
|---|---|
| Separate queues for additions and removals | Built, because a late record also hides a crash. Alone it only narrows the race to the delay of gossip. |
| `AddHost` searches the shard's history for the host's events | Rejected. It decodes the whole history on every replica for each join, and changes the effect of old log entries. |
| Any event creates the record | Rejected. An event that arrives after `host_down` would record the host again, and cause a second `host_down`. |
| The event's command carries the host's entry | Built. The sender adds it if gossip shows the host alive, or if the event is a release, after which a removal is silent. Old entries lack the field and keep their effect. |

`TestHostThatIsReleasedRightAfterItsJoinIsNotReportedDown` fails on 5e8de8cd with the extra `host_down`.
