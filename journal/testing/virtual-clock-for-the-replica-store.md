# The replica store's tests ran against a real timeout

A reading of the tests (a model) found that about 30 tests and fuzz targets of `replicastore` used real time. A change times out after 2 s, and CI runs the package while all CPUs are busy.
One had failed that way, and only that one had been changed.

All of them now run in a `synctest` bubble, with their assertions unchanged. The helper that opens an engine calls `synctest.Wait`, which panics outside a bubble, so a new test cannot
forget it. That guard found three fuzz targets that a search for test functions had missed.
