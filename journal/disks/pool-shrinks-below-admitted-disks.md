# A pool consolidated below the hosts that its disks needed

**Found by** an independent test of saving copies (a model), on real processes.

## How it showed

A pool of 18 hosts admitted eight disks, and shrank to three hosts when `min_hosts` returned to its default. Notices in two zones and one crash then lost five disks.

## Cause

`canMoveCopies` applied only the invariant for space. The planner knew neither links nor notices.

## Fix

The planner applies both invariants for links to the layout after a surplus drain, and keeps the host if a disk would exceed its notice, or exceed it by more than now. The layout prefers
a zone without a copy, as placement does. A cluster with an object store or `--accept-disk-risk` is exempt. The cost is that a pool keeps hosts for their links alone.

A pool still launches no host for a disk that is at risk for another reason. `evac status` reports that disk.

**Test.** `TestSurplusDrainKeepsTheLinksThatDisksRequire`, and `test/bugs/fixed/pool-shrinks-below-admitted-disks.sh`.
