# An image that a restore took for its own copy

**Found by** an independent test of the operator's tools (a model), as a lead. `evac cluster restore` printed `exists` and exited with 0 for an image whose name
an unrelated image of the new cluster had. An operator who then deleted the old objects would have lost it.

**Cause.** Only the names were compared.

**Fix.** The restore compares both images block by block, and fails if they differ. A stored ID of the source would need cluster version 3, and would miss earlier restores.

**Cost.** A repeated restore reads each image from both buckets.

**Test.** `TestClusterRestoreRefusesAnotherImageOfTheSameName`.
