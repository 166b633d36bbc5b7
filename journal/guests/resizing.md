# Changing the resources of a VM

Before, `apply` deleted a VM with its disk for any change of memory, options or disk size.

## Which spec a record holds

About forty places read `Record.Spec.MemoryBytes` as the size of the running guest. Making `Spec` the desired state would have made
each of them wrong between an update and a restart, so `Spec` stays what runs and `NextSpec` holds the rest. The API shows the desired
spec, or a read-modify-write would undo a pending change.

A failover does not apply `NextSpec`. Otherwise a wave would try an untested kernel, or need more memory, on many VMs at once.

A restart as a stop and a start by the client leaves the VM down if the client dies between them. It is one command instead: a stop with a
flag that the removal of the owner turns into a start. The supervisor needed no change. The command names the boot ID, so a repeated
proposal cannot restart the next guest.

## Disk growth

| Option | Verdict |
|---|---|
| Rebuild each replica at the new size | Copies the whole disk three times, and needs room for both. |
| Grow the replicas, then commit | A refusal by the third host leaves two replicas larger than the record for good. |
| Lay out every index file for 8 TiB | 1 GiB of offsets per replica, which the in-memory file system of the tests would allocate. |
| **Reserve, commit, and let replicas follow** | One durable step. |

New blocks were never written, so a replica can take a larger size in memory at any time, even a read-only one. Each later journal record
has the size, so data is never durable beyond it. Sizes travel with records, writes and surveys, which also covers former copies, rollbacks and a forced
recovery that loses the growth. Table chunks beyond the first size are in an extra file, so no existing byte moves.

Three assumptions of a fixed size were found by reading, not by a failure:

- A salvage computed the position of the description from the disk's size. It now searches for it, and so accepts a copy of any size.
- A backed replica marks the extents of the tail absent and fetches them, also beyond the end of an older checkpoint.
- An upload plans before it pins. A growth in between would have indexed past the plan; the pass is now repeated.

## CPUs

CPU time degrades gradually and memory does not, so the overcommit ratio refuses only creations. The ratio of 8 is a guess between the
defaults of OpenStack (4) and KubeVirt (10), both from memory; nothing was measured. The platform of a guest is stored with its boot, so the ledger of the target
decides, whichever path chose it. The QEMU version is only advertised, because the machine type is fixed. The KVM part, vendor and TSC frequency,
has never run.

The feature list of the psABI was a wrong guess for `x86-64-v3`: Linux 6.1 hung at its FPU setup under plain QEMU 10.0 with TCG, until `xsaveopt` was added.
`x86-64-v4` has never booted.

## The cloud-init drive

A guest may read the drive across a migration, so each host must produce the same bytes. Forty lines write an ISO 9660 volume without
timestamps into a memfd. No library was tried.

## Ten Debian VMs

One run of `TestDebianFleet` under TCG, with six agents and their data in memory on one busy 32-core machine:

| Step | Time |
|---|---|
| Import of a 136 MiB qcow2 image | 7.0 s |
| `apply`: ten creations; ten growths | 0.25 s; 0.10 s |
| First boot, until PostgreSQL acknowledges rows | 82 s |
| Rolling restart in two batches | 106 s |
| Four VMs leave two revoked hosts | 0.5 s |
| Snapshot, restore and boot | 71 s |

The boots are emulation. The hosts were released only 5 s before their deadline, because four hosts remained for the five voters of the catalog.
