# A start canceled a restart in progress

## How it showed

An independent test of the clients (a model) ran an unchanged `apply` every 2 s beside a rolling restart of three guests that take 8 s
to shut down. All three went down together and kept their old memory size, and the restart exited with 0.

## Cause

A restart is `IntentStopped` with `IsRestarting`, which the API showed as `stopping`. `apply` planned a start. That cleared
`IsRestarting` although the power button was pressed, and `RestartVM` then took the old guest for the new one.

## Fix

- The API has `VM.restarting`, and the CLI counts such a VM as running.
- A start during a restart proposes nothing and waits for the next guest. The proposer decides this, so the effect of no logged command changes.
- `RestartVM` is `aborted` if the boot ID is unchanged, and `vm stop` fails if a start has canceled it.

## Test

`TestStartLeavesRestartInProgressAlone` and `TestStopCancelsRestartAndStartRecordsTheCanceledStop` in the simulation;
`TestApplyCountsRestartingVMAsRunning` in internal/cli.

## Cost

`StartVM` can take as long as the restart's shutdown timeout.
