# A video device and a UUID for stock images

## Problem

A Debian 13 disk with the package `grub-cloud-amd64` stopped at "Booting `Debian GNU/Linux'" and stayed `running`. Its GRUB 2.12 selects the
terminal `gfxterm`, and the machine had no video device. The tests had booted only syslinux and `-kernel`. Guests also had no SMBIOS UUID, which kubeadm requires.

The obvious fix, `-device VGA`, has a cost. The agent pre-copies only the guest's memfd. Video memory is a RAM block of QEMU's own, so it is part of the device state, which is sent in the pause.

## Options

Plain QEMU 10.0.2 under TCG, with the driver's machine type and `x-ignore-shared`, booted that disk to its login prompt. The time is from `stop` to the end of the migration stream on a
socket pair: the median and range of nine saves, on a machine with a load average of about 250 on 32 cores.

| Device | Boots | Device state, bytes | Save, ms | Video memory outside the memfd |
|---|---|---|---|---|
| none | no | 283,982 | 3.8 (2.8 to 10.6) | 0 |
| `VGA,vgamem_mb=2` | no | 331,223 | 3.5 (2.8 to 12.1) | 2 MiB |
| `VGA,vgamem_mb=4` | yes | 557,079 | 4.9 (3.2 to 7.8) | 4 MiB |
| `VGA` | yes | 584,727 | 5.5 (4.8 to 8.6) | 16 MiB |
| `cirrus-vga` | yes | 557,563 | 3.7 (3.2 to 6.4) | 4 MiB |
| `bochs-display,vgamem=4194304` | yes | 514,742 | 3.9 (3.6 to 9.4) | 4 MiB |
| `ramfb` | yes | 284,135 | 3.1 (2.9 to 7.8) | 0 |

The guess that VGA adds its 16 MiB to every pause was wrong, because QEMU sends a page of zeros as a marker. It doubles the state of this guest, which draws only a menu. The last column is
what a guest that draws can add, though: 16 MiB take 134 ms at 1 Gbit/s (computed). The time to the login prompt was 62 to 63 s with every device that boots.

## Decision

`ramfb`. Its framebuffer is in guest memory, so pre-copy and standby copies cover it, and it adds 153 bytes whatever the guest draws. It has no VGA registers, only the video BIOS; a system
that programs those registers gets no picture, which nobody could see anyway. Guests with the option `kernel` have no boot loader, and get no video device.

The UUID is a version 5 UUID of the VM's ID.

## Guests that already run

A target must build the same machine as the source. The Boot command therefore stores `vmrecord.Hardware`, whose zero value is the earlier machine, and every later instance of that boot reads it
from the record. Two alternatives fail: the device state arrives after the target's QEMU has started, and `Platform` describes the host, so placement would have refused every host for the older guests.

## A disk in another VM

The MAC address follows from the VM's address, and cloud-init writes it into the guest's network configuration. In a VM without a cloud-init drive, cloud-init is disabled, so the
configuration of a disk from another VM matched no interface, and a stock image had none at all.

- One MAC address for all guests would work on a link with one station. But existing disks name their old address under an unchanged instance ID, and would lose their network.
- A `network-config` that matches the interface by driver needs a renderer with patterns, such as netplan, and does not help disks that are already configured. It was not tried.
- Chosen: every new VM has the drive. Its instance ID differs from that on the disk, so cloud-init writes the configuration again. A VM that has booted without the drive does not get it,
  because cloud-init would then replace its SSH host keys in an upgrade of evac.
