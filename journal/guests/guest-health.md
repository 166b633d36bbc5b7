# Detecting failed guests without restarting healthy ones

## Problem

A Linux guest that panicked stayed `running` for good, and so did a stopped guest process. Any detector uses a
timeout, and evac itself pauses guests, throttles them and stalls their disks. A false restart loses memory, which is
what the product exists to keep.

## One rule for all timeouts

A check must fail for its whole timeout while nothing outside the guest held it up.

| Option | Outcome |
|---|---|
| Wall-clock timeout | Fires for every guest when a frozen host continues. |
| Count only the time in which the guest had a CPU | A starved service with a backlog still fails in the end. |
| Start again after any disturbance | Chosen. The cost: no detection on a host that stays overloaded. |

Scheduler statistics are read only while a check fails. Reading them always would take three files per thread and sample,
and the idle agent has no CPU margin (idle-cost.md).

Suspending checks while a guest is parked had a hole: a frozen guest never finishes parking, so an evacuation would hide it
behind 10 s pause attempts until the deadline. The wait for the pause therefore counts.

## Panics

| Option | Outcome |
|---|---|
| pvpanic alone | Debian builds the driver as a module, and an initramfs without it reports nothing. |
| `panic=-1` in the default command line | Misses guests that boot from disk or set `append`, and looks like a reboot. |
| ARP silence alone | Would also find hung kernels, but restarts a guest whose administrator takes the interface down. |
| Console text alone | Restarts a guest that prints an old log. |
| pvpanic, or the console's last line together with ARP silence | Chosen. The event quotes the panic. |

## Watchdog

The q35 machine always had a TCO watchdog with the action `reset`. Its clock runs while the process is throttled or frozen, so
it could already end a healthy guest. QEMU now only reports the expiry. The agent reads the guest's timeout from the
device and grants it once more under the rule above. An i6300esb was not added: as we recall QEMU's model, it disables
itself at an expiry, so one forgiven expiry would disarm it. That was not tested. That the TCO device rearms is.

## Probes

Probing through a gateway would restart every probed VM when the gateways fail, and agents have no privilege for a TUN
device. The agent therefore writes TCP segments into the guest's link. gVisor's stack was not available from the module proxy, and one
request needs about 150 lines. The first version read an HTTP body for the whole timeout, so a healthy endpoint that streams
would have raced with its own restart.

## Measurements

`go test -v -tags cluster ./test/qemu -run 'Panic|Watchdog|Probes'` on a shared 32-vCPU machine at load averages of 30 to 70.
Each figure is one run. The emulated guest takes 7 to 8 s to boot.

| Fault | New boot after | Redis answers after |
|---|---|---|
| Panic, with pvpanic | 0.2 s | 7.3 s |
| Panic, without its driver | 3.7 s | 11.7 s |
| QEMU stopped by SIGSTOP | 6.9 s | 14.3 s |
| HTTP probe gets 404 | 6.6 s | 14.1 s |
| TCP probe is refused; includes a delay of 3 s before the fault | 8.6 s | 16.2 s |
| Watchdog of 3.6 s, from its start; two runs | 8.1 s, 12.6 s | 15.3 s, 19.9 s |

A process guest with a probe timeout of 2 s ran under `SCHED_IDLE` beside 12 busy loops on one CPU. It left two client requests in a row
unanswered for 8 s each, and was not restarted. Neither was it after a freeze of 12 s, during 10 s of which the agents were frozen too.
