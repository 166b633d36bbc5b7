# evac host plan ignored saved states

**Found by** an independent test of the moves (a model). `evac host plan` and `evac host revoke` exited with 0 for a notice of 5 s, although the host stored a state that needed 11 s. The VM restarted.

**Cause.** The forecast and `vms_evacuated` took only the host's guests. A leaving holder also sent all of its states at once, with one rank and no lease, so a short notice could lose them all.

**Fix.** One prediction orders the states behind the guests, by priority and smallest first. The holder sends them in that order with leases, and its forecast lists the others as at risk. The plan also asks whether the remaining hosts have the
disk space and the link time. A host is evacuated only without saved states, or at its deadline, when it names those that have no other copy.

**Tests.** `TestPlanAndStatusCoverTheSavedStatesOfAHolder`, `TestLeavingHolderSendsItsSavedStatesByPriority`, `TestFindLostSaves`, and the script `host-plan-ignores-saved-states`.
