# A gateway relayed the API to an agent that never accepted

**Found by** an independent test of the core (a model). One of five agents had no file descriptors left. A fifth of the commands through a gateway then failed after their whole timeout, for as long as that lasted.

**Cause.** The gateway took a completed TCP dial for a working agent, but the kernel completes it from the listen backlog. A frozen agent had the same effect.

**Fix.** The gateway keeps the client's opening bytes until an agent answers, and repeats them to the next agent after 1 s. That timeout doubles, so that a slow fleet gets few handshakes, and the last agent has a minute.
The bytes are a TLS ClientHello, so no request can be executed twice. A client that speaks only after seconds is passed from agent to agent, which is harmless.

**Tests.** `TestClientReachesTheAgentBehindASilentOne` and `test/bugs/fixed/gateway-relays-to-silent-agent.sh`.
