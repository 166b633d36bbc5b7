# A rebalance recommendation withdrew a scheduled event

**Found by** an independent test of the cloud notices (a model). AWS's scheduled events returned 503 while a recommendation stood, and the agent restarted.
The stored deadline was withdrawn, and nothing reported the error.

## Cause

A poll had to be either a whole state or an error. To act on the recommendation, it dropped the error, and so claimed that there was no event.

## Fix

A poll can be partial. It then reports its error and adds to the host's state, but withdraws nothing.

**Tests.** `TestRecommendationDoesNotHideUnreadableEvents`, `TestPartialNoticeWithdrawsNothing`.
