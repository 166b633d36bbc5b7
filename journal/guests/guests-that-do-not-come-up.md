# Reporting a guest that does not come up

## Problem

A VM with an unbootable image was `running`, and `evac status --check` passed. With a probe, the first sign was a restart after the start timeout of 5 minutes, and the first problem came
after three of those. Without a probe there was none.

## Options

None was measured.

| Option | Result |
|---|---|
| `-boot reboot-timeout=0`, so that SeaBIOS ends QEMU and the VM is in a crash loop | It finds only a missing boot sector, not a loader that hangs, and each restart discards the console. |
| Patterns in the console's output | Each loader and initramfs has its own, and many images print nothing on the serial port. |
| A flag in the record, set at the guest's first packet | One more Raft entry for each boot, and guests that already run lack it. |
| Ask the guest by ARP until it has sent an IPv4 or ARP frame | Chosen. It needs no state, so it works after migrations and agent restarts, and it also finds a guest that has booted without a network. |

A missing boot signature is certain and common (an empty disk, or a file system without a partition table), so it is reported after 5 s instead of 2 minutes. Both times are those of
`guestcheck.Check`, which starts again while the host is overloaded. Neither restarts the guest, since the same disk would fail again.

A probe that has never passed is reported a minute after the boot, as a warning, because a slow service may still be starting. After a failed guest it is reported at once; otherwise the problem would disappear for a minute after each restart.
