# A released host was reported as down

**Found by** an independent test of the connectors (a model). AWS postponed a retirement, so the deadline of a released host became a drain. Its termination then caused `host_down`.

**Cause.** `host_notice_ended` preceded `host_draining`. In between, the catalog saw a host that stays, and forgot its release.

**Fix.** The drain is reported first.

**Test.** `TestDrainIsReportedBeforeTheNoticeThatItReplacesEnds`.
