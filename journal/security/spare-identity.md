# A ready host without a stored identity

**Found by** a review ([review-of-adoption-and-keys.md](review-of-adoption-and-keys.md)), and shown by an independent test (a model). A notice was canceled after the release, while
no signing node ran. The host took a VM, and the next restart of its agent cost that VM its memory.

**Cause.** The release revokes the stored identity, and only a signing node could certify the next.

**Fix.** A host has a spare identity certified in advance, keeps it in memory, and stores it when the release ends. If it has none left, it is a
last resort for placement until a signing node returns.

| Rejected | Why |
|---|---|
| Store the running identity | It never expires, and its revocation would cut off the process. |
| Do not revoke without a signing node | An earlier copy of the volume would stay valid. |
| Only cordon the host | A cluster that can admit no host would also lose this one. |

**Cost.** One more certificate per host and renewal. No format changes: an older signing node certifies the spare in the next exchange.

**Tests.** `TestEndOfNoticeRestoresIdentityWithoutSigningNode`, `TestHostWithoutIdentityIsCordonedUntilSigningNodeReturns`.
