# A signing node that could not sign counted as one

**Found by** an independent test of the operator's procedures (a model). One gateway was down during `evac keys rotate`, and returned after the other was lost. No token could be issued,
but `evac status --check` passed and `evac keys list` named the gateway.

**Cause.** Gossip said whether a node has any signing key. Tokens and rotations need the newest.

**Fix.** A second field says that a signing node lacks the newest key. It needs cluster version 3. The problem, the list and the choice of a signer use it, and the messages name the remedies.
Reusing the first field would have stopped the joins that such a node still admits. Letting an older key sign a rotation would [fork the keys](forked-keys.md) when the lost node returns.

**Cost.** None.

**Test.** `TestSigningNodeThatMissedRotationDoesNotCountAsIssuer`. The original case passed three times.
