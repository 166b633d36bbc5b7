# A drained VM without room blocked every start and create

## How it showed

An independent test of moves (a model) drained the only host that could hold a large VM. A small VM then stayed `pending` beside four empty hosts.

## Cause

New VMs are refused while a leaving host has a VM without a reservation. A notice ends that at its deadline, but a drain has none.

## Fix

A host reports unplaced memory only under a deadline. Without one, its VM keeps running and loses nothing by waiting.

## Test

`TestDrainedVMWithoutRoomBlocksNoOtherVM` in the simulation.

## Cost

A new VM can take room that a drained VM could have used a moment later. The evacuation reserve still excludes it from 15% of each host.
