# Fault tests with real processes

`test/cluster` builds the binaries and runs them in network namespaces. It asserts correctness
only: scenarios allow 30 s pauses and 60 s restarts, and every wait is for a state, not for a time.

## Decisions

- **Same connections.** `redis-cli` reconnects silently, so an absence of errors proves nothing. The
  test compares the clients' socket inodes before and after ten migrations, and reads the guest's
  per-connection `VM.SEQ` count. `redis-benchmark` has a fixed request count; it is stopped with
  SIGSTOP at a quota per migration, so that it outlasts the migrations on a fast machine too.
- **Stale gateways get traffic.** The testbed withdraws the route of a failed gateway, which would
  leave its fence untested. The test pins one client address to that gateway, and makes the old
  guest retransmit through client sockets that acknowledge nothing. With lease expiry removed from
  the gateway, the cases `Partitioned` and `ResumedInPartition` fail. The cases `Frozen` and
  `RestartedInPartition` pass with that change, so they are no evidence for the lease.
- **Planted faults need no hooks.** The drill starts its agents through a shell wrapper, which
  starts an orphan guest or passes another `--memory` than the history records. Only the expected
  promise may fail.

## Bugs found

- Every scenario without a migration failed with "max_pause_p99: the run gave no sample". The parser
  filled in the default limit, and the checker took it for a stated one. Only the checker applies
  the default now.
- The checker accepted an unjustified refusal of an initial VM. The creates could precede the first
  poll of a host, and a refusal without an earlier status is not judged. The drill now polls first.
- `redundancy_seconds` was null in a run that converged. A status poll that took 700 ms returned a
  degraded state 64 µs after the final poll. The measure now ends at the final poll.

## Limits

- SIGKILL keeps the page cache, so the restart of the whole cluster does not test `fsync`.
- A full data directory does not at once fail the Raft log of a running agent, so that path is not
  exercised. An agent does not come up while its disk is full; it does once there is space.

## Measurements

Taken on a 32-core machine with a load average of 20 to 130 from other work.

| Run | Wall time | Peak memory (sum of PSS) |
|---|---|---|
| `test/cluster`, 32 cores, 6 clusters at a time | 3 min | |
| `test/cluster`, 2 cores | 5.4 min | |
| `make demo`, 2 cores, warm build cache | 52 s | 1.2 GiB, plus 0.25 GB of files |
| `make demo`, 2 cores, empty build cache | 145 s | 1.1 GiB |
