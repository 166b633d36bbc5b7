# A source was released while it forwarded for a slow gateway

**Found by** a review (a model), and then documented as a limit. It has no script, and was not repeated on the real programs.

**Cause.** A migration ends 100 ms after its cutover, and the port then forwards in the background for gateways that have not acknowledged the new route. Neither the release of the host
nor the exit after SIGTERM knew of that port.

**Fix.** Both wait until it has ended. The migration itself still does not wait, which would count as evacuation time.

**Cost.** A release can come up to 6 s later beside a gateway that sends heartbeats but no acknowledgement, and 3 s later beside a dead one.

**Tests.** `TestHostStaysWhileItForwardsForAGateway`, `TestSourceForwardsUntilFrozenGatewayAcknowledges`.
