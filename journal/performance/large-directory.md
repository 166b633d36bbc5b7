# Label rules admitted nobody above 16 MiB of labels

**Found by** an independent test of the clients (a model). After a migration, a rule `from app=client` matched no VM in a cluster with 260 VMs of 64 KiB of labels.

**Cause.** An agent's first poll asked a gateway for all 16 shards in one answer, which exceeded the transport's limit in every attempt.

**Fix.** An answer ends after the shard that brings it to 2 MiB of labels, and the agent asks again at once. A poll that times out gets twice the time, up to
8 s, also between a gateway and the catalog. The [higher limit](large-shards.md) alone would not do: 6,000 VMs can have 393 MB of labels, and the timeout was 1 s.

**Cost.** While no gateway answers, a VM with label rules can wait 8 s instead of 1 s for a poll. No format changes.

**Test.** `TestFollowerReceivesMoreLabelsThanFitOneMessage`.
