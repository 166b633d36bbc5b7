# An update that was "not executed" had grown the disk

## How it showed

An independent test of the API (a model) sent two updates with one revision. The refused one had allocated 2 GiB on three hosts.

## Cause

The growth is committed in the disk's group before the spec in the VM's group, and cannot be undone.

## Fix

Between the reservation of the space and the growth, the update claims the revision in the VM's group. Of two requests for one revision, only one
gets further. If a request for the next revision still comes before the spec, the error is `unavailable`, says that the disk has grown, and has an event.

## Test

`TestGrowthThatLosesARaceAllocatesNothing` in the simulation. Its first version passed without the fix, because a helper delayed the second request by a second.

## Cost

One more commit. A growth increases the revision by two. At cluster version 2 there is no claim, only the accurate error.

## Rejected

Claiming before the reservation would change the revision in a growth that is refused for lack of space. Storing the spec first could leave a
disk that is smaller than its guest expects.
