# Dashboard, metrics and webhook

## Webhook: a cursor in the catalog, not a queue

An autoscaler must hear of a revoked host although that host is gone two minutes later. A queue on
the host that produced the event dies with it, and a single cluster-wide sender needs an election of
its own. The catalog already keeps a replicated history per shard, so the shard's leader reads from
it and commits a cursor after each acknowledged batch. Producers never wait, and a slow receiver
costs no memory. The price is order per shard only, and the same configuration on every agent.

The batch is read linearizably although the leader has a local replica: a deposed leader would
otherwise post the same batch again and again, since it could never commit the cursor.

A refused create has no VM record, so the API server appends its event directly, with a rate limit:
a client that retries in a loop would otherwise displace the history.

## Metrics: counted by the leader

Cluster-wide figures could come from `GetStatus`, but then each scrape of each of 400 agents would
list the whole catalog. The leader of each group reports it from local state instead, and `sum()`
gives the total. Groups without a leader drop out of the sums, so they have their own gauge and
alert. Restarts are a gauge over the replicated events, not a counter, because the host that would
count them is often the next to be revoked.

## Dashboard

Four separately cached documents replace one snapshot, so that countdowns continue while the catalog
is slow or unavailable. The page has no framework: it builds elements from text and patches them into
the existing ones, which keeps focus and selection. Tables stop at 200 rows.

The API of a development cluster is inside a network namespace. A proxy process or a veth pair into
the machine's namespace would work, but needs cleanup. `evac dev dashboard` opens the listening
socket first and then enters the namespace, where the socket keeps accepting from the outside.

The browser tests speak the DevTools protocol over a pipe, which takes about 100 lines and no module.
The first screenshots showed a six-host fleet as a narrow column in an empty panel, and a long name
pushing the tables off the screen. Small zones now sit side by side, and free text is cut after three
lines.
