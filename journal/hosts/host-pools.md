# Host pools: a controller that can be wrong without harm

**Problem.** evac launched no host. After a wave an operator had to supply replacements, and an empty spot pool ended in stopped VMs. A controller that launches and
terminates machines can also do the two worst things to a fleet: destroy the last copy of a disk, and spend without limit. So the design puts both decisions into the catalog's
state machine, and treats the planner as untrusted.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| How does the controller learn of a notice? | Gossip; the events in the catalog; every agent pushes to all controllers; the leader asks every agent, which holds its answer back until something changes | The last. Gossip has no deadline and takes seconds. A push needs a flag in gossip and three times the messages. With the pull, a cluster without pools sends nothing. |
| What is the demand? | The sum of the hosts' used memory; the VMs of the catalog | The catalog, read every 5 s. The sum counts a VM twice while it moves, which is exactly during a wave, and misses one that waits for a host. |
| How much of a host is usable? | Free memory only where the largest VM fits; a multiple of the largest VM; the capacity less half a mean VM | The last, and the exact remainder if all VMs are equal. The first changes with every move, so a drain would cancel itself. The second halves a fleet of 230 GiB hosts because of one VM of 120 GiB. |
| What proves that an instance holds nothing? | Its silence; the signing node asks the catalog before it issues an identity; the new agent commits its join before its first gossip | The last. Gateways sign too, and have no catalog. The token names its launch, so an image cannot forget the step. The price: the token alone still admits a node until it expires. |
| How does a lease expire? | By a time in the command; by a successor that sees no renewal for 5 s on its own clock | The second, which compares no clocks. Its epoch is random, because a rebuilt catalog would repeat a counter. |
| Where does the AWS SDK go? | Into `evac`; into a program of its own behind a build tag | Its own program. Compiling the EC2 client took 101 CPU-seconds and 1.5 GB, which every test build would pay, and pool hosts would carry a cloud client that they must not use. |

**A rebuilt catalog forgets joins.** A surviving replica can show `launched` for an instance whose join only the lost majority had. The join timeout would then terminate a host with data.
So a new generation turns such instances into `unknown`, drops all launches, and launches nothing before the next listing. The property test of the state machine returns it to arbitrary earlier states.

**A throttled retry is no failure.** If the first attempt launched and its answer was lost, "no instances" would free the limits for machines that exist. Only a final answer ends a launch.

## Wrong guesses

- *Bytes are enough.* The first simulation of a pool's deletion drained down to one host, because one had room for three replicas' bytes. Two disks were left with one copy each outside draining hosts. The balance now also counts hosts that can hold a replica.
- *Launching in the emptiest zone keeps the zones even.* The replacement of a recommended host must avoid its offering, so with one instance type it emptied a zone for good, and disks stayed in two. A zone without a host now gets one.

## Measurements

In the simulation, the request followed one notice after 124 ms, and 40 simultaneous notices after 183 ms, in six calls. Up to 200 ms of that are the check for a notice and the wait for the rest of a wave.
An agent's poll of its cloud comes before this.

One run of the drill `host-pools-short`, on 32 cores at a load above 140: 13 notices, 40 s without spot capacity, and a controller that crashed during a launch. All 43 moves off revoked hosts
were live, and the checker found no violation. **The run failed its limit for the pause,** with 212 ms at p99 instead of 200, which the report calls inconclusive because the machine was saturated.
Three hosts were revoked within 6 s while spot was empty, one more than the headroom. On-demand hosts were requested 0.1 s after the third notice, and that host's VMs had left after 6.2 s.

One run of the half-hour drill `host-pools`, on the same busy machine: 33 notices for a fleet of five hosts, five minutes without spot capacity, and a crashed controller. All 105 moves off revoked hosts were live, with
a pause of 83 ms at p99. A launch request followed each notice within 1 s. At most 9 of the permitted 14 instances ran, the five terminated hosts held nothing, and the pool ended on five spot hosts.
**The verdict was still a failure:** no probe covered the cutovers of two of 170 migrations. Each was the first move of a drain that the controller had started. The drill starts probes ahead of its own
notices, but learns of such a drain only by polling. [A failpoint](../testing/probing-every-cutover.md) now closes that gap.

That verdict required no notice, no fallback and no particular size, and one request could answer any number of notices. It now has an expectation for each. These later runs had a saturated machine too:

| Drill | Notices | Slowest request | Live moves | Pause p99 | Instances: peak, terminated, final | Verdict |
|---|---|---|---|---|---|---|
| `host-pools` at ea3eb67f | 31 | 419 ms | 98 of 98 | 53 ms | 10, 5, 5 | Passed; every VM moved at least 12 times |
| `host-pools` at 39a6b1be | 31 | 831 ms | 94 of 94 | **715 ms** | 9, 5, 5 | **Failed** the limit of the pause, and nothing else |
| `host-pools` at 5ff9ffa5 | 30 | 852 ms | 95 of 95 | 69 ms | 9, 5, 5 | Passed, on a machine without idle time for half of the run |
| `host-pools-wave` | 40 at once | 446 ms | 11 of 11 | 43 ms | 88, 0, 48 | **Failed:** the testbed erased one host twice at once, which is fixed |
| The same at 5ff9ffa5 | 40 at once | 241 ms | 11 of 11 | | 88, 0, 48 | Passed |

The longest pauses of the second run fell into minutes in which the machine's load was 500. Commits took 495 ms at p99 against 29 ms, and the drill's own clients ran late. No agent logged a pause of 200 ms.

Three seeds of the simulated half hour passed, and took 8 to 9 minutes each on that machine. When they ran, the test did not yet check that a reclaimed host ends without guests.

[The fleet's cost](../performance/cost-of-the-fleet.md) has its own entry.

## Hosts with another platform

A guest under KVM cannot move to another CPU vendor or TSC frequency, so such a host is headroom only on paper. The planner takes the platform whose guests have the most CPUs as the pool's.

| Option | Assessment |
|---|---|
| Store the first host's platform, and retire every host that differs | The design's rule. After a new image with another firmware, the pool would retire each replacement and run out of hosts. |
| A balance for each platform | It pays for the headroom of a wave once per platform. |
| **Replace the host and avoid its type, unless a host of that type is compatible** | Chosen. The type remains a last resort, because a restart loses less than a VM without a host. The drained instance's record remembers it for a day. |

Only the planner's table test covers this, because KVM guests do not boot on the test machine.

## Not built

Limits count instances, whatever their size. The planner does not count the disk space of standby copies. The votes of shard 0 prefer on-demand hosts, but nothing forces three of them onto the controllers.
