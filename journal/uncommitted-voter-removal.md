# A removal of voters commits after the remaining ones are lost (open)

**Finder.** The random simulation, seed 13020150.

**Symptom.** Two of five hosts were cut off for 12 s while Raft volumes stalled, and two others ended after notices of 4 and 14 s. Three of the five voters then ran and reached
each other, but catalog shards stayed without a leader. The check for lost writes reported nothing up to that point.

**Cause.** Without a spare host, the leader proposed to remove the two silent voters, so that the group would survive another crash. The stall kept that entry from committing.
The removed voters returned and committed it, after two of the three remaining voters had been lost. The joint configuration needs a majority of those three.

**Options, none tried.** The leader already asks for a fresh heartbeat from a quorum, which a host with a stalled volume answers. Committing an empty entry first would shorten the
window, but a stall can begin between the two commits, and it would slow every repair on slow volumes. Raft cannot withdraw an entry that other voters may have stored.
Had the removal committed at once, the same two losses would have stopped the group too. Only keeping the silent voters avoids that, and one crash then stops the group.

**Test.** `TestGroupsSurviveTwoLossesDuringUncommittedRemoval` is marked as expected to fail, and showed the bug in 100 of 100 runs. The random simulation has no exemption for it.
