# When a leaving host gives up its votes

## Problem

With notices for two of three hosts, every group shrank to one voter at once, and both hosts reported `released`. A crash of the third
20 s later lost the catalog and every disk group, although two voters had 100 s left and replacements arrived after 30 s.

## Options

| Option | Verdict |
|---|---|
| Keep each vote until it is replaced one for one | One of four or five hosts could never be drained. |
| Keep every leaving voter while fewer than three stay | With two staying and three leaving, a broken notice ends the group. |
| Keep just enough leaving voters for a group of three, latest deadlines first | Chosen. With no staying host, all are kept. |

They go 5 s before the deadline. The reconciler's backoff and its wait for disk repair take up to 2.5 s of that.

A drain has no deadline, so one of three hosts would keep its votes for good. Giving them up repeats the fault: a crash of a second host
ends the groups while two hosts run. Never releasing it breaks the documented way to remove a host. It now keeps its votes and counts as
released while the other two are healthy. A shutdown moves its deadline to the present once only votes remain, so the group shrinks by
consensus before the exit. Exiting with the votes was considered for rolling restarts, but the next host could then leave before the
previous one was verified.

## Deriving `released`

It used to mean "no local files and no local Raft replicas", which is also true of a recorded holder whose files are missing.

| Option | Verdict |
|---|---|
| Recorded holders stay voters | Puts the handover of votes after the longest copy. |
| Search the catalog for the host | Summaries are postponed by up to 7.5 s during a notice. |
| Remember the disks whose local record named the host, and read those records until they do not | Chosen. |

At first the list was only in memory, so a host that had lost its files and its votes reported `released` after a restart. A leaving
host now stores it in its state file. Other hosts need not: a recorded holder that stays is always a voter.

## A crash that nobody had noticed yet

In seed 5007978 one of five voters had been dead for 1.3 s when three others got a notice. It still counted as staying, so the group shrank to it, the other
staying host and one leaving voter. The change passed Raft's check, because two of those three answered. The other staying host then crashed, and the catalog
was lost beside three working voters. A group that shrinks now first sends a heartbeat to every voter that it keeps, and waits while one is silent but not
yet failed. It does not wait in the last 5 s of a removed voter's notice. The same check inside Raft was considered, but there a silent voter that the
reconciler has kept on purpose looks the same as one that it believes alive.
