# An agent restart beside the loss of a zone stopped every VM

## How it showed

It was a marked bug, `restart-beside-two-lost-voters`, and listed among the [limits of consensus](consensus-limits.md). An independent test of consensus (a model) showed its size on the real programs:
five hosts lost one zone, one agent was killed a second later, and no VM served after 100 s, in 2 of 2 runs. VMs on hosts without any fault stopped too, because an unverified replica does not vouch for routes.

## Cause

The [restart rule](voter-restart.md) took every start for a possible start from a backup, and so needed three of the other four voters.

## Fix

The keeper holds three words of shared memory: the agent's boot, its *origin*, and the number of the last synced batch. The agent stores that number before it sends anything that depends on the batch.
No backup has those words. A store whose last boot and sequence number have reached them lacks nothing that was promised, and the new boot inherits the origin. Any other boot is its own origin.

- **The proof is per replica.** A replica stores the origin under which it was created or caught up, and the term up to which it abstains. One flag per host would fail whenever any group is stuck,
  and no flag at all would let a second restart end the verification of a backup.
- **Displacement follows the origin.** A copy of the store may have been verified elsewhere while the original had no agent. Peers then refuse every boot of the original's origin, which stops and clears its words.
  The rollback witnesses were the first idea for this, but they keep no watermark of a copy that is old.
- **A failed store or a disabled replica clears the words,** so the next start is verified as before.

The model got the new step first. It finds a lost entry if an unsettled voter resumes or if the sequence is not compared, and two leaders if the vote is forgotten.

## What remains

After a reboot no memory survives, and a current store and an old copy can have the same bytes, so that case still needs the verification. The marked test discarded the host's memory, as a reboot does.
Its successor keeps the keeper's words.

## Tests

`TestMajorityWithRestartedVoterIsAvailable`, `TestAgentRestartBesideLossOfZoneStopsNoVM`, `TestKeeperDoesNotVouchForOldCopy` and `TestResumedProcessDoesNotVoteAfterCopyOfItsStoreWasVerified`.

## Cost

Each replica record grows by up to 20 bytes, and each batch of a restarted agent by 10. A sync adds one store to memory, and the end of a verification one shared sync. The keeper of a killed agent
now stays for its minute even if it holds no guest. In return, such a restart no longer costs an election in the groups that the agent did not lead.
