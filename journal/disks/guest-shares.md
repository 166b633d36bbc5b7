# Guests' shares of the link, and room for large VMs

## One guest took the link

Guest traffic had strict priority and no pacing. One VM that wrote its disk sequentially left migrations the 1% floor, so all four
VMs of its host missed a notice of 30 s, while `host plan` showed 25 s of slack.

| Option | Outcome |
|---|---|
| Migrations outrank guests under a notice | Not built. Every guest would stall for the whole evacuation. |
| Throttle the heavy guest's processor | Not built. A few requests in flight fill a link, and the writer may be on another host. |
| Pace the transport's guest class | Not built. Its connections carry all guests, so light ones would wait behind the heavy one. |
| **Fluid fair queueing where requests enter** | Chosen. It needs no goroutine, and a flow below its share never waits. |

The guests leave the remaining bytes divided by the time until 75% of the notice. A fraction of the *remaining* time would never
finish early: the rate falls as fast as the bytes do. They always leave a quarter, which also covers drains and requested moves.
The same case now takes 17.6 s, of 16.6 projected. With a flood of replies instead, it takes 16.4 s, and that guest falls from 7,400 to 5,200 requests a second.

Writers on other hosts can fill a target's downlink. A lease therefore carries the rate that its deadline needs, and the target
delays their acknowledgements.

### Wrong guesses

- **The configured rate is not the link's rate.** The first version held guests to `--link`. A drill lifts its caps while it seeds, and the
  seeding of `filled-disks` had not ended after 290 s. Burstable instances would have lost in the same way. The guests' rate now grows while
  probes show no queue, and that seeding ends within a minute.
- **A large write left its debt to the next one,** which waited 3.4 s in a simulation. It now returns when its own share has passed.
- **Charging remote writes in quiet times** gained nothing, since their own host paces them. Replicas now do it only beside bulk transfers.

Packets *to* a guest are not limited. A flood from clients can still fill a downlink; the lease then offers little, and sources prefer other targets.

## Fragmented memory

Nine hosts each had 12 GiB free, and a VM of 16 GiB was lost. The search that fails already has every host's load. It now finds
the host whose smaller VMs fit elsewhere and asks it to move them. That host reserves room for all of them before it moves any, and
its ledger keeps what becomes free. Only smaller VMs move, so no relocation needs another.

Letting the source drive those migrations was rejected, because a restart after a crash has no source. A larger reserve would cost
capacity all the time, and still fail for a larger VM.
