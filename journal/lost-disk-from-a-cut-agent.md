# A working disk that one agent reported as lost

**Found by** a developer (a model), in a partition between two zones. An agent that reached no holder and no voter of a VM answered `disk_lost`, while the VM wrote.

**Cause.** It took the silence of the holders towards itself for their end.

**A fix failed.** Requiring that gossip has given up on every holder passed the test. But a real loss then appeared too late for `TestLossOfAllHoldersIsReported` and for the alert's test,
so it was withdrawn. Asking another agent whether it reaches the holders was not tried.

**Test.** `TestAgentThatIsCutFromTheHoldersReportsNoLostDisk`, marked as `lost-disk-from-a-cut-agent`.
