# A restarted gateway was reported as down

**Found by** an independent test of the event history (a model). About 4 s after each restart, the last event of the running gateway was `host_down`.

**Cause.** A gateway has a new ID at each start. The catalog removed the former ID, and reported that under the shared name. Only the list of hosts looked for a live namesake.

**Fix.** The event uses the same test. A field of the command selects that, so stored logs replay as before. An agent keeps its event, because a namesake with another ID has none of its data.

**Test.** `TestRestartedGatewayHasNoDownEvent`.
