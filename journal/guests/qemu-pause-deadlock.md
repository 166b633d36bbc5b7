# A pause of QEMU that never returned

**Found by** repetitions of `TestPauseLosesNoPacket` on a machine at a load of 100 (a model). In 3 of 44 runs, with and without [another fix](../packets/repeated-frames.md), QEMU did not answer `migrate` for three minutes.
An agent ends such a guest after 10 s.

**Cause,** inferred from the code. The driver read the device state only after that reply. The state has 330 kB, more than the socket's buffer, and QEMU's migration thread writes it under the
lock that the main loop needs for the reply. If the thread gets the lock first, both sides wait. The hang did not recur in 70 later runs without the fix, so no stack confirms this.

**Fix.** The driver reads from the start. 100 runs, of 40 pauses each, then passed. **Cost:** none.

**Test.** `TestDeviceStateIsReadBeforeTheReplyToMigrate` plays a QEMU that writes first.
