# A replacement brought back a deleted VM

## How it showed

An independent test of the clients (a model) sent `ReplaceVM` with an outdated revision together with `DeleteVM`. Both succeeded in 20 of
20 rounds, and the name had a new VM.

## Cause

The replacement reused `DeleteVM`, which is idempotent: it skips the precondition if the VM is being deleted or is gone.

## Fix

A replacement continues only if its precondition passed and its own proposal deleted the VM. The proposal stores the new VM's ID as
`Record.Successor`, which also decides between two requests with the current revision. A deletion that finds a successor fails.
`apply` no longer creates a VM whose replacement found it deleted.

## Test

`TestOnlyOneOfConcurrentDeletionAndReplacementSucceeds` in the simulation, over a range of offsets between the calls.

## Cluster version 2

`Successor` needs version 3, and two current requests within one commit first both succeeded without it. The catalog now decides: a replacement is staged before its deletion, so
a `DeleteVM` lists the staged entries after its own commit, and fails if one of them takes the name. A replacement succeeds only if it has created the VM itself.
The test above runs at both versions, as does `TestOnlyOneOfTwoEqualReplacementsSucceeds`.

That costs a deletion one more read, and about 16 s beside the staged entry of a crashed agent.

### The second attempt

A review (a model) found that both calls still succeeded if the staged VM failed, for which one crashed voter is enough. The replacement then creates another VM, and a `DeleteVM` in between found no entry.

The replacement now stages a placeholder, an entry without an address, a disk or groups, before it abandons its first one. The name so has a claimant throughout, and the deletion waits.
If the shard's leader has ended either entry too early, a deletion may have succeeded, and the replacement fails.

| Option | Verdict |
|---|---|
| No second attempt | Turns each crash of a chosen host into a name without a VM |
| A second attempt only for the request that has deleted the VM | Version 2 does not record which one that is: a repeated deletion succeeds without a change |
| A placeholder from the start | Costs every replacement two more commits |

**Cost.** At version 2, a replacement that takes over 16 s to delete the old VM fails, and leaves the name free until a `CreateVM` or a repeated `evac apply`.
My first version answered `not_found` then, and blamed another request. An independent test of the fix (a model) saw that with paused agents. The answer is now `unavailable`, with the advice to create the VM again.

**Tests.** `TestReplacementOutlastsACrashedVoterAndExcludesADeletionAtVersion2` and `TestSecondAttemptOfAReplacementDoesNotFollowADeletionAtVersion2`.

## Beside the previous release

`replacement-beside-previous-release` cannot be fixed by this release, and ends with the last agent's upgrade.

- That release's `DeleteVM` succeeds for a VM that is being deleted, and leaves no trace of it. A replacement sees the same state with and without that call, so it would have to fail in both.
- Its `ReplaceVM` continues after another request's deletion, and falls back to a plain creation if its staged entry is refused. No other node can tell that from a `CreateVM`.

`TestOnlyOneOfAReplacementAndADeletionByThePreviousReleaseSucceeds` takes the steps of that `DeleteVM` with the current code.
