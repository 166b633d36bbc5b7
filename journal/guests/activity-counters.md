# Counters that continue across moves

## Problem

A user could not see which VM is busy. The metrics lacked received bytes and disk latency, and every counter began at zero on each host, so a fleet that moves every VM three times a day had no totals.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where do totals live? | In the VM's record | Rejected. It would add Raft commits for data that may be lost. |
| | In the handoff | Rejected. The pause would wait for the reading of the CPU clock. |
| | In the request that prepares the target, and again in the message beside the handoff | Built. The pause waits for neither. If the second is lost, the totals lack the time of the pre-copy. The target keeps the higher value, so their order does not matter. |
| Who computes rates? | The client, from two calls | Rejected. Each client would have to match VMs that moved between the calls, and use the hosts' clocks. |
| | The host, during one call | Built. `evac vm top` needs one call per host and no catalog, so it also works in an outage. |

Every migration now sends the message beside the handoff; before, only those with flows or warnings did. An agent's restart resets the totals, apart from the CPU time of the current process. Keeping them in the keeper's memory was not built.
