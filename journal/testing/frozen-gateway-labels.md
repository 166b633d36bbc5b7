# An agent kept asking a frozen gateway for labels

**Found by** a review of the gateways (a model), and confirmed in a unit test.

**Cause.** After a timeout, an agent chose again at random among the gateways that gossip lists, and doubled its timeout. With one of two frozen, a changed label
took 2.5 s longer for half of that gateway's agents, and 7 s longer for a quarter, unless gossip dropped it first.

**Fix.** Only the first choice is random. The agent then takes the next gateway in the order of IDs.

**Cost.** None. One timeout of 1 s remains for the first frozen gateway.

**Test.** `TestFollowerLeavesFrozenGatewayAfterOneTimeout`.
