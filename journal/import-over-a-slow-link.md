# An import that always failed on a slow link

**Found by** an independent test of the commands and the API (a model). At 800 kbit/s each import lost its connection after 4 s, and left the VM unable to start.

**Cause.** The client closes a connection that is silent for 4 s, and its ping waits behind the upload. The server sends a window update only after a whole HTTP/2 frame, which had 512 KiB.

**Fix.** The server limits frames to 16 KiB, the protocol's minimum.

**Test.** `TestImportSucceedsOverASlowLink`.

## What remains

`transfer-on-very-slow-link` stays open. One frame takes 4 s at 33 kbit/s, which we had taken for the limit. A second test (a model) saw imports and most exports fail at 120 kbit/s, for a reason that it did not establish.
At 400 kbit/s an import failed only behind a queue of 20 s. The command reports the failure. `TestImportSucceedsOverAVerySlowLink` shows the limit of one frame.

Transfers would need a connection of their own with a longer timeout. That was not built: through a gateway it can reach an isolated agent, which the preceding calls have avoided, and a stream is not repeated.
