# Sizes without a unit, and images without a driver

## Problem

`disk: 20480`, meant as MiB, created a disk of 20 KiB. `image` without `driver` ran the synthetic guest, which never boots the image. Both
succeeded without a message. In the other direction, `4Gi` was refused as ambiguous, and `4GB` for a QEMU guest because it is no multiple of 1 MiB.

## Options for a bare number

The manual said that a bare number is bytes, so any refusal breaks a documented use.

| Option | Assessment |
|---|---|
| Refuse below 1 MiB | libvirt states memory in KiB, so 4194304 would still become 4 MiB instead of 4 GiB. Sizes in KiB are plausible up to 2^30. |
| Refuse everywhere | An agent with `memory: 17179869184` in its configuration would not start after an upgrade, and stored driver options would stop parsing. A host with too few bytes shows at its first create. |
| Refuse for the memory and the disk of a VM | Taken. The remedy is one letter, and the message names it. The API has integers whose names end in `Bytes`. |

## Image without a driver

Defaulting to `qemu` beside an image would make `evac apply` replace every existing VM of such a manifest, because a change of the driver is
a replacement. The combination is refused instead, and `driver: process` keeps the former meaning.
