# A truncated qcow2 image that was imported as zeros

**Found by** an independent test of the commands and the API (a model). A resized image lacked its last 4 KiB. Its import overwrote the disk with zeros, and exited with 0.

**Cause.** `qemu-img` reads up to one cluster beyond the file as zeros, and a resize moves the L1 table to the end. Only the data extents were compared with the file's size, and a table of zeros has none.

**Fix.** The L1 table and each L2 table must lie inside the file. A compressed cluster has its length only in sectors, so one that reaches beyond the file must decode from the bytes that exist.
The new test also showed that an intact image with `extended_l2` was refused for its unused subclusters, so only extents with data count now.

**Cost.** The tables are read once more.

**Test.** `TestTruncatedQCOW2IsRefusedOrWhole`.
