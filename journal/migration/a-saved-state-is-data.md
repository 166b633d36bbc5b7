# Intact saved states were discarded

An independent test of the moves (a model) found four ways in which a suspended VM lost its memory while its state was intact. Each came from a rule for standby copies or for ordinary starts.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| Three failed starts within 3.5 s, on a host that lacked its kernel file, restarted the VM. | Any three failed starts discarded the state, although none had read it. | Only the holder's or the loader's proof of a loss, the timeout or an operator ends it. | `TestFailedStartsDiscardNoSavedState` |
| A host completed a resumption 9 s after its notice, and the VM died at the deadline. | The resumption releases the state, and nothing looked at the notice. | A host with a deadline ends the load, and checks again before the commit. | `TestHostWithANoticeDoesNotCompleteAResumption` |
| A restart of the holder's agent lost the state on a disk that was 95% full. | Its space was admitted again like a new cache, outside the evacuation reserve. | An existing file may use the reserve. | `TestSavedStateOutlastsARestartOfItsHolderInsideTheReserve` |
| The third replica of a disk displaced the state, in a drain. | The demand for space had no rank. | Only a first or second copy's demand counts against a saved state. | `TestReplicaDisplacesAReservation` |

The first rule is in the state machine, and logs of version 4 must keep their effect. So a release now sets a field of the record that turns the old rule off. A field of the saved state was the first idea, but a move of the state replaces that.

## Cost

A state that every host's QEMU rejects now keeps its VM down until `suspend_timeout`, or until `evac vm restart`. It used to restart within seconds.

Placement still takes a host with saved states for one with caches, so a third copy may try it first and be refused.
