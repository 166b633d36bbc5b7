# `evac apply` missed an image that was imported again under its name

**Found by** an independent test of the clients (a model).

**How it showed.** After `image delete latest` and `image import latest`, `evac apply` exited with 0 and "Unchanged VMs". The old members ran the deleted content, and a new member the new one, without a canary.

**Cause.** Only the image's name was compared, and the API did not tell which image a VM had got.

**Fix.** `VM.image_id` is derived from the record: the image of the clone, or of the latest import. `evac apply` refuses an entry with `update` whose VMs have another image than its name now means.

| Rejected | Why |
|---|---|
| Rolling the new content out | An unchanged manifest would overwrite disks. |
| Refusing entries without `update` too | Their disks hold data. The only way on would be a new image name, which replaces that data, so they get a warning. |
| Refusing the import of a name that VMs have | It breaks the use of one name for the VMs that are created next. |

**Not covered.** A disk that was last overwritten by a snapshot, a rollback, a cluster's restore or a client has no known image, and is not reported. An import during an update is noticed only by the next `evac apply`.

**Cost.** One listing of the images per `evac apply`. The same bytes under a new ID are also refused.

**Tests.** `TestApplyReportsAnImageThatWasImportedAgain`, `TestOriginIsTheImageThatHasLastOverwrittenTheDisk`.
