// Package apiserver implements the public API on one agent. Its only state is short-lived: caches,
// and what it knows about each client connection.
//
// docs/api.md and api/evac/v1/evac.proto describe the calls. This comment has their corner cases.
//
// # Preconditions
//
// Every change of an existing VM, and ExportDisk, takes vm_id. An outdated revision is no error if the requested start,
// stop or deletion is already in effect. Drains and the steps of a rollout also increase a VM's revision. That of a host or
// of the settings increases even if a call repeats the current value. Of two simultaneous calls with one revision that set
// the same setting, one fails with ABORTED or UNAVAILABLE. With require_preconditions, a change that leaves one empty is
// INVALID_ARGUMENT; an agent that misses the announcement of that setting applies it within 30 s.
//
// An agent refuses a change with UNAVAILABLE in these cases. A connection is idle if its last response is more than 1 s
// old.
//
//   - The agent did not run for more than 1 s, and the request arrives within 1 s after that on an older connection.
//   - The first request of a connection, other than a gRPC channel, arrives more than 1 s after it opened.
//   - It lacks vm_id, is the first request of its connection, and the VM was created after that connection opened.
//   - It lacks vm_id, the VM was created after the connection's last response, and either a deleted VM had its name or the
//     call is DeleteVM, ReplaceVM or ImportDisk.
//   - It is a CreateVM on an idle connection, and a VM of that name was deleted after the last response.
//   - It lacks revision on an idle connection, and a request has changed the VM, the host or the settings since.
//   - It lacks the version of a snapshot or the ID of an image on an idle connection, and that object was created since.
//
// An UpdateVM without revision is ABORTED if the spec has changed since a GetVM on its connection in the last 30 s. No rule
// sees a read-modify-write over two connections. A change or snapshot of cluster version 2 has no stored time and counts
// from when the agent first saw it, so a call on an idle connection can be refused once for it.
//
// # Calls
//
//   - A call has 30 s. StopVM has more with a longer shutdown timeout, and RestartVM, or StartVM during a restart, that
//     timeout more. RecoverGroups has 2 minutes, or 15 with all. MigrateVM, transfers of disks and images, CreateSnapshot,
//     RestoreSnapshot and the calls about backups and retained objects have no limit.
//   - ListHosts is cached for 5 ms per host, and at most 3 s.
//   - PlanEvacuation first gives capacity to the VMs of hosts that are already leaving or silent.
//   - GetVM omits the activity if the host is degraded and needs over 0.1 s.
//   - StartVM returns when the VM has booted or has a reason to wait. A StopVM that it cancels returns the running VM.
//   - An import keeps the bytes after the image, and is refused if it ends inside a block that is lost.
//   - RemoveHost needs a quorum of the catalog shard to find that a host is down. It refuses the name of such a host, with
//     the IDs, if an earlier agent of that name went down within a day and is not removed.
//   - A change of the object store that another one overtakes is UNAVAILABLE.
//   - DeleteHostPool and TerminatePoolInstance return before the controller has terminated anything.
//   - Responses to read-only credentials have no user data.
//
// # Replacement
//
// The new VM can take the old one's memory. The call continues if its client disconnects. Of a concurrent deletion and
// replacement, only one succeeds. If the call or its agent fails after the deletion, the cluster creates the new VM about
// 20 s later, unless a CreateVM has taken the name. Until then GetVM and ListVMs show it without an address and with a
// provisional ID, DeleteVM cancels it, and other calls are FAILED_PRECONDITION. A creation that is still refused after a
// minute ends with a capacity_needed event. After a recovery of the catalog, only CreateVM creates it.
//
// # Events
//
// Events wait for an unavailable catalog shard and arrive later, with their original time. A cursor does not advance in the
// shards that a partial list lacks. A shard that has lost its history restores the last 128 events of each existing VM, and
// no others. A warning that reaches the catalog after its outcome is dropped. An api_change is also recorded for a call
// that fails after its change; a crash of the serving agent can lose it, and console input has none. The events of a pool's
// instance name its ID until it has joined.
package apiserver
