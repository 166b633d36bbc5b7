# A damaged list of images that blocked every restore

**Found by** an independent test of the backups (a model). Two overwritten bytes of `images/index` failed the restore of every VM.

**Cause.** The listing was all or nothing, and also required the object `cluster`.

**Fix.** The listing returns an error per spec and one for the images, and the command prints a failed row for each. `cluster` only tells an empty bucket from a wrong URL.

**Tests.** `TestUnreadableObjectCostsOnlyWhatItDescribes`.
