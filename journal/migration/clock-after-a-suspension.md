# The clock of a resumed guest lagged by the whole suspension

**Found by** an independent test of the manual against QEMU (a model). After a suspension of a minute, a Linux guest was 61 s behind.

**Cause.** QEMU's virtual clock stands still while a machine is stopped, and a target made up for at most 2 s. Later migrations then added 2 s each.

**Fix.** Under software emulation, a resumption advances the clock by all that it lacks, so no remainder is left.

**What remains.** Nothing is corrected under KVM, where the time stamp counter of each CPU and the paravirtual clock would have to change together. No machine at hand boots such a guest.
A guest whose clock source is the ACPI timer misses the jump, because that timer wraps.

**Tests.** `TestClockMakesUpForAWholeSuspensionButNotAWholePause`, and the script `guest-clock-lags-after-suspension`.
The script also passed with a suspension of 7 minutes. A longer one was not run, and Linux converts at most about twice that time of its time stamp counter in one step.
