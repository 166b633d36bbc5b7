# A stop that warned the other guests of a restart

**Found by** an independent test of moves under deadlines (a model). A VM was stopped while it moved to the only host with room.
Another guest then got `restart_expected` with 117 s left. One that obeys the warning loses its memory.

**Cause.** Any end of a migration counted against its target, which was excluded for a second. The search of that second reported a shortage, and a guest is warned after half of one.

**Fix.** The end of the guest counts against no target, and an operator's cancellation only for that VM. For 4 s after a target begins to fail, the time in which its agent may restart,
a failed search is not reported. Suppressing the report during every backoff would never warn a guest whose only target keeps failing.

An independent test of that fix (a model) killed the target's agent twice, and got the warning after the second time. While a retry is pending, the shortage is
now reported, so that hosts can be added, but the guest is warned only in the second half of the notice.

**Cost.** A true shortage in those 4 s is reported that much later.

**Tests.** `TestEndOfOneMoveWarnsNoOtherGuest` and `TestRepeatedFailuresOfTheSoleTargetWarnOnlyInTheSecondHalfOfTheNotice`.
