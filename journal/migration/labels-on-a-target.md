# Label rules on a target that knew no labels

**Found by** reading the code (a model). It was not shown on the real programs.

**Cause.** An agent follows the labels only while one of its VMs has such a rule. If its gateway did not answer, or had started while a catalog shard was down, a migration's target
compiled the rule from an empty copy or from an old one. The rule then shut out its VMs, or admitted former ones. The agent also kept asking a gateway that lacked a shard.

**Fix.** The target first copies the source's listings, which needs cluster version 3. It keeps those that its other VMs are following. An agent whose copy is incomplete
asks another gateway at each poll. A VM that restarts while no gateway knows the labels has no such source.

**Cost.** One more call before the pre-copy of such a VM.

**Tests.** `TestLabelRulesFollowVMWithoutAGateway`, `TestInheritedListingsReplaceOnlyAnIdleCopy`, `TestFollowerLeavesGatewayThatLacksAShard`.
