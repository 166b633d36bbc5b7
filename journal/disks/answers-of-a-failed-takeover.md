# A takeover forgot that it had found the end of the log

An independent test of the disks (a model) let a log run with two members, crashed the VM's host, which was one of them, and rebooted the other 10 s later.
The disk stayed lost, although that host had every write.

## Cause

For those 10 s the member had answered the seal in its recorded incarnation, which proves the end of the log. The takeover then failed for lack of a second replica, and stored nothing.
After the reboot the member's answer no longer counted, because its files might have been restored.

## Fix

A takeover that knows the end and lacks replicas commits the members' answers, as the leader already did for a leaving member. The writer and the leader share that step.
The model already lets the record take answers at any time (`recorded-answers`), so no rule of the log changes.

## What remains

A last member that restarts before any takeover has reached it, more than 15 s after the log lost its third member, is still not trusted.

## Test

The scenario `ProofOfATakeoverWithoutEnoughReplicasOutlastsARestart`.
