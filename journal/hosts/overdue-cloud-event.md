# An overdue event that hid a preemption

**Found by** an independent test of the notice sources (a model). Azure listed a reboot whose time had passed, and then a preemption in 30 s. The host drained without a deadline, and asked for no capacity.

**Cause.** Of several events the earliest time counted, even a past one. Scheduled events of AWS had the same mistake.

**Fix.** A past time beside a later one adds a drain, and the later one is the deadline. A single event is read as before, so a deadline is not withdrawn by its own passing.

**Tests.** The cases with an event at 09:00 in `TestParseAzureEvents` and `TestParseAWSEvents`.
