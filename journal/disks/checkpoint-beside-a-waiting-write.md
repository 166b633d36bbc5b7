# A waiting write blocked every checkpoint

An independent test of the disk fixes (a model) revoked a disk's three hosts while no other had space. The object store was healthy, and yet the disk was lost: its checkpoint lacked the last acknowledged writes.
The bug is also in cee779b5.

## Cause

A write that would not outlive the notices waits, as a pending entry on the members. A replica cannot tell whether a pending entry is acknowledged, so an upload waited until all of them were decided.
The wait that should protect the writes thus prevented the only lasting copy. A snapshot of a disk with one replica waited in the same way.

## Fix

The uploader asks the writer for its commit point, applies the entries up to it, and pins that state. The writer advances that point before it acknowledges, so the state has every write from before the request.
If the writer does not answer, the upload waits for the takeover as before. Pinning after a short timeout would be simpler, but a slow announcement would then give a snapshot without acknowledged writes.

It costs one call per pass of an upload.

## What remains

If no host has space, writes are acknowledged until 30 s before the deadline, even if a slow store cannot take them in that time.

## Test

The scenario `WriteThatWaitsForACopyDelaysNoCheckpoint`.
