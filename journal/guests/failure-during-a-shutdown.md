# A stop that did not say that its guest was killed

**Found by** an independent test (a model), as a lead, and shown in the simulation. The host crashed or reached its deadline during a guest's shutdown.
`evac vm stop` and `evac vm restart` printed what they print after a clean shutdown.

**Cause.** The response reported only a kill at the shutdown timeout.

**Fix.** It has the cause of the event that ended the guest, and the commands warn with it. The status stays 0, as after that timeout: the VM is stopped or restarted.
A kill by a concurrent `--force` has no cause, and is not reported.

**Tests.** `TestStopAndRestartReportAGuestThatAFailureEnds`, `TestStopWarnsOfAGuestThatAFailureEnds`.
