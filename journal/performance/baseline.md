# Baseline

The baseline is commit 1e610ff, the first that ran a drill end to end. Each row is one run of
`make build; bin/evac drill run scenarios/NAME.yaml --output-dir DIR`.

"Quiet" is a virtual machine with 32 AMD EPYC vCPUs, 125 GiB and Linux 6.18 that ran nothing else.
"Shared" is one of the same size with other work on it.

| Scenario | Machine | Result | Live | Ratio | Pause p50 / p99, ms | Latency p99, ms | Disk write p99, ms |
|---|---|---|---|---|---|---|---|
| smoke | shared, load 12 | passed | 1.00 | 0.91 | 17 / 18 | 6.6 | 20 |
| wave-cold | quiet | **failed**: pause, latency | 1.00 | 1.18 | 41 / 169 | 150 | 149 |
| full-size | quiet | passed | 1.00 | 1.16 | 30 / 43 | 30 | 44 |
| wave-cold | shared, load 120 to 220 | **failed** | 0.66 | 1.41 | 48,420 / 107,915 | 205,248 | 238,519 |
| full-size | shared, load 25 to 120 | **failed**: ratio, pause, latency | 1.00 | 2.43 | 70 / 84 | 2,926 | 624 |
| hot-writers | shared, load 25 to 120 | passed | 1.00 | 1.21 | 22 / 100 | 10 | 53 |
| missed-deadline | shared, load 25 to 75 | passed | 0.52 | | 38 / 128 | 96 | 99 |

wave-cold alone keeps 24 of 32 vCPUs busy, so it is a test of CPU cost as much as of the link. In
the quiet run the hypervisor also took 9% of the CPU time. In the shared run, final disk reads went
unanswered too, which the checker reports as durability violations; that run was not analysed further.

[performance-tuning.md](performance-tuning.md) has what changed since, and
[docs/performance.md](../../docs/performance.md) the current figures.
