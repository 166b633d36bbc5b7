# Input that was ignored without an error

**Found by** an independent test of the clients and connectors (a model). `vm create --image ""` made a VM with a blank disk, and `--snapshot-keep 0` kept seven snapshots.
From reading, it also suspected that `user_data: !!binary` passes its Base64 text to the guest.

**Cause.** The API takes a zero value for an omitted one, and the YAML parser read a node's text without its tag.

**Fix.** Those flags, `--from-image` and `vm migrate --to` refuse the zero value. Every YAML file refuses a tag that would change a value, `!include` too.
Refusing every empty flag was rejected, because `--address ""` and `--anti-affinity ""` clear a setting.

**Tests.** `TestValueThatWouldSelectTheDefaultIsRefused` and `TestMistakesNameLineAndCause`.
