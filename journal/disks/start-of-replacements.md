# When the replicas and votes of a revoked host are replaced

## Problem

In `ferrowood` on 400 hosts, half of the revoked hosts were empty after 7 s and the last after 23 s. Half were released after 28.5 s and the last after 48 s, against a link limit of 14.6 s.

A group whose only problem was a host under notice waited while *any* watched host migrated, or while its leader lacked CPU time, until a point between 25 and 40% of the notice.
Nearly every leader watches one of the last hosts, so 1,226 of about 2,100 additions fell into the same 10 s. Each revoked host has over 200 votes, so one busy leader kept it until the end of that window.

## Rule

The point still follows from the VM's ID. Its window now depends on the leaving host.

| Situation | Window, as a part of the notice |
|---|---|
| The leaving host itself migrates | 25 to 40%, as before. Its release waits for its VMs anyway. |
| It is empty, and another host migrates or the leader lacks CPU time | 6 to 16% |
| It is empty, and both of those hold | 12 to 22% |
| Neither holds | At once, as before |
| For a disk: some host migrates under a deadline within the first 65% of this notice | 50 to 65%, or until that host is empty |

The last row comes from `zone-reclaim` on 400 hosts. The 2,900 copies for the hosts with 30 s have more bytes than all migrations, and began just when the hosts with 10 s did, which lost 72 of 201 VMs.
That the copies caused those losses is a guess, and **only a unit test covers that row.** It leaves a small disk with two copies for up to 10 s longer. Votes do not wait for it, because a later notice can cost a majority.

| Option | Verdict |
|---|---|
| Start as soon as the host is empty | Rejected on paper. Hosts of equal size are empty together, which gives the same burst during the last migrations. |
| A window that begins when the host is empty | Rejected on paper. It adds its length to the release of the last host. |
| Keep the late window for busy leaders | Rejected. It is what held the last hosts for 48 s. |

## Results

On 400 hosts, in one run of `ferrowood` each, half of the hosts were released after 21.6 s instead of 28.5 s, and the last after 23.7 s instead of 48.2 s. That is 1.6 times its limit. The later build had many other changes, and its VMs left in 14 s instead of 23 s.

In the [small drill with slow hosts](stalled-writes.md#method), whose VMs leave in 14 to 15 s:

| | Release, s | Pause p99, ms |
|---|---|---|
| Before | 48.0, 39.7, 49.2 | 63, 55, 79 |
| After | 33.3, 32.5, 31.8, 31.2 | 40, 46, 59, 41 |

The machine's load differed between the runs, so the pauses show only that they did not rise. In the one run that was examined the votes had left after 20 s.
The copies then took until 32 s, because only the staying hosts of one zone receive them, and some disks first had to replace a slow replica too.

## The start of a last copy

With three notices within 80 ms and round trips of 50 ms, a trace showed the first transfer after six to eight round trips: the search, the preparation, a commit beside a change of leader, the record, a poll and a connection.
None of them can simply be left out, so **the late start on busy CPUs remains.**

The trace also showed that a leader whose addition had met a later record went on with the outdated one. It polled the replicas, prepared up to three more hosts and failed again, which delayed the next copy by five round trips. Such a pass now ends.

**Tests.** `TestReplacementYieldsToMigrationsButLeavesMostOfNotice`, `TestOnlyCopiesYieldToAMuchShorterNotice` and `TestRejectedAdditionIsNotRepeatedOnTheOutdatedRecord`.
`TestMinorityOfVotersUnderNoticeYieldsToMigrations` expected the vote of an empty host to stay for 10 s and to leave within 70 s. It now expects 7 s and 23 s.
