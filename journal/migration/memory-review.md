# Review of the memory paths, restarts and the power button

The question was whether the changes since 9dafc5a can corrupt or leak guest memory, weaken encryption, or leave a VM down.

## Faults, each shown by a failing test first

| Fault | Test | Fix |
|---|---|---|
| `GetVM` and `ListVMs` gave user data to read-only credentials. | `TestOnlyAdminReadsUserData`, which finds every read-only call with a spec from the descriptors | The interceptor clears it. |
| A warned guest that powered off stayed stopped after a move, and also after a mere withdrawal of the warning. The design had considered only the races with a commit and an agent's restart; the real window was the guest's whole shutdown. | `TestWarnedGuestRestartsAfterItsPowerOff` | `ExpectShutdown` puts the warning into the VM's record, which interprets the release. |
| A guest could not move after its power button was pressed. | `TestGuestMovesAfterItsPowerButtonWasPressed` | It moves, after all other VMs. |
| A label change or one failed start applied pending resources in a failover, although they may fit nowhere. | `TestFailoverKeepsResourcesThroughALabelChangeAndAFailedStart` | Only a change of resources, or three failed starts, applies them. |

The warning could also have travelled in the keeper's words and beside the handoff. That needs two mechanisms, and the second may be lost. The record costs one
commit per guest that is at risk, and none for the others. The commit is keyed by the boot, not the epoch, so it may follow a migration's commit. The warning does not wait for it,
because a host without a quorum must still warn. An agent that is killed between the two, whose guest also acts on the warning, can still leave the VM stopped.

A move does not save the memory of a guest that obeys the button. It saves one that ignores it, and lets a slow one finish its shutdown. Simply making it movable would have let
it take the link from a healthy VM, hence the lowest priority. It gets no speculative pre-copy either, whose throttle would slow the shutdown.

## Checked without a finding

- **Verification.** Both ends hash the live page during the move, under the sender's random seed; no hash is cached. A mapping is read only for populated pages that are not missing.
  Acknowledgements are checked against the span's length. The tests of untracked writes, damaged copies, aborted moves and evictions pass; the last three use simulated regions in package standby.
- **Pooled buffers.** An upload's buffers hold other guests' plaintext, and a whole-block write stores the entire buffer. No test covered the new reuse of a block's image.
  `TestWritesThroughImagesLeakNoBufferAndKeepOtherPages` does, with outdated images and exhausted versions, and found nothing. It fails if either the clearing or the version check is removed. `VisitPages` gives zeros for holes, so no signature describes a stale buffer.
- **Packs.** Each has its own random key, so the zero counter repeats no keystream. The key travels only on the encrypted stream, and the store authenticates the object. Unconfirmed pages return to their sets.
- **Many sealers.** Each session has a random 64-bit number in its key's derivation and its own atomic counter. A socket has one opener for all queues, so the channel byte, which is not
  authenticated, cannot bypass the replay window. Package record changed only in tests.
- **`TestTargetAdoptsResidentCopyWithoutItsDisk`.** The added wait precedes the disk's failure, and the assertions are the same.
- **`TestColdReplicaIsFallbackOnlyWhileNearlyCurrent`** passed 83 of 83 runs. The reported failure has the message of the version before 9a54b95, which required that no guest has a fallback.
  That commit allows a third of them, because each estimate comes from eight pages. The test is thus weaker, and the noise remains. It affects only the order of reservations.
  A later attempt to restore the original assertion passed 10 runs and then failed 7 of 40.
  At that instant the remote replicas of 18 guests lacked an estimated 0.21 to 0.38 of the memory, 0.30 on average, and the threshold was about 0.22. The assertion thus failed on sampling error.
  `TestDecayedColdReplicaIsNoFallbackGivenLargeSample` restores it after further probes. The product's samples are unchanged.
  With four probes of 64 pages it passed 40 runs, and later failed 5 of 366. It now probes every stale page of both replicas. In 233 runs the remote one lacked at least 0.122 more of the memory, and the threshold is 0.1.
- **The changed `apply` and salvage tests** follow documented changes: resources no longer replace a VM, and a copy may be smaller than its grown disk. Refusal without `--allow-replace` is still tested.
- **A host that still probes QEMU** is accepted since c8ec680. `Start` waits for the probe, and the supervisor compares the platforms before any page arrives.

## Open

- A guest's crash or reboot applies pending resources unchecked, as documented. If they fit on no host, the VM waits until the operator corrects them.
- User data is plaintext in the Raft stores.
