# An agent with the name of a gateway

**Found by** an independent test of the operator's procedures (a model). An agent and a gateway on one machine both default to its hostname.
After half of the gateway's starts, the agent could not be drained, revoked or cordoned.

**Cause.** The API took the first member of that name, in the order of the random IDs, and then checked its role. `evac host remove` could select the gateway too.

**Fix.** One lookup, which prefers the agent. Refusing the pair at the start would have stopped existing installations. Such a gateway is removed by its ID.

**Test.** `TestNameOfAgentAndGatewaySelectsAgent`.
