# An overloaded agent ended healthy guests

**Found by** an independent test of the limits (a model). With 36 agents confined to one CPU for 40 s, agents logged "the guest process has not answered for 5s" for 2 to 13 guests per run, although the guests had CPUs of their own.

**Cause.** The check detected a starved agent by the lateness of its own ticker. Go's scheduler runs the goroutine of an expired timer next, but appends the reader of a readable socket to the global run queue, which a busy processor
serves only once in 61 switches. The ticker was therefore timely while the guest's answer waited for seconds, and the guest's threads slept, so they did not count as starved either. A unit test with 1,500 busy goroutines on one processor shows this.
It was not traced in a real agent.

**Fix.** Before each verdict the check yields, which puts it into the same queue as the readers, and only then measures its lateness. That covers both drivers and the probes. The process driver also reports output
that has been unread while its shared reader did not visit the socket for 250 ms.

| Rejected option | Why |
|---|---|
| Any unread output restarts the timeout | A guest with a hung service and much other traffic would never fail its probe. |
| No verdict while the host is slow or sees a common delay | A failed guest would stay down for as long as a network is slow, although its own agent hears it well. |

**Tests.** `TestLongRunQueueStartsTimeoutAgain` and `TestUnreadOutputStartsTimeoutAgain` in `guestcheck` fail without the fix.

**Cost.** One reading of the clock per read of a guest's socket. A failed guest restarts only when the agent's run queue has been shorter than 250 ms for the whole timeout.
