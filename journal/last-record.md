# Two violations in the record of d342cdc

**Found by** an independent test of every promise (a model). Each showed once, and neither has a test.

**A late report.** The store's process was stopped, and `checkpoints_failing` appeared after 38 s. The documented 10 s count from a failed request, and a request to a silent store must first time out.
The checker's limit of 35 s is its own. The delay was not traced further.

**An unexpected drain.** A host's drain and notice were withdrawn. Its agent was killed 16 s later, and the next one logged a drain 15 ms after its start. The record has no request for it, so I suspected the saved state.
The log shows the cause: the host shared the Azure mock of the one that it replaced, which still reported an overdue event. That is a drain, as documented.
