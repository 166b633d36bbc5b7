# Unprovable values kept a repair from its later extents

**Found by** an independent test of the disks (a model), on real processes. The last complete replica had lost 22 entry pages, and seven blocks after them. A former holder on a link of
3 Mbit/s had those blocks, but did not supply all of them within its notice of 45 s. They were lost.

**Cause.** For an extent whose last write it had missed, the source sent all 512 KiB, and the target rejected them as not provably current. An offer of a repair ends after 3 s. The next
one began at the same extent. This follows from the code and a unit test; the failing run was not traced.

**Fix.** The source sends one unprovable value per extent. That one tells the target to keep the former copy, so no message changes. Each repair also starts at a random damaged extent,
so that any number of irreparable ones only delays the others.

| Rejected, not built | Why |
|---|---|
| Only continue after the last extent | The rejected data alone needs over 30 s of that link. |
| Run the repair beyond its call | Callers decide from its result whether they may overwrite the former copy. |

**Cost.** None was measured. An irreparable extent still takes one round trip and one block in every attempt.

**Test.** `TestSourceSendsOneUnprovableValuePerExtent`. The random start has no test of its own.
