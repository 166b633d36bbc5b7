# A listing with a misspelled filter exited with 0

**Found by** an independent test (a model).

**How it showed.** `evac vm list --host misspelled` listed nothing, which reads as an empty host. So did `evac host list --zone` and `evac vm top --host`.

**Cause.** The filters were compared only with the rows.

**Fix.** If such a filter matches nothing, the command fails with status 3 unless a listed host has that name or zone. A host that is down stays listed for a day, but a released one does not, so a script that polls it now gets 3.
`evac events` keeps accepting any name, because its subjects may be gone.

**Tests.** `TestListingFailsForAnUnknownHostOrZone`, and the script `ineffective-arguments-exit-with-zero`.
