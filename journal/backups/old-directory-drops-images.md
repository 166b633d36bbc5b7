# An old directory that emptied the list of images

**Found by** an independent test of the operator's procedures (a model). After the loss of a cluster, its signing node's backup ran alone for 10 s. The restore then succeeded without any image.
An `evac recover` after the loss of all agents had the same effect.

**Cause.** The leader of the settings replaced the bucket's list by its own whenever they differed.

**Fix.** An image leaves the list only on evidence: the cluster's entry says that it is deleted, its manifest is gone, or a later image has its name. A revision in the list
was rejected: it is a new field, and a recovered catalog starts its revisions again.

**Cost.** One get per 30 s for each image that only the bucket knows.

**Tests.** `TestOldDirectoryOfASoleVoterKeepsLaterImagesListed`.
