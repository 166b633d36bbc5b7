# A slow response that postponed a deadline

**Found by** an independent test of the clients and connectors (a model). A mock of Azure answered 1.7 s late, and the agent stored a deadline up to 1.7 s after the cloud's.
The host would have ended before it stopped its VMs.

**Cause.** The `Date` header was compared with the time of its arrival. The delay and the header's truncation together passed for a local clock that is ahead.

**Fix.** The header is compared with the time of the request. Counting the whole round trip would hide a real offset behind Azure's first response,
which can take two minutes, so it counts up to the timeout of the other requests.

My first version did that only for a clock that seemed ahead. An independent test of it (a model) got the same late deadline with a clock that was behind.

**Cost.** With a clock that really is off, a slow response makes the deadline up to 2 s earlier.

**Tests.** `TestSlowResponseIsNoClockOffset` and `TestDelayNeverLowersAClockOffset`.
