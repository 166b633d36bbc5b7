# A crash beside a released host of three, and a reboot beside two lost voters

Both stop groups whose running hosts look like a majority. Neither has a fix among the voters alone, for one reason: a rebooted host cannot tell its current store from a backup.

## `crash-beside-released-third-host`

**Found by** a comparison with the release of format version 4 (a model), whose test drained one host of three until it was released, crashed another, and expected the VM to stay available.
[The release without votes](released-with-votes.md) had dropped that step. It is back, as the marked `TestRunningReleasedHostKeepsQuorumWhenOneOfThreeHostsCrashes`.

With the staying hosts A and B and the released D, three properties are desirable:

1. D may be turned off at any moment: A and B continue, even if B reboots at once.
2. While D runs, it continues with B if A is lost.
3. One voter may be restored from a backup.

| | History X | History Y |
|---|---|---|
| At time t | A is cut off. B's backup is taken. | A is cut off. D is turned off, and B loses power. |
| Then | B and D commit a change, by 2. D is lost, and B starts from its backup. | B starts again. |
| At last | A reaches B. | A reaches B. |

A and B have the same bytes and receive the same messages in both. By 1 they continue in Y, so they do in X, and lose the change, against 3. Version 4 gave up 1, for the seconds until the groups had dropped D,
and then had to withdraw a release that an operator might be acting on. This release gives up 2.

| Option | Verdict |
|---|---|
| Commits by A and B, elections by any two | B and D must then commit alone, which is history X. |
| Keep the votes, and drop them after 0.4 s of silence | It would pass both tests, whose reboot comes 1 s after the power-off. But a released host would have needed votes again, and a power loss of all three would need it back. |
| Record a takeover on the gateways, and ask them in the verification | It separates X from Y, and is the one design that has all three. It needs agreement among a changing set of gateways, and is not built. |

## `reboot-beside-two-lost-voters`

Of the voters A to E, A and D are lost and B reboots. In history X, C and E are cut off first, and A, B and D elect a leader and commit a change. B then starts from a backup of the moment of the cut.
In history Y, B loses power at that moment, and starts again. B, C and E have the same bytes and messages in both, so they lose the change in X if they continue in Y.

An earlier leadership of C, its watermarks of B and B's last heartbeat all date from before the cut, and are equal too. So is anything that a gateway knows, unless every commit waited for one.
A commit quorum of four would let two losses stop the group without any reboot. The model agrees: `third-report-of-five` loses an entry if two reports suffice.

The exposure ends when the groups have replaced or dropped the lost voters, about 5 s after their loss.
