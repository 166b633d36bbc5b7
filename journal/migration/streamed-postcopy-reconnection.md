# A broken connection that restarted a streamed guest

**Found by** a review of the two ways to move memory (a model). With `migration=qemu`, a connection that broke during a post-copy lost the guest's memory. The default mode reconnects, also through a third host.

**Cause.** The agents copied QEMU's byte stream over one connection, and passed its end on to QEMU.

| Option | Verdict |
|---|---|
| QEMU's `migrate-recover` | Needs new descriptors in both sandboxed monitors, and more of their states in the handoff. Not built |
| No post-copy in this mode | A busy guest would miss its deadline |
| **The agents hide the break** | Chosen. Neither QEMU notices |

**Fix.** Each agent keeps the last bytes that it has written. From the pause on, the source reconnects, both ends say how much they have read, and each repeats the rest. Flow control
bounds the unread bytes, so no acknowledgements are needed. The rule that moves a stalled post-copy to a relay now applies to this mode too.

A relay turns a failure into an orderly close, so the end of a connection no longer means the end of the stream. The target refuses a reconnection instead.

**What remains.** A break in pre-copy still aborts the migration, and the guest runs on. An agent that ends in the post-copy takes bytes with it that it has read from one side and not passed on, so the VM restarts.
Only `migrate-recover` could repair that.

**Cost.** One more copy of each byte, and up to 72 MiB on the source for each such migration. It needs cluster version 3.

**Tests.** `TestPostcopyKeepsEveryByteAcrossBrokenConnectionsAndRelays`, and `TestStreamedPostcopyOutlastsACutLinkAndEndsWithItsAgent` with a Linux guest.

**A race in that test,** found by reading (a model) and not seen in a run. It took any `migrated` event that appeared after its count of them for the end of the second migration.
The event of the first migration reaches the catalog asynchronously, so a late one could pass for it. The test now requires an event of a later epoch.

## An attempt at `agent-restart-in-streamed-postcopy`

A prototype with two bare QEMU 10.0 processes, in evac's seccomp sandbox, shows that QEMU can do its part. The relay between them was closed in a post-copy, and both went to `postcopy-paused`.
`migrate-recover` and `migrate` with `resume`, on new descriptors from `getfd`, completed the migration, and 64 MiB of random memory compared equal. That was one run, without a guest system.

It was not built into the agents, because no part of it works alone:

- The driver takes `postcopy-paused` for the end of a migration.
- An adopted source completes its migration in the name of the target, so that it can resume a guest whose move was never committed. It would have to read the record first.
- Adoption has no streamed sender or receiver for either role, and the agent that stays has to tell a restart of its peer from a broken connection, after which it repeats bytes.

A mistake in the second point loses guests that survive today, in every streamed migration. The default mode continues such a post-copy.
