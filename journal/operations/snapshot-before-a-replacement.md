# A replacement deleted a disk that its snapshot did not have

Independent tests of fleets, of the operator's tools and of the clients (models) found three ways in which `evac apply --allow-replace` lost writes and exited with 0.

| Showed as | Cause |
|---|---|
| `replaced-TIME` lacked 445 of 600 acknowledged writes. | The snapshot was taken while the guest ran, and the guest kept writing during the upload and the allocation. |
| A new image with a smaller disk deleted all VMs of an entry at once, in spite of `update`. | A disk that could not take the image selected a new VM, which skipped the refusal of a smaller disk and the policy. Removing `image` did so without a snapshot. |
| A second replacement within one second had no snapshot. | The name had only the time, and a request for an existing name returns that snapshot, also an inherited one. |

## Fix

The order is now: allocate the new VM and release it, stop the guest, take a snapshot under an unused name, and replace at the revision of the stop. Any start or import in between changes the revision.
After a failure or an interruption the old guest boots again. A smaller disk is refused whatever else changes. With `update`, a replacement drains, the first goes alone, and the others take `max_unavailable` slots.

| Option | Why not |
|---|---|
| Stop first, without the trial allocation | A lack of capacity would reboot a guest that used to stay untouched. |
| Stop and snapshot inside `ReplaceVM`, after its allocation | A drain can last seven days and an upload minutes, but a staged VM is abandoned after seconds. The call would then fall back to creating after the deletion. |

## Cost

The VM is down for the upload of its last writes too. Each such replacement allocates twice, for which `ReplaceVM` has the field `validate_only`.

## Tests

`TestReplacementDeletesOnlyAStoppedDiskThatIsSaved`, `TestReplacementsOfAnEntryWithAPolicyDoNotOverlap` and `TestNewImageWithASmallerDiskIsRefused`.
