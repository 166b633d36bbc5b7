# A restarting VM that was no Prometheus target

**Found by** a model, as a lead that a test then showed. `/prometheus/vms` omitted a VM during the shutdown of a restart, so no scrape of it failed.

**Cause.** A restart uses the intent to stop, with a flag that the list ignored.

**Fix.** The list includes such a VM.

**Test.** `TestRestartingVMStaysAPrometheusTarget`.
