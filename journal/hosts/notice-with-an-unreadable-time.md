# A notice with an unreadable time set no deadline

**Found by** a reading of the notice sources (a model), and shown with a mock of the endpoint. The host drained, but no guest was warned or suspended before it ended.

**Cause.** Such a notice was handled like one whose time has passed.

**Fix.** It has the shortest notice that its cloud documents, from the previous poll on, as a notice of GCP has: 2 min for an interruption on AWS, and on Azure 30 s for `Preempt` and 5 min for other events.
A scheduled event of AWS is announced days ahead, and stays a drain.

**Cost.** If the real deadline is later, guests are suspended or stopped too early. If the agent was down when the notice came, the estimate is too late.

**Tests.** `TestInterruptionWithAnUnreadableTimeHasTheDocumentedNotice`, `TestParseAzureEvents`, and the script `unreadable-notice-time-sets-no-deadline`.
