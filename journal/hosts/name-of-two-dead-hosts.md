# A removal that left a host of that name valid

**Found by** a model, as a lead that a test then showed. Two hosts had one name in turn, and both crashed. `evac host remove NAME` exited with 0 and removed
the later one, also when it was repeated. The earlier one could still rejoin.

**Cause.** The list of hosts has one entry per name.

**Fix.** The call looks for `host_down` events of other agents with the name in the last day, after which an identity expires. If one of those is not removed, it refuses and lists
the IDs. Removing all of them would bar a data directory that the operator may not know of.

At first it also looked for a released host, whose removal then needed the catalog's quorum. An independent test (a model) found that. A host that answers is now the one that its name denotes.

**Tests.** `TestNameOfTwoDeadHostsRemovesNeither`, `TestReleasedHostIsRemovedByNameWithoutTheCatalog`.
