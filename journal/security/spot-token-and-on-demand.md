# A spot token admitted an on-demand agent

**Found by** an independent test of consensus and membership (a model): `spot-token-admits-on-demand-agent`. A spot host restarted with `--lifecycle on-demand`, and disks then counted on it as their lasting copy.

**Cause.** The token's role was checked only for a node without an identity, and an identity does not record which token has admitted it.

**Fix.** An on-demand agent is a signing node, so one without the signing keys rejoins with its token alone. The cluster refuses a spot token as it does at a first join. A role in the certificate would have needed a new format of identities.

**Cost.** Such an agent waits for a signing node, and exits without a suitable token.

**Test.** `TestSpotHostResumesAsStableOnlyWithTokenForSigningNodes`.
