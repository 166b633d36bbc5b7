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

`replacement-retry-at-version-2` stays open. A replacement whose staged VM has failed creates another, and a `DeleteVM` in between finds no entry. The old VM's group is gone by then, and the catalog
of version 2 has no field for either call. Omitting the second creation would end the bug, but turn each such failure into a name without a VM, also without any concurrent call. That was not built.
`TestSecondAttemptOfAReplacementDoesNotFollowADeletionAtVersion2` shows it.

## Beside the previous release

`replacement-beside-previous-release` cannot be fixed by this release, and ends with the last agent's upgrade.

- That release's `DeleteVM` succeeds for a VM that is being deleted, and leaves no trace of it. A replacement sees the same state with and without that call, so it would have to fail in both.
- Its `ReplaceVM` continues after another request's deletion, and falls back to a plain creation if its staged entry is refused. No other node can tell that from a `CreateVM`.

`TestOnlyOneOfAReplacementAndADeletionByThePreviousReleaseSucceeds` takes the steps of that `DeleteVM` with the current code.
