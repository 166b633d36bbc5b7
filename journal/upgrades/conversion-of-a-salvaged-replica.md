# A salvaged replica of version 3 was never converted

An independent test of the operator's tools (a model) upgraded a cluster whose only copy of a disk had lost its manifest. `evac vm recover` salvaged it and then waited until its
timeout, and the guest's reads hung until that agent was restarted.

## Cause

The converter looked for unconverted replicas only at its start. A salvage adds one later. The same goroutine also moves an unconverted replica off a revoked host, so a notice lost that copy.

## Fix

A salvage signals the converter, which repeats the search of its start.

## Test

`TestSalvagedReplicaIsConvertedWithoutARestart`.
