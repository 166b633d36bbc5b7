# A takeover beside a hung device

**Found by** a measurement (a model) for the [slow restart](../hosts/failover-time.md) of seed 1101. A replica whose syncs stall delayed an attachment by 4 s. If its reads hung too, with a write
in flight, the delay was 12 s, against the documented 10 s.

**Cause.** The timeout of the first batch began only after the survey had waited for the same replica.

**Fix.** That wait counts toward the timeout. The run of seed 1101 was not traced; it shared an overloaded machine.

**Cost.** None found. A silent replica still gets 10 s in all.

**Tests.** `TestHungDeviceDelaysTakeoverByOneTimeout`.
