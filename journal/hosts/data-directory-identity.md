# Identity of data directories, and evidence for removals

## Problem

Five ordinary events destroyed intact data, each reproduced with real agents:

| Event | Loss |
|---|---|
| One start before the `disks` volume was mounted | Every replica on the volume |
| One start from an old copy of the directory | The current directory, at its next start |
| A host that lost its root volume and kept `disks` | The last copy of a disk |
| A recycled host of another cluster | All 16 catalog shards |
| Another program's `standby` or `evac-data` directory | Its files |

All read absence or a mismatch as permission to delete, and nothing stored said whose it was.

## Removals

| Option | Verdict |
|---|---|
| Repair each call site | The next call site repeats the fault. |
| A file system wrapper that refuses by name | It sees a path, not the reason. |
| Typed evidence, a permit and a source analysis | Chosen. A missing reference has no type, so it cannot be expressed. |

The gate checks that evidence fits its subject and is sufficient. It cannot check that the caller read it from a
committed record; an observer in the simulation can. A text search for `Remove`, `Truncate` and the like returned more
bitmap and list operations than file operations, so the analysis uses type information. It does not see overwrites
through `WriteAt`.

## An identity at the start is not enough

The first design only compared identity files at the start. But the loss in the first event happened after it: the
running agent wrote its next manifest by path, onto the volume that had been mounted meanwhile. A refusal prevents that
for `disks`. It cannot for a late root volume, whose empty mount point is a valid new host.

| Option | Verdict |
|---|---|
| Read the identity before each create, rename and remove | Leaves a race, and a failed write kills the guests. |
| `os.Root` | It returns `os.File`, and Pebble's `vfs.File` for a descriptor is not exported. |
| Resolve paths through `/proc/self/fd` of the locked directory | Chosen. The agent keeps working on the hidden directory, so it can drain before it restarts. |

## A missing part

| Case | Decision |
|---|---|
| `disks` is empty or a dangling link | Refused. A mount point without its volume looks exactly like a formatted volume. |
| `disks` does not exist | Replaced, with an error in the log. A refusal would also withhold the host's votes: if two of three hosts lose their instance storage, no API could even report the loss. The root remembers the old directory ID, so the original is accepted if it returns. |
| A new root over `disks` of the same cluster | Taken over. It may hold last copies, and a refusal invites the operator to empty it. |

The confirmation is a file on the volume. A flag would stay in the configuration and accept the next unmounted
directory too, and a command could not run before the host has joined. The file is used once, and proves which volume was meant.

## Power loss during a start

A test clones the file system before each sync, rename and removal of `evac init` and of six kinds of start, with 0, 50
and 100% of the unsynced changes. Two of the six failed at 50%, inside Pebble: "could not open manifest file". Pebble
creates a manifest, creates its marker and removes the old marker before one sync of the directory, and does so at every
open. That relies on ordered directory entries. The Raft store now syncs the directory around the creation of a marker.

## Copies and repeated names

Gossip lets the newest process supersede an older one, so a check after joining came too late: the running host
disappeared for 8 s. Three copies that started together did not find each other at all, because each probed only the
address of the stopped original.

| Option | Verdict |
|---|---|
| Bind the directory to `/etc/machine-id` | Images copy that file too, and a volume could no longer move to another machine. |
| Gossip as a candidate first | Doubles the broadcasts when hundreds of hosts join, and needs a guessed waiting time. Not built. |
| Claim the ID and the name at seeds and cached members before gossip | Chosen. One common node orders simultaneous starts. |

The claim is not consensus, because a cluster must start after a power loss of all hosts. Two copies on different sides
of a partition both run until it ends.

## Logging and exit statuses

A write to a full pipe blocked the evacuation, and Go ends a process on SIGPIPE from descriptor 2 even if it started
with the signal ignored. `O_NONBLOCK` would also change the descriptor for every process that shares it, and does nothing
for a file on a stalled volume. Lines therefore pass through a queue of 4 MiB. The cost is that SIGKILL or a panic loses
the lines still queued. The runtime writes a panic's trace directly, so a full pipe still delays that exit; heartbeats have
stopped by then.

Go exits with status 2 on a panic, which is also the usage error, and the units did not restart after it. Daemons now
abort instead, and the units restart after every status: a configuration file can appear late, like a volume.

## Volumes that return after a refill

A host without `disks` keeps its ID and can be refilled. When the volumes of all holders then returned, their old replicas agreed with each
other, and the guest read old data. Refusing a returning volume would need an operator for the harmless case too. Raising the record's stamp
at each promotion would miss a disk that was idle until then. A replica whose fence is older than its host's addition to the set now counts
as no witness. Copies of `disks` from the same membership, restored on several holders beside current Raft stores, still went unnoticed;
see [volume snapshots](../disks/volume-snapshots.md).
