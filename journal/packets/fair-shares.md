# One VM or client could take a gateway's shared resources

**Found by** independent tests of the network and of the clients (models), and by reading the journal against the code.

**Cause.** Each resource had a total limit, and served whoever came first.

| Resource | How it showed | Fix |
|---|---|---|
| Hold queues | A scan of 10,000 unused addresses a second raised another VM's p90 from 1.4 to 10 ms, because every retry visited 16,384 queues. 16 flooded VMs could take all 64 MiB. | Addresses of no known VM share 128 queues of 128 KiB per shard. Beyond 48 MiB, each queue gets only 16 KiB. |
| The device's queue | A packet waited behind another VM's whole backlog. | A shard that is behind drains the device into the fair queue that the other direction already had. |
| A VM's public packet rate | One flooding client left another 1 of its 100 packets. | A third of the bucket is reserved for clients below 1/32 of the rate. |
| Forwarded DNS queries, and DNS connections | Four guests with a silent resolver took all 512. One client could take all connections. | A client gets at most a third of the free slots. |
| Ports towards a VM as resolver | Each query left a socket in TIME-WAIT, which allows 470 a second. | The connection ends with a RST. |
| A VM's NAT ports | A half-closed flow kept its port for 124 minutes. So did a reset one whose last ACK had crossed the RST, which an [earlier fix](nat-timers.md) had taken for proof that the guest ignored it. | A half-closed flow gives way after 60 idle seconds, if no port is free. A RST is forgotten only when both ends have sent again. |

| Rejected | Why |
|---|---|
| Retrying only the addresses whose routes have changed | The table would need a feed of changes per shard, and a scan would still fill the queues. |
| Dropping beyond a share of each batch from the device | It would drop most of the backlog of one bulk flow after each short stall. |
| A short timeout for half-closed flows | RFC 5382 counts them as established. |

**Costs.** The first packets to a new VM can be dropped during a scan. A shard that is behind copies each packet once more. A VM can get 1.5 times its former burst.

**What remains.** A flood that fills the link, or that comes faster than a shard can read, is dropped before evac sees it. The gateway then counts as [degraded](pools-follow-service.md), and other pools leave.
A flood from many forged sources counts as many light clients.

**Tests.** `gateway/fair_shares_test.go`, `TestOneGuestCannotUseAllForwards`, `TestVMAsResolverLeavesNoSocketInTimeWait`, `TestFlowsThatOneEndHasLeftGiveUpTheirPorts`, and the script `address-scan-delays-vms`.
