# A lost disk was never reported while the network failed every 20 s

**Found by** the journal, as a [cost](disk-lost-without-cpu-time.md) of an earlier fix, and shown by an independent test of consensus (a model). All three replica hosts were down, the network failed for 2.5 s in every 20 s, and the VM stayed `pending`.

**Cause.** A loss needs 30 s of silence that the leader has witnessed, and that time began again at each lapse of its contact with a majority. An outage also causes an election, which ended the controller and its watches.

**Fix.** The controller adds up the witnessed periods of one silence. A period below 4 s does not count, so a starved leader still collects no evidence. While the disk is unavailable, a former leader keeps its controller and goes on counting.

**Failed attempt.** At first a former leader kept its sums for only 30 s and did not count meanwhile. The leadership rotated among the five voters, and none reached 30 s.

**Rejected.** The start of the silence in the disk's record would count the time in which nobody could hear the hosts.

**Test.** `TestLostDiskIsReportedDespiteRepeatedOutages` fails without the fix.

**Cost.** One local sample per second on each former leader of an unavailable disk.
