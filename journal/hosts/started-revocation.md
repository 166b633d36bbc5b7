# The start of a revocation withdrew its deadline

**Found by** an independent test of the connectors (a model). Azure empties `NotBefore` when an event starts. The host then reported `host_notice_ended`, and stored a spare identity
on the disk that it was about to abandon. With a clock 1.9 s slow it also never stopped its last VM, which stayed down for its whole failover timeout.

**Cause.** A revocation without a usable time was a plain drain, and each notice replaces the one before. AWS did the same if any item changed near or after the deadline.
A host whose notice was late from the start never erased its identity.

**Fix.** Such a drain is marked as a revocation. It keeps a known deadline, and its release erases the identity.

**Cost.** While it lasts, the cloud cannot withdraw or postpone the deadline of another event. A spot host that Azure only reboots or redeploys now needs a valid join token to return,
as it already did after a reboot that AWS schedules. A second independent test (a model) showed that with an expired token. The spare identity had hidden it by accident.

**Tests.** `TestStartedRevocationKeepsItsDeadlineUntilItEnds`, `TestHostThatIsReleasedAfterALateNoticeDiscardsItsIdentity`, and the tables of both parsers.
