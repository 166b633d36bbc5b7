# Placement and admission without a scheduler

## Problem

No node may see every migration, hosts must never be overcommitted, and a create must be refused only
when it fits nowhere. In a wave, 40 hosts look for room for 600 VMs at once.

## Options

| Option | Why not, or why |
|---|---|
| Load hints in gossip | Every reservation would change a host's metadata. Updates of 500 bytes from 40 hosts took up to 14 s to spread in an earlier measurement, so all sources would herd on the same stale best host. |
| A placement group in Raft | One leader would see every migration. |
| **Sample 8 hosts directly, then 32, then all** | Chosen. Loads are one round trip old, and the target's ledger is the only authority. |

A sample waits only 40 ms for stragglers once one acceptable host has answered. Gossip needs 12 to
17 s to report a crash, so during a failover the dead host is in many samples.

## Room that an evacuation needs

A fixed reserve does not protect a large evacuation from concurrent creates. A host under notice
therefore reserves room for all of its VMs at once, and renews it until each VM's turn. A create then
needs no knowledge of evacuations, except in the moments when an evacuee has no reservation; it asks
the hosts under notice about that. The next VM reserves first, so that data moves at once, and the
others largest first: in a fleet that is 90% full, small VMs otherwise use up the gaps that a 16 GiB
VM needs.

## Catalog voters are not sticky

VM groups keep their voters, because moving them costs messages and gains nothing. The same rule for
the catalog would leave all 16 shards on the first five hosts that joined. Shards follow a rendezvous
hash of the fleet instead, at the price of about 5 ln(n/5) changes per shard while it grows to n hosts.

## Concurrent searches herd

With 32 creates in flight, all of them read the same loads and chose the same host. A reservation is
now conditional on the host having filled no further since it was asked; a refusal carries the new
load, and the search sorts again.

The score first counted all memory alike. `missed-deadline` then put none of its 12 high-priority VMs
on the two revoked hosts in one of two runs, which also means that other hosts had several, and would
have saved fewer. VMs of a lower priority leave later, so they now count for a sixteenth.
