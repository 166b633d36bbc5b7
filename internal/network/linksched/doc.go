// Package linksched shares the network link of a host between traffic classes.
//
// The link is assumed to be one FIFO queue per direction with the same rate in both. The scheduler
// keeps both queues short by admitting bulk traffic at targetUtilization of the link rate, less the
// traffic of the unpaced classes. All sizes are wire bytes: TLS, TCP, IP and Ethernet headers
// included, and acknowledgments charged to the opposite direction.
//
// Each direction has a token bucket. A sender requests egress tokens before it writes. A receiver
// requests ingress tokens before it grants credit to the remote sender, which bounds the queue when
// many senders converge and applies priorities at the receiver's link.
//
// Requests are served by class, then by rank, then in FIFO order. The repair classes have one rank
// order for the cluster; in the others, ingress compares only the ranks of one peer. The receiver
// can order the migrations of different peers with SetGrantRanks.
// There are two exceptions, so that no protocol times out: each class gets one quantum per
// floorInterval, and short writes such as acknowledgments bypass the queue within a small budget.
// Both also apply to the flows that PreemptForPeer suspends.
//
// Guests share their class fairly, and leave a part of the link while migrations or repairs need it.
// A copy of a disk with a deadline takes more with a Reservation, which can also suspend the effect of the estimate below.
// Bulk transfers announce themselves to their receiver with a Lease.
//
// The configured rate is an upper bound. The estimator lowers the rate when round-trip probes to all
// sampled peers show a standing queue, and raises it again while there is demand and no queue. One
// slow or dead peer has no effect, unless it is the only peer. A short delay first widens the windows, and
// counts as a queue only if it grows with them (delay_allowance.go). A delay that outlasts a pause of the
// paced classes counts as a new path latency. Lost probes show a policer, except those that are also lost at the lowest rate.
//
// An idle Scheduler has no running timer.
//
// Guests may exceed the configured rate while that causes no queue, and a guest that needs less than its share never waits.
// Without a Reservation, no guest's share falls below 145 kB/s, or 1% of the link if that is less.
package linksched
