# A pool launched hosts for its controller's own pause

**Found by** an independent test of the fleet (a model). After a pause of 4.5 s of the leading controller, a pool of four healthy hosts had six or eight.

**Cause.** The planner got only reports that were at most 6 s old, by the wall clock. A pause, a cut between the controller and the hosts, or a new term whose first reports took over 3 s all looked like the loss of every host.

**Fix.** A host with a late report counts with its latest one, unless gossip lists it as dead or leaving, or it has missed heartbeats for 4 s while the controller heard most of the hosts that it watches. No drain starts beside a late report.
A new term waits up to 30 s for the first report of a host that is not gone by the same rule. `classifyReport` decides.

**Failed attempts.** Gossip alone would never replace a host that only a minority reaches. The first version stopped drains by marking the demand as incomplete. That makes the planner take the used space for the demand,
which counts a moving replica twice, and it launched a host in a simulation with eight short outages.

**Tests.** `TestPoolLaunchesNothingWhileOnlyItsControllerMissesTheHosts` fails without the fix. The simulation cannot pause a process, so only the finder's script covers the pause itself.

**Cost.** A host that freezes, or whose machine vanishes, is replaced after up to 8 s instead of 6. A notice is not affected.
