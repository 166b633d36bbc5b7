# Lost specs that were never stored again

**Found by** an independent audit of the store's contract (a model). After the bucket was emptied, the disks were uploaded again and the status was clean, but nothing could be restored.

**Cause.** Leaders compared the specs and the list of images with their own memory, and only the setup wrote the cluster's ID.

**Fix.** All three are read back every 30 s and stored again if they differ. A failure is a problem in `evac status`.
**Cost:** by arithmetic, 200 reads per second or $7 per day at 6,000 VMs.

**Tests.** `TestMetadataInTheBucketIsRepaired`.
