# A pending replacement that no command saw

**Found by** an independent test of the fix for [interrupted replacements](interrupted-replacement.md) (a model). `evac vm delete` found no such VM, `evac apply --prune`
exited with 0, and the VM then appeared.

**Cause.** Lookups and lists read only the entries.

**Fix.** The queries of the API also describe each pending replacement, in the same read. A deletion ends it and abandons its attempts in one commit. It has the ID of
the first attempt and not that of the old VM, so a deletion that has lost against the replacement still fails.

**Cost.** That ID changes when the creation is repeated. A deleted replacement has no `deleted` event, and `evac status` does not count a pending one.

**Test.** `TestPendingReplacementIsListedAndCanBeDeleted`.
