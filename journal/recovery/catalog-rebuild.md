# Rebuilding the catalog from the VM groups

## Problem

After `evac catalog recover` from a survivor that had missed a creation, two running VMs could have one address, and one
name. The shard allocated as soon as it had a leader, and the agents republished their VMs only afterwards. A shard
without any survivor could not be recovered at all, although every VM group holds its own name and address. A VM whose
groups also lacked a majority had no leader to republish it, so `vm recover` could not find it.

Reading the code showed a third case: a survivor that has a VM's registration but not its activation abandons the
"unfinished" creation after 16 s, and its tombstone deletes the acknowledged VM when that returns.

## Closing the shard

| Option | Verdict |
|---|---|
| The recovering agent proposes "rebuilding" after the recovery | A create can commit first. The shard stays closed if that agent fails. |
| A command that is applied atomically with the recovery | No race, but every path that starts a generation must remember it. |
| The state machine compares the group's generation with the last one that it rebuilt | Chosen. It also covers shards that version 1 recovered. |

The shard's leader drives the rebuild. It asks every live agent for its *replicas*, not for what its leaders know, so
VMs without a majority are found too. An agent that does not answer blocks the rebuild until gossip drops it. That is
deliberate: only creates and lookups wait, and no VM does. Agents also report their guests. The first version did not, and
a guest whose five voters had been those of its shard ran on without a name by which it could be deleted.

## VMs that no live agent knows

No rebuild can find a VM whose hosts are all down, so conflicts remain possible. Three measures, each sufficient for
less than the next:

1. The rebuilt shard skips a random quarter to three quarters of its addresses, so an address is seldom reused.
2. An address record carries the generation of the shard that granted it, and a gateway prefers the higher one. It
   used to prefer the latest lease, which alternates between two live groups with every heartbeat. Keeping the
   current route instead was rejected, because a restarted gateway has none.
3. The VM that the catalog lists keeps name and address. The other is stopped and gets new ones. Its new name is
   searched so that it hashes to the same shard, which makes the rename one command.

Making each boot wait for the catalog's confirmation would also have worked, and would have put the catalog on the
path of every failover.

## Filling a network

A name's shard owned a sixteenth of the addresses, so a /24 refused its 175th VM of 239. A single allocator group
would have made one group necessary for every create. Instead a shard that has run out borrows from another. The
entry lists the lender before the claim, so that its removal frees the claim of an interrupted create. The same three
commands give a conflicting VM its new address. A test fills all 47 addresses of a /26 with names of one shard.

A restart first compared the generation that granted the address with the newest one of the *name's* shard. For a borrowed
address these are unrelated numbers. After a recovery of the name's shard alone, the VM asked the catalog before every
restart, and stayed down while that was unavailable. After a recovery of the lender alone, its grant was never renewed.
The record now has a generation for each of the two grants, and a rebuilt shard also has its borrowers published again.
Comparing the one number with the lender instead would have skipped the confirmation of the name.

## One command

`vm recover` took 9 s because it probed for 5 s before the recovery's own 4 s check. The probe now lasts 1 s.
`evac recover` finds VMs through the same inventory as the rebuild, so it does not wait for the catalog.
A group without any replica is created again only if a copy of the disk is reachable. Otherwise the new generation
would gain nothing and fence hosts that may return.
