# A new VM that hid a lost one

**Found by** an independent test of the operator's tools (a model). After the loss of all agents, `evac apply` created an empty `db`. A later restore returned only that one, and exited with 0.

**Cause.** Of several specs with one name, the listing took all but the latest for deleted. Only a marker is evidence of that.

**Fix.** It lists them all. The command restores an earlier one stopped, as `NAME-conflict-N`, and fails until it is started. It also takes a former ID.

A second test (a model) broke that twice. The previous release's command took both VMs from the one list, and started either, so the earlier ones now have a field of their own. And a restore by ID
reported `exists` beside the copy of the other VM, which it now refuses.

At cluster version 2 a record has no field for the source. The ID of the import was random and is opaque to the previous release, so it now carries a tag and 24 bits of the source's ID.
A copy by that release has neither, but is always of the latest VM of its name. A disk without a known source therefore never counts as that of an earlier VM.
Refusing every such disk was rejected: a repetition would fail for each VM that has had an import since.

A third test (a model) restored a snapshot of the copy, which erased its source, and the command then confused the two VMs. The ID now has the source at both versions, and a snapshot restore passes it on.

**Cost.** A deleted VM whose marker never reached the bucket is reported in the same way. A repetition lists the bucket again for disks without a source.
It refuses one in 32,768 copies of the previous release, whose random ID has the tag.

**Tests.** `TestNewVMDoesNotHideALostOneOfItsName`, `TestClusterRestoreReportsAnEarlierVMOfOneName`.
For restores by ID: `TestRestoreByIDRefusesTheCopyOfAnotherVMAtVersion2`, `TestRestoreOfAnEarlierVMRefusesADiskWithoutASource`, `TestCopyKeepsItsSourceThroughASnapshotRestore`.
