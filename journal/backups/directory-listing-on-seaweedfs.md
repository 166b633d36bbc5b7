# A listing of directories ended early on SeaweedFS

**Found by** the conformance test, in the first run of its directory listing against SeaweedFS. gofakes3 had passed it.

## Cause

If a request's start name is its prefix plus a slash, SeaweedFS lists only that directory (`normalizePrefixMarker` in its source). The second page for the prefix `disk` thus lacked `disk2`.
The only caller uses the first digit of an ID as the prefix, so no restore is known to have been affected.

## Fix

Later pages use the cluster's directory as their prefix, and the client stops at the first name that lacks the requested one. The test stays as it was.

**Cost.** The last page can hold up to 1,000 names that are not needed.

**Test.** `TestSeaweedFSServesAsTheObjectStore`.
