# A pool terminated a running host whose instance had copied tags

**Found by** an independent test of the contracts with clouds (a model), with a mock of EC2.

**How it showed.** A failed host's volume was started on a new instance with the old one's tags. Its agent became ready with a replica, and the controller terminated the instance as one that had never joined.

**Cause.** A launch's tag counted as proof that the launch had created the instance, and so that the instance was empty. Its agent reported the former instance's ID.

**Fix.** A listing gives a new instance the state `launched` only if its launch is unanswered, lacks instances, and has none that may have joined, of which it could be a copy. Otherwise it is `unknown`, which only an operator terminates.
A field of the listing selects that, because logs are replayed. Independently, an instance at whose address gossip lists a node becomes `unknown` instead of `abandoned`, and is not reported as silent. That also covers an agent that was started by hand.

**Cost.** An instance that appears late and never joins is billed until an operator terminates it. `evac status` reports it.

**Tests.** `TestListedInstanceThatMayBeACopyIsUnknown`, `TestInstanceWithANodeIsNeitherAbandonedNorSilent`.
