# Formats that can change

## Problem

Every replica decoded a record, applied a command and encoded the record again, with a decoder that ignored unknown
fields. With two schemas in one group, the older replica dropped a new field and rejected a new operation that the others
applied. The address group was worse: it treated every unknown operation as `Resume`. Keys were Go field names, so a rename
changed the disk format, and no test noticed.

## Encoding

| Option | Verdict |
|---|---|
| Protobuf | Not built. It preserves unknown fields, but an old replica must not apply a command whose field it ignores, so the strict check is needed anyway. Generated types lose the distinct ID types, and version 1 would still need its own reader. |
| Keep names, frozen in tags | No conversion, but the names drift from the code and cost 43% of a record. |
| Numbers, with frozen copies of the old structs | 27 structs twice, and a conversion function for each. |
| Numbers, with the old key in a `v1` tag | Chosen. When the strict decoder fails, one function rewrites the keys along the Go type and decodes again. |

Over the 558 VM records and 1,800 commands of the recorded traces, three runs on a machine with a load of 49 on 32 cores:

| | Names | Numbers |
|---|---|---|
| Mean record | 803 B | 455 B |
| Mean command | 74 B | 39 B |
| Decoding a record with this release | 82, 83, 94 µs | 9.0, 8.5, 7.4 µs |
| The proposer's version check | | 1.7, 1.9, 1.5 µs |

An old record is ten times slower to read until it is next written. Rewriting the store at the first start would avoid
that, but would make the Raft store know every state machine's keys.

Because conversion is lazy, replicas hold equal values in different bytes. The catalog dropped a repeated host event by
comparing bytes, so a replica with the old bytes would have appended an event that the others dropped. It now compares
decoded values.

## What an old replica does

| Option | Verdict |
|---|---|
| Reject the entry | That is the divergence. |
| Stop the agent | Restarts every VM of the host for one group's entry. |
| A version in each entry's header | Trusts the proposer's label, and misses a newer record that arrives in a snapshot. |
| Decode strictly, and halt the one replica | Chosen. It keeps its log, so it continues at the same entry after its upgrade. |

Halting turns a malformed command into one that stops every replica. The proposer therefore decodes its own bytes with
the same strict decoder before it sends them.

Gating commands is not enough. A new release can make an *old* command fill a new field, and then nothing that the old
replica sees is unknown. The record machine compares the versions of the record before and after, and halts if the
command was older than what it wrote. It cannot see a changed effect on old fields, and the catalog has no such check. For those, 7,200
commands that version 1 applied are replayed and compared.

## Raising the cluster version

| Question | Decision |
|---|---|
| By command or automatically | Automatically. Spot hosts are replaced from an image, and nobody is present when the last old one goes. |
| At once or after a window | After one hour, so that a bad release can be rolled back. The end of the window is committed, because the leader may not live that long. The hour is a judgement, not a measurement. |
| Wait for members that are down | Only for that hour. Most never return, and a new leader does not know the dead. A leader must have led for a minute, or a restart of the whole cluster would raise the version before gossip shows the old nodes. |
| How nodes learn it | Gossip of the maximum. Gateways have no catalog, and a forced recovery of the catalog cannot lower it. |
| A running node outside the range | It exits. Its heartbeats would keep its VMs from failing over, while its peers refuse its connections. |

The first version stored only versions that the node supports. A refused agent under `Restart=always` would then have sent
heartbeats at every start, until it learned the version again. It now stores the version that refused it.

## Guarding the source

A registry of stored types would miss the one that somebody forgets to register. `test/schema` instead follows type
arguments from `wire.Decode`, `wire.Encode` and `transport.Method` through generic wrappers, and compares about 900
elements with a checked-in list. Types that only calls carry keep name keys: the list pins them, and nothing stores them.
It does not cover binary layouts or the JSON files, which have explicit keys and their own version fields.

## Fixtures

The first archive of a killed cluster had 47 MB, nearly all of it standby pages that no release reads after a restart.
With those files truncated it has 0.6 MB. A delay on the loopback device was meant to catch unapplied Raft entries, but the
kernel had no netem. Seven concurrent update loops were enough: the kill found an update that three hosts had stored, none
had applied and no client had seen acknowledged. The test requires it to take effect.

Starting three upgraded agents beside an agent and a gateway of version 1 behaved as a partition: the old nodes were named
as refused, and the cluster was healthy once they were upgraded. Version 1 exits on an upgraded directory with "format
version is 0" and leaves the replica files unchanged.
