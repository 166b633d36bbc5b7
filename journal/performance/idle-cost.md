# Idle cost: wake-ups, not work

## Problem

An agent with 135 Raft replicas and 15 idle VMs must use less than 2% of a core, and idle groups
must send no Raft messages. The first measurement of a whole agent gave 2.8%.

## Method

A real cluster with 15 VMs per host and 12 gateways, so that every agent is a sample:

    evac dev up --hosts 200 --gateways 12 --memory 80MiB --disk 4GiB --link 97656250bit
    evac dev exec -- sh -c 'seq 3000 | xargs -P 12 -I{} evac vm create vm-{} --memory 4MiB --disk 16MiB \
        --option zero=0.5 --option random=0.5 --option compressible=0'
    go run ./test/resourcesampler -interval 60s -count 2 /var/tmp/evac-dev-0

The figure is the agent's CPU clock, without its guests. Standby copies were on. It includes one
metrics scrape, and the kernel's work to carry a sent packet through the virtual links to its
receiver. The machine was a 32-vCPU virtual machine with a load average of 50 to 400 from other
work, and the same code varied by 0.15 points between runs. Each change was therefore compared
inside one run of 100 hosts, with a temporary build that enabled it on 15 to 50 of them.

## Result

| Hosts | Heartbeat peers | Median | Highest agent | Raft messages in 60 s |
|---|---|---|---|---|
| 25 (without the last change below) | 24 | 1.26% | 1.31% | 0 |
| 100 | 78 | 1.47% | 1.56% | 0 |
| 200 | 126 | 1.80% | 1.98% | 0 |

A peer costs about 0.007 points. In simulation an agent has about 140 peers at 400 hosts and 160 at
1,000, which **extrapolates to 1.9% and 2.05%**. Neither was measured. Placement has since bounded the
peers at about 67 ([simulated-scale.md](simulated-scale.md)). With that, and with the gateways' heartbeats in slots
(commit 2ec75f8 with 22a326c), three clusters of 100 hosts, each on its own 8-core machine, had medians of 1.61, 1.72 and 1.82%, a highest
agent of 1.99% and no Raft message. The machines differ from those of the table. Large guests add their scans,
see below. The budget is met at the measured sizes, with no margin beyond them.

A gateway is not idle in this sense: it uses 0.04% per agent, or 8.6% with 200 agents.

## Changes

| Change | Without | With |
|---|---|---|
| `GOMAXPROCS` 4 instead of 32, alone | 2.89% | 2.65% |
| Raw system calls for small socket transfers, alone | 2.89% | 2.54% |
| All memory scans in one wake-up, alone | 2.89% | 2.55% |
| These three | 2.89% | 2.08% |
| Then: TCP acknowledgment checks in one wake-up | 1.92% | 1.78% |
| Then: no 100 ms compaction ticker in Pebble | 1.70% | 1.58% |
| Then: standby renewals, replica audits and gossip maintenance on the heartbeat tick | 1.62% | 1.47% |

An isolated wake-up costs about 0.1 ms here, far more than the work that it does. Ten per second are
0.1%.

The Go runtime's monitor thread took 28% of the first profile. Every ordinary system call wakes it,
and it then polls at 20 us. The sockets are non-blocking, so raw calls are safe for them.

Pebble exports its scheduler without the ticker only under a name that ends in `ForTest`. With a
limit of one compaction the ticker has nothing to do. `TestStoreCompactsWithoutPeriodicScheduling`
guards that assumption against upgrades.

## Scans of large guests

The scan interval assumed 2 ns per page. With cold caches a page costs about 10 ns. One agent with
four idle guests of 4 GiB, 30% populated, and no peers used 2.44%; 0.78% with a fourfold interval
for idle guests; and 0.54% with an interval that doubles after each idle scan, to at most 16 times
or one minute. The price is that the profile of a large guest that has been idle can be a minute
old. Migrations scan for themselves. By calculation, 15 idle guests of 10 GiB add 0.7%, which would
exceed the budget in a fleet of 200 hosts or more.

## What did not help

- Taking the UDP socket out of the runtime's poller, behind a private epoll instance: 1.95% against
  1.92%. Polling it every 4 ms during a burst: also 1.95%. Both were removed. Heartbeats already
  arrive in bursts; the scattered timers were the cost.
- `GOMAXPROCS` 2 saves another 0.1 points, but evacuations need the processors.

## What remains

Goroutine scheduling is 28%, sending heartbeats 17%, the gateways' route heartbeats about 17% and
the monitor thread 11%. The next step would be fewer peers. Half of them exist only because a VM's
owner is usually not one of its voters.
