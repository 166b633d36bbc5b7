# Guests ran as the agent's user by default

**Found by** a reading of the documents and the tests (a model). An agent without one of its five capabilities logged a warning and ran its guests as its own user.
An escape from a guest could then read the data directory, with the cluster's keys on an on-demand host, and `evac status --check` passed.

**Cause.** The fallback was meant for trials without root, but applied to everyone who had left `--guest-user` at its default.

**Fix.** The agent refuses to start, and names the capabilities. `--guest-user self` selects the old behaviour, which a drill without root does by itself.
A problem in the status was the alternative, but the guests would have run beside the keys until someone looked.

**Cost.** An operator who runs agents without the packaged unit must act before the upgrade. The changelog has the step.

**Tests.** `TestGuestsShareTheAgentsUserOnlyByChoice` and `test/bugs/fixed/guests-run-as-agent-user.sh`.
