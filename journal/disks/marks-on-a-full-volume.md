# A full `raft` volume refused all disk writes

**Found by** an independent test of the fixes (a model), by reading. `full-raft-volume-refuses-disk-writes` then showed it on the real programs.

**How it showed.** The `raft` volumes of three hosts filled up before the first write of a guest. That write hung, although each ballast was unused.

**Cause.** Since the [entry marks](entry-marks.md), every write waits for the mark files. Their creation and growth need space, and only the Raft store could take that from the ballast.

**Fix.** The mark files use the same file system wrapper, which now also covers files that are opened and written in place. Preallocating them was rejected: their size has no bound
before the disks exist, and a copy-on-write file system needs space for an overwrite too. As for the Raft store, a failed sync releases no space.

**Tests.** `TestFileThatIsOverwrittenInPlaceUsesTheBallast` and the script failed before.
