# A test that expected no standby pack after an outage

`TestObjectsOfADeletedVMAreCollectedAlthoughEveryHostRestarts` failed once with a pack in the bucket, and was then given eleven more minutes for packs.

**The test was wrong.** An outage between the upload of a pack and its download abandons it. It names no VM, its key was never stored, and it is
collected after `PackLifetime`. With the outage aimed at a pack, the original test failed 3 of 3 runs on 6ef76d0. Unaimed it passed 60 of 60 there, and 440 of 440 later.

The test has its original assertion and limit again, and begins the outage when the guest has sent its last pack.
`TestAbandonedStandbyPackIsCollectedAtTheEndOfItsLifetime` checks both ends of the lifetime, which no test did.
