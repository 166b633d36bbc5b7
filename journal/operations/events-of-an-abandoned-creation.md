# An abandoned creation had no `deleted` event

**Found by** an independent check of client histories (a model), during a wave on an overloaded machine.

**Symptom.** `CreateVM` failed with `unavailable`. The history had `created` and `started` for that VM, which was gone, and no `deleted`.

**Cause.** The VM's leader publishes events before the creation is activated. An abandoned creation can lose its groups before they publish the deletion, and the catalog supplied that event only for an active entry.

**Fix.** It does so for every entry with a published event. The command has a field for that, from cluster version 3 on, so that all replicas apply it alike.

**Cost.** None. **Test.** `TestRemovalOfAbandonedCreationEndsItsPublishedEvents`.
