# An import that always failed on a slow link

**Found by** an independent test of the commands and the API (a model). At 800 kbit/s each import lost its connection after 4 s, and left the VM unable to start.

**Cause.** The client closes a connection that is silent for 4 s, and its ping waits behind the upload. The server sends a window update only after a whole HTTP/2 frame, which had 512 KiB.

**Fix.** The server limits frames to 16 KiB, the protocol's minimum.

**Test.** `TestImportSucceedsOverASlowLink`.

## Slower links

A second test (a model) saw imports and most exports fail at 120 kbit/s, and an import at 400 kbit/s behind a queue of 20 s. We had expected the limit at 33 kbit/s, where one frame takes 4 s.

**Cause.** Go sends a ping after 1 s without a whole frame, and then waits only for that ping's answer, whatever else arrives. At 120 kbit/s a frame takes 1.1 s, and the answer is behind the queue.

**Fix.** The ping has no timeout that matters. The client watches the socket instead, and closes it after 4 s without a byte, or after a minute while all its calls are transfers (`api/client/silence.go`).
On real processes behind `tbf`, an import and an export now pass at 120 kbit/s with a queue of 5 s, and at 400 kbit/s with one of 20 s (one run each).

**Rejected.** A separate connection for transfers: through a gateway it can reach an isolated agent, which the preceding calls have avoided, and a stream is not repeated.

**Cost.** A transfer whose agent freezes or loses power fails after a minute instead of 4 s. A Go client that makes another call during a transfer has the short timeout meanwhile, so that this call can fail over.

**Tests.** `TestImportSucceedsOverAVerySlowLink`, `TestConnectionEndsOnlyAfterTheSilenceThatItsCallsAllow`.
