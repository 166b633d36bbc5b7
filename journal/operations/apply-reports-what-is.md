# `evac apply` reported what it had tried

An independent test of fleets (a model) found two successes that were not true.

- A VM that stopped while another one drained was reported as rolled, with its former memory, and a third was pruned. A stopped VM needs no rollout, and "not outdated" counted as done.
  Each VM that was to roll is now compared with the manifest again, and gets the remainder or fails the command.
- A repetition of a failed command found nothing to change, and exited with 0 while the guests kept failing their probes. Every running VM of an entry with `update` must now be ready,
  and so must an entry's unchanged VMs before another of them is replaced.

The cost is that an unchanged manifest fails while such a VM is not ready.

The tests are `TestVMThatStopsBeforeItsRolloutStillGetsItsSpec` and `TestRepeatedApplyFailsWhileAVMOfAnEntryWithAPolicyIsNotReady`.
