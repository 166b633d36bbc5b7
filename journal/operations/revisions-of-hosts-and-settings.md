# Revisions of hosts and settings

## Problem

A drain, an uncordon, a notice or a setting that the network had delayed on a used connection was executed after a later one, and undid it.
VMs had [revisions](delayed-requests.md) against that; hosts and settings had none.

## Hosts

The host itself holds the revision, in its state file, so a notice still needs no catalog. Two details were not obvious.

- **A request without an effect counts.** An operator sends a drain, sees a timeout, and uncordons the host to be sure. That uncordon changes nothing,
  and is exactly the request that must supersede the drain.
- **The revision is at least the time in microseconds.** A counter would repeat after a start from an old data directory. The time also serves requests
  without a revision: the serving agent sends how long the request can have been on its way, and the host compares that with the age of its revision, on one clock.

## Settings

One `UpdateSettings` commits several values in turn, and its agent can freeze between them.

| Option | Assessment |
|---|---|
| Compare the revision once, at the start | A frozen agent would later read a value's current revision and overwrite it. |
| A guard value that each request increases, and that every commit compares | Exact, but two concurrent requests for different settings would abort each other halfway, and the Raft command needs a new field. |
| One value for all settings | Atomic, but needs a conversion of the stored ones. |
| Number all settings from one sequence, and let each commit refuse a value that is later than the request | Taken. Each value already had a revision with a compare-and-swap. |

The revision of the API is the highest of all values, including the list of images. An unrelated change can therefore refuse a request once. The Go client
repeats it.

## Test

`TestDelayedChangeOfAHostOrASettingDoesNotUndoALaterOne` delays each call in both directions, with and without a revision.

**A miss.** An independent tester (a model) recorded concurrent calls, and 15 of 1,161 revisions were accepted twice. The loser of the compare-and-swap counted as executed
just before the winner, which is right only without a revision. With one it now fails with `unavailable`, since its proposal may have been delivered twice.
