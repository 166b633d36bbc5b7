# A removal of voters committed after the remaining ones were lost

**Finder.** The random simulation, seed 13020150.

**Symptom.** Two of five hosts were cut off for 12 s while Raft volumes stalled, and two others ended after notices of 4 and 14 s. Three of the five voters then ran and reached
each other, but catalog shards stayed without a leader. No write was lost.

**Cause.** Without a spare host, the leader proposed to remove the two silent voters, so that the group would survive another crash. Its evidence of a working quorum was a heartbeat,
which a host with a stalled volume answers. The entry could not commit until the removed voters returned, and its joint configuration then needed the two lost ones.

**Fix.** Before a change that lowers the number of voters, the leader appends an empty entry, and waits until a majority of the old and of the new voters has stored it.
If that takes over 1.5 s plus three local syncs, it repeats the step once, because the first acknowledgements are outdated.

| Rejected | Why |
|---|---|
| Withdraw the entry | Other voters may have stored and committed it. |
| Never remove a silent voter without a successor | The next crash would stop the group. |
| The empty entry before every change | After a change that keeps the number of voters, a minority of the old ones is a minority of the new ones too. |

**What no fix covers.** A stall can begin within the round trip between the two entries. The outcome is then that of a removal that has committed: the group has three voters, and
two losses stop it. It cannot survive both those losses and the crash of the third voter instead, because the two sets of survivors are disjoint.

**Cost.** One more commit before a group shrinks, and two on slow volumes.

**Test.** `TestGroupsSurviveTwoLossesDuringUncommittedRemoval` failed 100 of 100 runs, and passes 20 of 20. The seed passes, but any change of the code changes its schedule.
