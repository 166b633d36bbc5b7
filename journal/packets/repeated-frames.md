# A pause repeated packets of a busy QEMU guest

**Found by** the driver's own test, and documented as a limit. 40 pauses under bursts repeated about 25 UDP datagrams. TCP discards such a duplicate.

**Cause.** After a stop, the link delivers the last two frames that QEMU has read again, because it may have discarded them. Two fillers are meant to be those, but they queued behind the
backlog. A QEMU that was only slow had then passed one of the two real frames to the guest.

**Fix.** The link first takes the unread frames back from the socket. QEMU reads the fillers while it handles the stop command, unless it waits for a receive buffer, and then its frame is really discarded.

**What remains.** If the guest provides that buffer between QEMU's last read and the stop, the socket looks the same as if it had not. A repeated packet is then the safe choice, and IP permits it.
It did not occur in over 6,000 pauses, and no test can aim at that moment.

**Cost.** One read per unread frame in the pause, which formerly followed the stop. A frame that QEMU reads meanwhile overtakes those that were taken back.

**Test.** `TestPauseLosesNoPacket` allows 4 duplicates instead of 80. It failed in every run without the fix.
