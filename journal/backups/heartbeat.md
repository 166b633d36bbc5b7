# A restore beside a running cluster

**Problem.** `evac cluster restore` with the key of a cluster that still ran started a second instance of each VM, and exited with 0. Only a sentence in the manual warned of it.

**Decision.** A cluster overwrites the object `heartbeat` with random bytes every 4 s. A restore starts a VM only after two reads that are 20 s apart have returned the same bytes.
No value repeats, so the two reads prove that nothing was written between them, and the only clock is the monotonic one of the agent that reads.

| Rejected | Why |
|---|---|
| A time in the object | It compares the clocks of two clusters. A source whose clock is a minute behind would pass for dead. |
| The object's modification time against the `Date` of the response | It would spare the wait, but those come from two machines of the store, or from a proxy. |
| A lease that the restore takes in the old bucket | The old cluster would have to stop its VMs whenever the store is down, and a restore could no longer use read-only credentials. |
| Only the leader of the settings writes | VMs keep running without a majority, which is when an operator is most likely to restore. So an agent also writes if it has the lowest ID, or if the agent with the next lower one is suspect. Each side of a partition then has a writer. |
| The first agent in each host's view of the gossip writes too | This was the first rule. After the loss of most hosts, a survivor wrote only once gossip had dropped every lower ID, one probe at a time. An independent tester (a model) found that by reading; the simulation drops all dead members at once. |
| Refusing the whole command | The disks are copied anyway. A repetition after the old cluster has been turned off replaces those that have a later checkpoint. |

A source that ends during a long copy passes the check, but may have uploaded a later checkpoint. So the VM is selected again after the wait, and stays stopped if the result differs.

**Cost.** At most 43,200 puts a day. A restore starts its first VM 20 s after the agent's first read at the earliest. The listing makes that read, so the wait overlaps the copies and a `--dry-run`.

**Limits.** A cluster that cannot reach the store leaves the same bucket as a dead one, and so does one of version 3. Guests that their keepers hold while every agent is down have no writer either.
The check is skipped for the cluster's own key, whose heartbeat says nothing about a VM that the cluster has lost.

**Tests.** `TestHeartbeatObservation`, and `TestClusterRestoreStartsNoVMUntilItsSourceHasEnded`, which replays the writes of one simulated cluster, with and without a majority, beside another.
