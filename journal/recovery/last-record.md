# Two violations in the record of d342cdc

**Found by** an independent test of every promise (a model). Each showed once. The record had 1,963,379 requests under 324 faults, and exercised 128 of 154 promises. All other checks held, among them
one restore of a cluster, one forced recovery, the rotation of keys, a rolling upgrade and a Linux guest.

**A late report.** The store's process was stopped, and `checkpoints_failing` appeared after 38 s. The documented 10 s count from a failed request, and a request to a silent store must first time out.
The checker's limit of 35 s is its own: a host may have no request to make for 30 s, so 38 s alone breaks no promise.
Reading the code showed a real delay too. An upload counted from its first silent request, but a spec only from the end of three attempts, so an idle cluster reported after 40 to 70 s.
A spec now counts like an upload. `TestIdleClusterReportsASilentStoreAfterOneTimeout` allows 45 s. The record does not show which of the two it saw.

**An unexpected drain.** A host's drain and notice were withdrawn. Its agent was killed 16 s later, and the next one logged a drain 15 ms after its start. The record has no request for it, so I suspected the saved state.
The log shows the cause: the host shared the Azure mock of the one that it replaced, which still reported an overdue event. That is a drain, as documented.
