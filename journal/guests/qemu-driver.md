# The QEMU driver: meeting the pause contract with an unmodified QEMU

## Problem

`driver.Instance` promises things that QEMU does not offer: a userfaultfd for its address space, a
pause that does not wait for the disk, and a pause that loses no packet. All figures are for QEMU
10.0.2 under TCG on a shared, overloaded machine. KVM was never run.

## A userfaultfd inside QEMU

| Option | Outcome |
|---|---|
| `LD_PRELOAD` shim | Worked in a prototype. It needs a C compiler and a shared object in the release. |
| A launcher that creates the descriptor and executes QEMU | Cannot work: a userfaultfd belongs to an address space, and `exec` replaces that. |
| **Inject one system call with `ptrace` at the `exec` stop, then `pidfd_getfd`** | Chosen. About 80 lines of Go, and the tracer detaches before QEMU's first instruction. |

The descriptor is not `UFFD_USER_MODE_ONLY`, because QEMU reads NBD replies straight into guest
memory; in a post-copy such a read would fail with `EFAULT`. The price is root or a sysctl.

Tracking starts after QEMU has built its machine, so `Start` checks that the memfd still has no data.

## A pause while the disk is stalled

QEMU's `stop` drains the block layer. A disk that waits for a replica's removal would extend the
pause by seconds, and a disk without a quorum for ever.

| Option | Outcome |
|---|---|
| Wait with a timeout, and abort the migration | The guest is already stopped, and a VM with a stalled disk could never leave. |
| `werror=stop`, and fail pending requests | virtio-blk saves failed requests in its state and repeats them. But a real error, such as a lost block, would stop the guest for good. |
| **`werror=enospc,rerror=enospc`, and fail pending requests with ENOSPC** | Chosen. ENOSPC means "save and repeat", and EIO reaches the guest. |

With a write stalled, `Pause` takes 6 to 14 ms, as it does otherwise. The disk geometry is given
on the command line, because QEMU otherwise guesses it from sector 0, which a target cannot read
before the commit. `write-cache=off` spares the guest flushes that would have nothing to do.

## No packet lost

A lost TCP segment turns a pause of 25 ms into a gap of over 200 ms. At a stop, QEMU discards the frame
that waits for a receive buffer, and then reads one more. With a stream socket it could hold many.

The link is therefore a datagram socket pair of which the agent keeps both ends. It writes two filler
frames before the stop, afterwards takes back what is unread, and puts those frames and the two
before them into the device state. The two are the fillers, unless the guest's ring is full ([repeated-frames.md](../packets/repeated-frames.md)). Reading the virtqueue index
through QMP would be exact, but breaks on filtered frames and device resets.

**Wrong guess.** The first test used ping, and lost 80 to 663 of some thousand replies. The guest's
counters showed that every request had arrived, and that `OutErrors` equalled the loss in four of
four runs: Linux drops echo replies when its ICMP socket is full. The test now uses a UDP echo, and
still requires a reply to every datagram.

## Import and export

A transfer could have been an owner of the VM, with placement, liveness and eviction. It is instead an
epoch without an owner (`ClaimDisk`), under which the agent that serves the call attaches the disk. The
next start has a higher epoch and fences it, so a client that disappears leaves nothing to clean up.
The price is that `evac vm start` interrupts an import instead of being refused.
