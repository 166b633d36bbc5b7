# Fencing the old generation after a forced recovery

## Problem

An old member learned of a recovery only from a survivor. If the survivor was stale, the lost hosts had a configuration without it,
never asked it, and were a working group again when they returned. A group without any survivor could not be rebuilt at all, and two
recoveries from different survivors chose the same generation and the same replica IDs.

## Options

| Option | Verdict |
|---|---|
| The new generation keeps probing the old members | A stale survivor does not know them. |
| Generations in the catalog | The catalog's own shards are recovered too, and every start would depend on it. |
| Each receiver (gateway, disk, catalog) compares generations | Needs a field in every message, and leaves the old group running. Built only for gateways, whose vouches have the value already. |
| Every host stores a fence per recovered group | Chosen. Recoveries are rare, so the table is usually empty and costs nothing. |

Gossip carries only a digest of the table, and a host pulls from one peer per unknown digest. Gossip alone leaves a window in which a
returned leader publishes to the catalog, so a host also refuses a request until the caller has merged its fences.

## Details that the first design missed

- With only digests, the recovery of thousands of groups would send the whole table with each request, and a retry could be refused without
  end. Callers keep a cursor per peer, and are refused at most once per attempt.
- Retiring the old leader does not end the step that it is taking. A deletion that fails falls back to a purge, which would by then carry
  the new generation. The host therefore changes neither that VM nor the catalog for 10 s, twice the timeout of a step.
- A deletion that the old generation commits leaves tombstones that say "destroyed". A fence clears that mark.
- The first recovery made the source the only voter and told the other survivors to delete their replicas, so a crash of the source lost
  everything. The new generation is now created on all survivors, by the code that creates any group.
- The low 12 bits of a generation are random. Two recoveries that know nothing of each other collide once in 4,096.
- A caller that did not reach a group took that for its loss. An agent that was cut from five healthy voters replaced all 16 shards
  with empty ones, and one cut link made `evac status` report 7 of 16 shards as available. Recovery now waits until each member has
  answered or is dead in gossip, and members relay requests to their leader. A relay starts only after a failed probe of the path:
  starting it for any slow request would double the proposals of an overloaded group.
- A deletion whose voters were all down purged the groups without looking at its revision. It is now compared with the catalog's copy.
