# One interface in front of both disk protocols

## Problem

The new protocol must run under the whole agent before it can become the default, and the old one must later go by the deletion of whole files. The agent, the API, the
provisioner and the backups called over 30 methods of `blockstore.Store`, most of them about checkpoints and forced recovery, which the new protocol lacked at first.

## Options

| Option | Verdict |
|---|---|
| A mode inside `blockstore.Store` | Rejected. Its deletion would be an edit of every function. |
| A small interface, and a `*blockstore.Store` that is nil under the new protocol | Rejected. Each of about 20 calls would need a check, and a forgotten one is a panic. |
| A choice per disk, from its record | Rejected. Both protocols would share one engine and one capacity, and releases do not mix anyway. |
| Four interfaces in `diskservice`: disks, storage, checkpoints and recovery | Built. The compiler lists what an implementation lacks. |

The switch is the environment variable `EVAC_DISK_LOG`, 0 or 1, and its default is one constant in `diskservice`. A flag would have to be added to every launcher and script, while
the agents of development clusters, drills and tests inherit a variable. It applies to the simulation too, and CI runs the tests named
`TestDiskLog`. The simulation's check of the files before each removal reads the new copies too; it would otherwise have passed for want of any copy.

`diskservice` still takes its configuration and its usage types from `blockstore`. They move when that package goes.

## The deletion

The log became the only protocol in one step, without a release in which both could be selected: a converted disk cannot go back, so the switch would have protected nobody.
`diskservice.Service` is a struct again. Commit c0f69e63 still runs both protocols.

| What needed the first protocol | Options | Choice |
|---|---|---|
| The conversion's tests ran it to produce their input | Keep 10,500 lines as a test helper, or record its states | Fourteen recorded states, 11 MB. A state first took 4 to 12 MB, because old journal frames are encrypted and do not compress; small segments and zeroed old frames left 0.2 to 1 MB. Before the deletion, about 120 other states converted once each. |
| The engine's tests wrote batches through `Replica` | Keep that write path, or port them | They write through `Copy`. A writer of 100 lines in `legacy_writer_test.go` makes old records for the replay and the conversion. |
| The planner of recoveries had a second path, which all its unit tests took | | They take the merge. That showed that its error had lost the advice to name a checkpoint of version 2. |
| `checkpoint.pml` modelled the tail copy | | It keeps the objects, pins and recoveries. The model in `disklog` has the rest. |

`deadcode` found only 12 functions, because it takes every exported method of a type that reaches reflection for live. A search over the references between declarations found 2,200 lines in `replicastore`.
The replay of old Raft commands is in `diskrecord/legacy.go`, and that of old journal records in `replicastore/undo.go` and `apply.go`.

## What the first complete runs under the log found

| Found by | Defect |
|---|---|
| One of 527 scripted simulations hung | The report of a blocked recovery had no effect between the recovery's two commits, and each commit woke its proposer. Both protocols had that loop. |
| Seed 148 of 200 | After the loss of both manifest objects, only the blocks up to the largest disk size counted as lost in the store. The hole beyond them never closed, and the disk was reported lost beside all its blocks. My first two scenarios passed, because they read the disk before that report, or let a full replica upload it again. |
| Reading | The aimed seeds waited for tail holders and removals from the record, which the log does not have. Earlier seeds under the log therefore aimed worse than their count suggests. They now aim at `Log.Members`. |
| The successors, made as strict as their originals | The read of a block that is corrupt on every running replica waited for ever beside a failed host. It now fails after 30 s, but only if a replica has all other blocks; otherwise the disk's loss is reported. |

## Speed

The first comparison came after the deletion. The design had expected 1.6 times the rate of random writes, and tmpfs gives 1.15 at depth 32. Sequential writes of 128 KiB
have half the rate. A rebuild of 1 GiB took 2.51 to 2.52 s instead of 0.28 to 0.34 s; so constant a time suggests a timer or a rate limit before the report of completion, and not the copy. [Both were traced and fixed later](../performance/log-speed.md).
