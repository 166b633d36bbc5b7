# A returning host took the name of a paused replacement

**Found by** an independent test of an earlier fix for duplicate names (a model): `returning-host-takes-name-of-paused-namesake`.

**Cause.** An agent took a name over if its owner did not complete a handshake within 2 s. Silence does not show that a process has ended.

**Fix.** It takes the name only if every namesake's address refuses the connection, or answers as another host. Beside a silent one it runs hidden, until gossip reports that one dead, or it answers and the newer agent exits.

Rejected: taking an accepted TCP connection as a sign of life. That covers a paused process, but not a paused machine or a partition.

**Cost.** A replacement with another address that starts within 10 s of a power loss of its predecessor waits for the rest of that time.

**Test.** `TestSilentNamesakeKeepsItsName`.
