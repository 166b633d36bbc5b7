# Hosts that missed a key rotation

**Found by** an independent test of the operator's procedures and an audit against other projects' bugs (both models). Two hosts were down during
`evac keys rotate` and `retire`, and started with a new join token. They formed a cluster of their own, accepted the retired admin credentials and
issued new ones. A single on-demand agent with its old token ran for good with "agent started" as its only log line.

## Cause

A node used its token only if no node accepted its identity, and another outdated node does. A signing node asked nobody at its start.
Nothing could tell a node of the retirement, because every exchange needs a trusted key. The refusals were logged at debug level.

## Fix

- A token from a key that the node does not know is presented first.
- A refusal carries the entries of the cluster's keys, which hold no secret (`pki/refusal.go`). The refused node accepts them only if the server's key
  descends by signatures from one that it trusts. It then drops the retired signing key and stores that, so it needs no token to stop serving.
- A signing node asks once at its start, and exits if it is refused. Every 10 s a running node asks up to four seeds and four former members that do not answer it otherwise.
- `evac keys rotate` waits up to 5 s until every node has the key. New credentials had failed through a gateway just after it.

| Rejected | Why |
|---|---|
| Only present the token first | Two hosts without a new token would still accept the retired credentials. |
| Exit if a seed has an unknown key | The address may belong to another cluster by now. |
| A signing node waits for an answer | It must be able to start first. |

**Cost.** A signing node whose seeds and former members are silent starts 0.5 s later. The refusal uses an existing field, which older nodes ignore.
Nodes that reach no current node cannot know of the retirement.

**Tests.** `TestNewTokenIsUsedAlthoughOutdatedNodeAcceptsIdentity`, `TestNodeWithoutNewTokenLearnsRetirement`, `TestRefusalNeedsServerWithSuccessorKey`,
`TestHostsThatMissedRotationTogetherRefuseRetiredCredentials`, `TestSigningNodesThatMissedRotationRefuseToStart`, `TestEveryNodeHasNewKeyWhenRotationReturns`.
