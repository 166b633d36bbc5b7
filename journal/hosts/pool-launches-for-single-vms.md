# A pool compared only sums

An independent test of a user's tasks (a model) found four faults of the planner.

| Showed as | Cause | Fix |
|---|---|---|
| When large spot instances ran out, the pool launched 14 small hosts for a large VM, and none on demand. | The small hosts' total covered the shortage, so the fallback was never due. | A VM that some type cannot hold leaves the sums. It is fitted into the recent and coming hosts, and its launch offers only the types that hold it. |
| A VM that fitted only the second type got no launch. | Only the first type was compared. | The same. A suspended or pending VM that fits no host's free memory counts too. |
| The pool launched a host per minute for a VM that fitted only with the evacuation reserve. | A refusal was compared with the whole host. | The reserve is added to the VM first. The plan names what no type holds. |
| A consolidation put five VMs of one anti-affinity group on three hosts. | The demand had only bytes. | The pool keeps a host for each VM of the largest group, plus its wave. |

The report of a refused or unplaced VM is the evidence that no existing host fits. Comparing it with the hosts' free memory instead would launch nothing when another rule, such as the CPUs, is the cause.

An independent test of these fixes (a model) found that the group's spare hosts blocked the deletion of a pool. A deleted pool has no headroom (`TestDeletedPoolKeepsOnlyTheHostsOfAnAntiAffinityGroup`).

**Not done.** The planner still has its own arithmetic, and does not call the placement rules. It ignores home zones and the VMs' CPUs, and the headroom is still a sum. A type is selected by memory, not by disk space.

**Cost.** A pool with an anti-affinity group may keep more hosts.

**Tests.** `TestLaunchHoldsTheVMThatLacksAHost`, `TestEachVMOfAnAntiAffinityGroupKeepsAHostAfterAWave`, and the scripts `pool-launches-too-small-hosts`, `pool-ignores-second-instance-type`,
`pool-launches-hosts-for-unplaceable-vm` and `consolidation-breaks-anti-affinity`. The Go tests use new inputs of the planner, so only the scripts can run on the earlier code.
