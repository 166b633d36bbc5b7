# A version 3 field in the files of a version 2 cluster

**Found by** a rolling upgrade under load with the real binaries of both releases (a model). An agent that was put back to the earlier release did not start:
`decode replicastore.manifest: unknown format: cbor: found unknown field`.

**Cause.** `State.GapStart` was correctly left zero at version 2, but the encoder ignores `omitzero` on a struct with the `toarray` option. Every manifest,
journal record and status of a replica had the new key. The schema test trusted the tag, and `GetRequiredVersion` looks at the value, not at its encoding.
The version gate at an agent's start and a key collision were suspected too, wrongly.

**Fix.** The field has a type that the encoder omits. The schema test now refuses a `since` tag on any field that is encoded when empty: such a struct, a field
of one, or an array with `omitempty`. It found no other. `GetRequiredVersion` asks the encoder whether it omits the field.

The first attempt embedded the stamp in another struct. It passed the new tests and failed on the real binaries, because the option is promoted like any field.

**Cost.** Two bytes in the state of a resyncing replica.

**Tests.** `TestFormatsMatchTheRecordedSchema` failed on the field. `TestOldestClusterVersionEncodesNoLaterField` covers the other way to make the mistake: it
sees every value that a simulated cluster of version 2 encodes, and fails without the gate of `GapStart`.
