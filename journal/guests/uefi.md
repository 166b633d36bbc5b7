# UEFI as a ROM

## Problem

Some stock images boot only with UEFI. Such a disk was accepted, and its VM showed `running` with an empty console. UEFI firmware normally keeps variables in a flash device, which would be
a second writable disk: it would need its own replicas, fencing, snapshots and exports.

## Options

| Option | Verdict |
|---|---|
| Two flash devices, with the variables in a file of the host | Rejected. A restart on another host would lose them without notice, and a source and a target would both write them. |
| The variables in a reserved range of the VM's disk | Rejected. It changes the disk's layout for imports, exports and growth. |
| OVMF as a ROM (`-bios`), without persistent variables | Built. Cloud images put their loader at the fallback path and need no variable. It excludes Secure Boot. |

## Cost

The ROM is a memory block of QEMU's own, outside the memfd that the agent pre-copies, so it is part of the device state. Plain QEMU 10.0.2 with the driver's machine type and OVMF 2022.11 saved this, once each, while the firmware ran:

| Firmware | Device state, bytes | After zstd -1 | At 10 Gbit/s, computed |
|---|---|---|---|
| SeaBIOS | 238,355 | 129,053 | 0.2 ms |
| OVMF | 2,146,603 | 1,545,402 | 1.7 ms |

On a link of 1 Gbit/s that is 17 ms of the pause. Compression gains little, because OVMF is compressed already. Leaving out a ROM that both hosts have would need a change in QEMU, or a parser of its stream.

## A network boot looks like a running system

A guest counts as booted once it uses IPv4, and a rollout relies on that. OVMF has its own virtio-net driver, and would ask for a DHCP lease when its disk does not boot. The disk therefore has a boot index, which
makes OVMF connect only that device. A guest whose disk has no system ends in the UEFI shell, sends nothing, and is reported as `vm_not_booted`. test/bugs/fixed/firmware-of-stock-images.sh checks that.
