# Review of adoption, keys and three small changes

A second reader looked for data loss, wrong memory, two acting instances, lost quorum and lockout. Unless a row says otherwise, its test failed before the fix.

## Faults

| Fault | Fix | Test |
|---|---|---|
| A signing node that was down for a day while another ran, or a restored backup, issued itself a certificate by its old signing clock. All refused it, so it could not learn the time. Only a valid join token helped. | Running identities do not expire. | `TestSigningNodeReturnsAfterDaysWithoutToken` |
| A signing node that was cut off for a day advanced the clock alone. Its first contact then expired every host. | The same. | `TestRunningHostsOutlastIsolationOfSigningNode` |
| A host with an expired identity never tried its token while any other host still answered. | It does after 10 s without a renewal. | `TestHostWithExpiredIdentityUsesTokenAlthoughAnotherHostAnswers` |
| Hosts keep the API certificate that ends last. One from a clock more than 12 h ahead was not yet valid for clients. | Certificates are valid from 1970 on. | `TestAPICertificateOfFastClockIsValidAtOnce` |
| An unreleased host that outlived its deadline, or whose deadline was postponed, stayed without a stored identity beside its guests. | It gets one again, at the latest a minute after the deadline. | `TestUnreleasedHostRegainsIdentityWhenItOutlivesDeadline` |
| A failover timeout longer than the life of the VM's voters never expired: 3 minutes had not after 10. | The start of the silence is committed. | `TestFailoverTimeoutExpiresWhileVotersAreReplaced` |
| A host was `released` with replica files that its manifest had lost, before three other copies were verified. | They delay the release. | `TestHostIsNotReleasedWithQuarantinedReplica` |
| A QEMU with `migration=qemu` could trace the agent, which was a documented limit. | Only a target keeps the capability, and a seccomp filter denies the calls. | `TestStreamTargetCreatesUserfaultfdButCannotTrace`, written with the fix |

Expiry exists for discarded volumes. A running identity lies in memory beside secrets that never expire, so its expiry protected nothing.
Issuing by the later of the wall clock and the signing clock would have fixed only the first row. Advancing the clock only during contact with a spot
host would have left the identities of an abandoned fleet valid for good.

QEMU's capability cannot simply go: the target creates its own userfaultfd, from `/dev/userfaultfd`, which only root may open, or by the system call.
Dropping it after the arrival would mean injecting a call into each of its threads.

## Read without a finding

| Suspicion | Why it does not hold |
|---|---|
| A missing bit is cleared too early | Only `markPresentLocked` clears one, after the store and before the mapping. After the handoff, patches also pass through `InstallPages`. |
| A post-copy target that moves onward is adopted as a source with missing pages | The onward move waits in `OutgoingAwaitingArrival` before its pause. |
| A resumed sender supplies other memory | It needs the record's `PageSource` and the epoch in the guest's words. `installMu` excludes the frames of the replaced session. |
| A write of the dead agent lands after a repeated one | The new attachment raises `AttachCount`, and fences or removes every replica before it serves. A late `Attach` fails its compare-and-swap. |
| A late command of the dead agent acts under the reused `Owner` | A late `BeginMigration` has no sender and is aborted. A late `Boot` finds its guest ended. |
| A standby copy is trusted after an adoption | Every stored page counts as dirty, and a target verifies by hash. |
| A keeper of another directory or binary | Its name is the host ID. After a version mismatch the guests stay disconnected, and end within a minute. |
| A rotation loses the object store's key | Retired secrets are kept, and travel with every key entry. |
| A released directory can still send | `TestCopyOfReleasedHostGrantsNothing` now makes a call and sends datagrams, each beside a control that is answered. |

The confirmation of voters before a group shrinks, the wait for a lagging replica and the charge for orphans were read without a finding.
The small-fleet comparison is weaker than its first version, as [its entry](../performance/simulated-scale.md) says: no default test checks the busiest host.

## The operator in the random simulation

The [claim](../disks/former-copies.md#a-single-lagging-replica) holds for the present format, if a whole data directory may be rolled back: the witness goes back with it.
The step cannot hide a lost write, because the oracle still expects each one. It could hide a disk that was reported lost although its lagging
replica had never restarted, which the guarantee does not excuse. It now requires that restart. It still does not check that the writer had crashed, nor
that no rebuilding replica has the batch intact.

## Open

- A host whose notice is canceled while no signing node runs has no stored identity until one returns.
- A replica's description is not synced at its creation. After a power loss within a second of the creation, together with the loss of all three
  manifests, `evac vm recover` found no copy in one of eight simulated runs.
