# An import that always failed on a slow link

**Found by** an independent test of the commands and the API (a model). At 800 kbit/s each import lost its connection after 4 s, and left the VM unable to start.

**Cause.** The client closes a connection that is silent for 4 s, and its ping waits behind the upload. The server sends a window update only after a whole HTTP/2 frame, which had 512 KiB.

**Fix.** The server limits frames to 16 KiB, the protocol's minimum. One takes 4 s at 33 kbit/s, which remains the lower limit.

**Test.** `TestImportSucceedsOverASlowLink`.
