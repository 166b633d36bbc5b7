# A key reset on an agent that missed a rotation

**Found by** an independent test of the operator's tools (a model). After `evac keys reset` on an agent that had been down during a rotation,
the other agents still listed the lost key as trusted, and every later `evac keys retire` failed.

**Cause.** The new key took the next number that this agent knew, which the missed key already had, and it retired only the keys that it knew. The other
agents merged both histories. They kept trusting the lost key, could take it for the newest, and waited for a secret that nobody had.

**Fix.** The answer to a join token, or a verified refusal, lists all keys of the cluster. A node forgets each key that is not listed and does not descend from
a listed, trusted key (`dropForkedKeysLocked`). That also covers a rotation on an isolated node under a retired key. A rotation that the answering
node merely has not seen yet descends from a trusted key, and stays.

A number from the clock would order the keys, but leave the lost key trusted.

**Tests.** `TestResetOnNodeThatMissedRotationsReplacesAllKeys`, `TestKeyFromRotationUnderRetiredKeyIsDropped`.
