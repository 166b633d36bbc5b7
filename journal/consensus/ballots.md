# A host and its backup both voted, and a VM ran twice

**Found by** an independent test of [stored displacements](stored-displacements.md) (a model): `backup-votes-through-unaware-witness` and `backup-votes-through-new-voter`.

A host was cut off, and its backup started elsewhere. Each later had a majority, and two guests of one VM acknowledged writes.

## Cause

The promise to ignore the original was a list of refused origins, per host, and stayed with the hosts that had made it. So it missed an origin that the witness had never met, and every voter that joined later.
A copy beside its original in the model (`test/models/consensus/copy.go`) and a review of the leases showed four more ways, none of which a longer list closes:

| Way | Why |
|---|---|
| The fifth voter, which has not reported, wins with the votes of the original and of a reporter. | The reporter refuses only the original's own messages. |
| A leader counts the original's acknowledgement, and then hears of the copy. | Raft never takes a counted response back. Three voters suffice. |
| The original votes in a term above the copy's fence, and the copy votes in it again. | The bound on terms assumed that earlier boots have ended. |
| A gateway renews the old route from the original and a stale reporter, while the copy and a third voter commit a new owner. | Gateways count hosts, and saw no displacement. |

## Fix

Each verification draws a *ballot* for its replica ID, and the highest one owns that ID. Every replica stores the table of its group's ballots, and every envelope carries it. The package comment of `multiraft` has the four rules.
A vouch carries a digest of the table, and a lease needs a majority with one digest. The per-host displacements and their call are gone.

| Option | Verdict |
|---|---|
| Commit the verified origin as a log entry | The entry needs a leader, and after a power loss only restarted voters can elect one. Until it commits, the same promises are needed anyway. |
| A new replica ID after each reboot | The same gap, and three configuration changes per group and reboot. |
| Send only a digest, and exchange tables on a mismatch | Tables differ for as long as a follower lags behind a removal, so appends would be refused. |
| Order ballots by term and origin alone | A boot that ends in its last round would outrank its successor in half of the ties, and stop it. The count of boots breaks those ties. |

**Disk replicas needed no change.** A log names each member with a random incarnation per process, and a commit needs every member. A copy is therefore never taken for the member, counts as one restarted holder in a takeover,
and joins only through the disk's group. An eviction because another incarnation has answered waits for the leases like any other.

**A wrong step.** The first search with a later rollback of another voter lost an entry, because that voter read its terms from the original. A report of a displaced origin now counts in no round.

**What remains.** An original that has rebooted, and is not verified again yet, is an old copy like any other. Beside a second one it exceeds the assumption of one restored voter per group.

## Tests

`TestOriginalDoesNotVoteThroughUnawareWitness` and `TestOriginalDoesNotVoteThroughNewVoter` read an overwritten value before the fix. `TestLeaderStepsDownForBallot`, `TestDisplacedProcessCompletesNoMajority`, and
`TestCopyBesideItsOriginal` with a counterexample for each removed rule. Its longest search, a replacement with two campaigns, has 18.7 million states.

`TestDelayedVerificationOfEarlierBootDoesNotStopHost` used to deliver a last round with a term above the group's. No ended boot can have sent that: it sends M+1 only after enough voters have synced M, and
its successor reads the term of one of them, so the successor's ballot has at least M+1. The test now delivers the highest possible one, a tie with the highest origin. A higher ballot proves a later verification, and stops the agent.
Only a restored store, whose count of boots is lower, can lose a tie against an ended boot. Its agent then exits once, and verifies again.

## Cost

About 15 bytes per rebooted member in each message and replica record of a group, so up to 75 bytes beside the 45 of a heartbeat. Idle groups still send nothing. A ballot deposes the leader, as the verification's term did already.
A reboot makes the other voters send their vouches again.
