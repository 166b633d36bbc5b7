# A partitioned gateway gave outdated DNS answers as authoritative

An independent check of client histories (a model) cut a gateway off from the agents. It answered NXDOMAIN for a VM that existed, and listed a stopped VM under its label. Resolvers do not retry after either.

A shard's listing counted as complete once it had been fetched, whatever its age. It now counts only for 10 s after a poll has found the shard's leader. An older one still gives the records of single VMs,
because a VM keeps its address. It adds nothing to a label's answer, and a query without any answer gets SERVFAIL.

The cost is that labels do not resolve while the whole catalog is unreachable, and lack the VMs of a shard that has had no leader for 10 s. A shorter limit would fail queries during an election or a slow poll.

The test is `TestOutdatedListingsAnswerOnlyForTheVMsThatTheyHave`.
