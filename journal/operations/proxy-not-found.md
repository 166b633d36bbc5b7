# A proxy's 404 that counted as a lost object

**Found by** an independent audit of the store's contract (a model). A plain "404 page not found" made a host upload a whole disk again.

**Cause.** The S3 client makes up `NoSuchKey` for every 404.

**Fix.** Only an S3 error in the reply to a read or a deletion says that an object is missing; a HEAD, which has no body, is confirmed by a GET. A reply that ignores the
range is an outage too, and one without `Content-Length` is accepted. Both had counted as damage.

**Tests.** `TestStatus404OfAProxyIsAnOutage`, `TestRangedReplyNeedsItsOffsetButNoContentLength`.
