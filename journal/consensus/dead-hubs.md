# Dead hubs delay a revocation

**Found by** arithmetic, in [keys-on-spot-hosts.md](../security/keys-on-spot-hosts.md). It was not seen on the real programs.

**Cause.** A node tried its hubs one by one, at 1 s for each that was silent but still alive in gossip. The loss of a zone's on-demand agents could exceed the promised 5 s.

**Fix.** A round asks one hub, then 8 at once, then 64. It thus reaches a live hub within 2 s behind up to 72 dead ones. All nodes use the same order, so they share that hub.

**Cost.** When a hub fails, each node makes eight exchanges instead of one, once.

**Test.** `TestOneRoundPassesManyDeadHubs`.
