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
