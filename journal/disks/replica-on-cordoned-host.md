# A host took a replica just after its cordon

## How it showed

A test of test/operations that cordons a host and creates a VM at once failed twice, before its uncordon. The test below shows the likely cause.

## Cause

A cordoned host is the last choice for a second copy, but the order came from gossip. The host's own answer only excluded it from third copies.

## Fix

A host that reports a cordon is used only if no other is suitable.

## Test

`TestCordonThatGossipLacksMakesAHostTheLastChoice`. The test that had failed, `TestCopyOfReleasedHostGrantsNothing`, then passed 10 of 10 runs on a busy machine. A first test in the simulation passed without the fix too, and was dropped.

## Cost

None.
