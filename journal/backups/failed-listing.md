# Failed requests that looked like an empty bucket

**Found by** an independent audit of the store's contract (a model). An error with status 200 gave an empty table and success. Failed reads of the specs gave "the bucket has no VM".

**Cause.** The S3 client decodes any XML as a listing, and the restore dropped the errors of its reads.

**Fix.** A wrapper of the HTTP transport checks the root element, and [each unreadable spec is reported](damaged-image-index.md).

**Tests.** `TestErrorWithStatus200IsNoEmptyListing`, `TestUnreadableObjectCostsOnlyWhatItDescribes`.
