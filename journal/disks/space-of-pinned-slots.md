# An upload let a replica outgrow its disk

An independent test of the disks (a model) overwrote a disk of 256 MiB several times beside a slow object store. The uploading replica reached 408 MiB and filled its volume, and
then the next uploader did.

## Cause

A pin kept every slot that an overwrite replaced until the upload ended, even after it had read that extent. Nothing counted those slots, and their space was never returned.

## Fix

- A pin gives up a slot as soon as it has read the extent, and the space returns to the file system.
- A pin ends once it keeps more than the replica's limit of replaced slots, a sixteenth of the disk, *and* the replica uses more than its disk's size plus that limit.
  The unwritten part of a disk is already charged to `--disk`, so a pin may use it, and also a quarter of the host's free capacity. The first version lacked that quarter: an independent test (a model) then measured
  75 s instead of 40 s for the snapshot of a busy QEMU guest on nearly empty hosts, in one run each. An ended pin makes the uploader take another pass, as it does for overwritten single blocks.

## Cost

On a full host, a guest that overwrites a sixteenth of a full disk ahead of every pass delays its checkpoint, where it used to fill the volume.

## Not done

The agent still starts with a `--disk` that leaves the volume no space for the spare slots and the journal. A check of the worst case, 5/16 of small disks, would refuse volumes that work today.
A bound that is fit for a check needs spare slots that are counted per host and not per replica.

## Test

`TestPinKeepsTheReplicaWithinItsSpareSlots`.
