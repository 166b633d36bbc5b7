# A log of two members is unavailable after one loss and one restart

## Problem

`TestRandomFaults` in `diskservice` fails a seed if the disk stays unavailable although the running hosts together have every acknowledged block. One state breaks that
rule by design. The log is open, its writer is gone, and at most one member is left, which has restarted. Its files could be a rollback, so it cannot deny a later entry.

Of 1,200 seeds, each with 40 faults on seven hosts, 30 ended with an unavailable disk:

| Hosts destroyed or rolled back | Members of the log | Left | Seeds |
|---|---|---|---|
| 1 | 2 | 1, restarted | 5 |
| 2 or 3 | 2 | 1, restarted | 20 |
| 2 | 2 | 0 | 1 |
| 2 or 3 | 3 | 1, restarted | 3 |
| 3 | | No host has some block | 1 |

The first row matters: it takes one permanent loss. The first protocol has the same limit for a disk with two replicas. But the new one removes a member after
200 ms instead of 1.5 s, and keeps it out for a second or more, so its logs have two members more often. That rate was not measured.

## Options

| Option | Verdict |
|---|---|
| Trust the one restarted member | Rejected. The model loses an acknowledged write after one rollback (`trust-one-restarted-member`). |
| Count the removed replica as the second answer | Rejected. Entries have bypassed it, so it can deny none. |
| Trust a member whose high-water mark outside the replica directory agrees | Not built. It would cover a power loss, but not the rollback of a whole data directory, unless the restart rule of the Raft groups vouches for that directory. It needs the model first. |
| Close the log of an idle writer | Not built. A closed log needs no member. It helps only idle disks. |
| Leave it to a forced recovery | For now, although the new protocol has none yet. |

The test accepts exactly this state, and only if at least as many hosts were destroyed or rolled back as the log has other members. It logs each such seed.
