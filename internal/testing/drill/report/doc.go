// Package report presents the result of a drill: as report.json for programs, as a verdict for the
// terminal, as report.md with the tables of where the time went, and as report.html,
// a single file without scripts or external resources. Names and
// messages come from scenarios and from the cluster, so every format escapes them.
//
// # Measures
//
// docs/drills.md defines the main measures of report.json. These are the others, with their keys of expect in parentheses:
//   - passed, violations, failed_expectations and untested are the verdict and its reasons. violations has 40 messages per
//     promise, and promises has all.
//   - live_fraction_of (min_live_fraction_of) is the live fraction of each group of VMs. Both count pairs of a VM and a
//     revoked host.
//   - disk_write_ms times disk writes from their scheduled time. stationary_disk_write_ms does so from time 0, without the
//     writes from the start of their VM's migration until 1 s after its end.
//   - redundancy_seconds runs from the last loss of a host until all groups and disks are at full strength.
//   - detection_seconds (max_detection_time) runs from a partial fault until GetStatus has the matching condition, or an
//     event ends a frozen guest. partial_faults lists each.
//   - outage_seconds (max_outage_time) is the longest wait for a reply or a disk write during a partial fault.
//   - avoidable_restarts (max_avoidable_restarts) counts the restarts for a partial fault other than crash_loop,
//     freeze_guest and kill_agent.
//   - refused_placements (min_refused_placements, max_refused_placements) counts refused creates, initial VMs included.
//   - host_pool counts the notices for which an instance was requested within 1 s (min_prompt_launches), the on-demand
//     instances (min_on_demand_launches), and the instances at the end (max_final_hosts).
//   - billed has the bytes between zones by class and the requests to the object store: per host and second while quiet,
//     and in addition per revocation. It is not multiplied by the scale.
//   - bytes has the traffic by purpose, checked against interface counters. Its standby_link_fraction and
//     standby_cross_zone_per_host_day (at production scale) describe the minute before the first notice.
//   - guest_write_fraction is the page writes achieved over those requested while evacuating. quiet_latency_p99_ms and
//     quiet_write_fraction describe all VMs in the last quarter of the warm-up.
//   - control_plane has the time of the initial creates, of GetStatus and of ListVMs; the Raft replicas left on revoked
//     hosts; the worst revoked host's control traffic as a share of its link; the commit latency from the first notice to
//     the last release; and the elections from time 0.
//   - profile and logs have the tables of report.md for every host, machine, pause and message.
//
// max_release_time fails if a host was gone before its release. The restart time of a missed deadline runs from the stop.
//
// # Saturation
//
// saturations names each of these between time 0 and the end:
//   - a machine that, in one second, had under 5% of idle time, lost over 20% to the hypervisor, or dropped packets;
//   - a machine that answered the coordinator over 50 ms later than the median machine;
//   - a client process whose timer ran over 50 ms late.
//
// One thread per zone adds zone_rtt, for up to about 700 MB/s. If it more than doubles the round trip for a second, failed
// expectations are inconclusive too.
package report
