# Version 5, and the fixtures of version 4

Version 5 changes the rules by which copies are kept, votes are counted and recoveries choose a source. A rolling upgrade would have kept each old rule behind a gate for at least an hour,
with the losses that it causes. So this release again operates at one version only, and upgrades by the [coordinated restart](coordinated-restart.md). The cost is one stall of every guest, and no downgrade.

The data directories and the bucket in `test/upgrade/testdata/version4` come from the unchanged binaries of cee779b5, by the same scripts as those of version 3.

The traces of Raft commands needed new generators. Those of version 2 draw arguments independently of the state, and start from a disk without a log, so they would reach none of the log's commands.
The new ones fix the operation, and draw its arguments up to 40 times until it changes the state.
