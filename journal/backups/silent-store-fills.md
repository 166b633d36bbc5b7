# Fills while the object store is silent

**Found by** an independent test of the core (a model). Only two disks per 10 s were copied off a leaving host.

**Cause.** A host runs two fills at a time, and each waited for the store's timeout before it asked the other replicas.

**Fix.** A fill asks the replicas first while the host already knows that the store is failing.

**Cost.** Some blocks cross a link between hosts just after the store has returned.

**Tests.** `TestFillSkipsStoreThatIsKnownToBeSilent`.
