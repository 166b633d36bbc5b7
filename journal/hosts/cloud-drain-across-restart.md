# A restart ends the cloud's drain

**Found by** an independent test of the API (a model). A host was drained for a retirement. Its agent restarted while the metadata service failed, and the host took a new VM.
Even with a working service, it reported a false `host_drain_ended`.

**Cause.** Only the cloud's deadline was stored. Its drain and cordon were left to the next poll.

**Fix.** From cluster version 3 on, `host-state.json` has both, and the first successful poll replaces them. An agent without `--notice-source` ignores them, since nothing could end them.

**Test.** `TestStateSurvivesPowerLoss`.
