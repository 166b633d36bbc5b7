# New address pools did not reach the agents

**Found by** the drill `zone-reclaim` on 400 hosts. One gateway had 92,000 client packets per second from the warm-up on, and the others 21,000 to 31,000. Its machine dropped packets in the wave, and the drill hung.

**Cause.** The agent that commits a setting announced it to all 399 others at once, with one timeout of 500 ms. The calls each needed a connection and shared a link of 6 MB/s, so most missed it together.
Those agents kept the earlier pools for up to 30 s. They knew no pool of the zones b and c, and so took the lowest addresses outside the pools that they knew. These lay in the first pools of zone b, which one gateway serves.
By the gateways' rates, that affected about 1,300 VMs. Those in zone c now had the home zone b, and 224 moved there.

`ferrowood` has links of twice that rate, and hardly showed it. [Run 17](../performance/four-drills-on-400-hosts.md#run-17-what-it-shows) of `zone-reclaim` overloaded the same gateway from its setup on, so this was probably its cause too.

**Wrong guesses.** I first suspected a deadlock in the drill's new wait for probes, and then the busiest VMs, which are created last.

**Fix.** At most 32 calls run at once, and each has its own timeout. An agent that answers within 500 ms therefore has the setting when the command returns.
Each 32 agents that are listed but silent prolong the command by 500 ms.

**Not built.** A creation could read the pools from the catalog instead of its cache. Every creation would then depend on one shard, and transfer 15 kB from it.

**Test.** `TestAnnouncementReachesAFleetWhoseCallsTogetherOutlastTheirTimeout`. Without the fix, 21 of 200 agents have the setting.
