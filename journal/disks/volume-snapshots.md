# Snapshots of the disk volume on several holders

## Problem

Two restarted replicas that agree verify each other. An operator who restores last night's snapshots of `disks` on all
hosts produces exactly that. The disk group cannot object, because it learns a stamp only when the replica set changes.
In the simulation, with snapshots on two or three holders and a crash of the VM's host, the guest booted and read old
blocks in all four runs.

## Options

None of the costs below was measured.

| Option | Verdict |
|---|---|
| A start counter in the identity of each part | Misses a snapshot that was taken during the agent's last run, which is the usual one. |
| The writer commits its stamp to the disk group periodically | Also covers whole data directories, but every disk with writes keeps its group awake: five syncs per disk and period. |
| Each write also syncs its stamp to the Raft store | Exact, but puts a second device on the write path. |
| Each host saves the progress of all its replicas in `raft`, in the background | Chosen. At most one file replacement per host and second, none while idle, and one at exit. |

The first write after a quiet second is recorded at once. Under load the file lags by a second and the time of its own sync.

## Details

- The acknowledged stamp that a replica knows trails its progress by a batch, so it misses a snapshot that lacks only
  the last write. A replica is therefore compared with its own recorded *progress*.
- That progress may include a batch that was never acknowledged, so it says nothing about other replicas. They are compared
  with the recorded *acknowledged* stamp, which exposes a peer whose `raft` was restored too.
- An entry is lowered only for a verified replica, and is kept while its replica is absent. Otherwise the second start
  on a snapshot would pass.
- The agent is not refused. One snapshot is refilled from the other holders, and its votes are needed for that.
- If all copies are snapshots, `evac vm recover` accepts them. Treating them as copies that are known to be old would
  leave an operator who has lost the volumes with no way to read the backup.

The first version of the test put back the whole directories afterwards. That rolled back three of five Raft stores,
and one catalog shard elected no leader within two minutes. It now puts back only `disks`.
