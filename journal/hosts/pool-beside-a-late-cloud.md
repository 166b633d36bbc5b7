# A pool misread EC2's throttling and late listings, and an operator's drain

Independent tests of the cloud contracts and of fleets, and a review of the design (models), found these.

| Showed as | Cause | Fix |
|---|---|---|
| 40 s of throttling turned three instances into nine. | A throttled call was an unknown outcome like any other. After 15 s another launch replaced it, and all succeeded together. | A provider marks the error as throttled, and that launch stays supply. |
| After throttling for longer than `join_timeout`, nothing was launched for five minutes. | Expired launches counted as overdue until a listing could rule their instances out. | They count only against `max_hosts`. A launch is repeated for two thirds of the timeout, so that its instances can still boot. |
| An instance that EC2 did not list yet was reported as terminated, and kept running. | The provider takes an empty listing for an ended instance. | The controller repeats the call until a listing has shown the instance, or it is too old to be missing from one. |
| One invalid instance failed every listing. | The conversion stopped at the first error. | The others are used. The invalid one is reported, and is no evidence of an end. |
| The pool ended an operator's drain. | Both used one flag of the host. | The pool's drain is an input of its own, as the cloud's is. |

Counting every failing launch as supply was rejected: an error can concern one zone, and the replacement in another zone is what saves the VMs. So an outage other than throttling can still triple a small launch.
A drain that a pool began under format version 4 looks like an operator's, so that host is replaced.

**Tests.** `TestUnansweredLaunchesNeitherMultiplyUnderThrottlingNorBlockAfterTheirExpiry`, `TestInstanceThatTheProviderMayNotKnowYetIsNotRecordedAsTerminated`, `TestInvalidInstanceNeitherHidesOthersNorCountsAsEnded`,
`TestPoolEndsOnlyItsOwnDrain`, and a script for each row in `test/bugs/fixed`.
