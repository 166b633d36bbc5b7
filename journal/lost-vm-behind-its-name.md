# A new VM that hid a lost one

**Found by** an independent test of the operator's tools (a model). After the loss of all agents, `evac apply` created an empty `db`. A later restore returned only that one, and exited with 0.

**Cause.** Of several specs with one name, the listing took all but the latest for deleted. Only a marker is evidence of that.

**Fix.** It lists them all. The command restores an earlier one stopped, as `NAME-conflict-N`, and fails until it is started. It also takes a former ID.

A second test (a model) broke that twice. The previous release's command took both VMs from the one list, and started either, so the earlier ones now have a field of their own. And a restore by ID
reported `exists` beside the copy of the other VM, which it now refuses. At cluster version 2 a copy names no source, so that cannot be seen.

**Cost.** A deleted VM whose marker never reached the bucket is reported in the same way.

**Tests.** `TestNewVMDoesNotHideALostOneOfItsName`, `TestClusterRestoreReportsAnEarlierVMOfOneName`.
`TestRestoreByIDRefusesTheCopyOfAnotherVMAtVersion2` shows the open `restore-by-id-at-version-2`.
