# A distant notice stopped a healthy disk

**Found by** an independent test of the disks (a model), on real processes.

## How it showed

The three hosts of a disk got a notice of 24 h, and the other hosts had no space. The guest's next write hung, beside three complete replicas.

## Cause

A commit waits for two members on staying hosts if the cluster has such hosts, whatever their free space. Only a member without any deadline ended that wait.

## Fix

After 2 s the write also commits if two members outlast the next 30 s and no staying host has taken a replica. If one has, but the writer cannot reach it, writes continue until 3 minutes before the
deadlines: the leader passes them on to that replica, which needs the remaining time to catch up.

Asking the hosts for their free space was rejected. The record already shows whether the leader has found one. My guess that this covers failed storage was wrong: a replica that turns
read-only stays listed. One that answers so, or has lost its files, now counts as absent.

**Tests.** The scenarios `WritesContinueUnderADistantNoticeIfNoStayingHostHasSpace` and `WritesDoNotWaitForASuccessorWhoseStorageHasFailed`, and `TestCommitWaitsForStayingHosts`.
