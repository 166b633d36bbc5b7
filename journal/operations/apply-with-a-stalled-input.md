# `apply` ignored its timeout while it read a pipe

**Found by** an independent test of the connectors (a model). With a stalled generator, `evac apply -f -` ended neither at `--timeout` nor with SIGTERM or Ctrl-C.

**Cause.** The command had taken over those signals, and then read its input without the context.

**Fix.** It abandons the read when the context ends, as a confirmation does.

**Test.** `TestApplyTimesOutWhileItsManifestStalls`.
