// Package scenario reads drill scenarios and resolves them into plans.
//
// A Scenario holds what the YAML file says, at production scale and with defaults filled in. A
// Plan holds one entry per host and per VM, after the division by the scale and the seeded draws.
// Resolution is a pure function of the Scenario. Each draw depends only on the seed, the VM name
// and the field, so editing one field or group does not change the values of the others.
//
// Parsing is strict: unknown or repeated keys, keys that the action does not take, and references
// to zones, VMs or events that do not exist are errors that name the file and the line.
//
// docs/drills.md has the format. A scenario has at most 1,000 hosts, 64 gateways, 50,000 VMs, 2,000 events and 8 MiB.
//
// # Actions
//
// Each action takes hosts, except the last five. The key for is the duration of a fault.
//
//	Action                        Other keys                    Effect
//	revoke                        notice                        The host is killed and erased by its deadline.
//	crash
//	restart                       disk: intact, empty or stale
//	pause, freeze_guest           for                           Freezes the whole host, or only its guests.
//	partition                     for, one_way                  Disconnects the hosts from all other nodes.
//	cut_gateways                  for                           Disconnects them only from the gateways.
//	cut_pair                      for, peers                    Disconnects them only from peers.
//	set_link                      link, for                     Changes the rate without telling the agent.
//	drop_large_packets            for, max_packet
//	slow                          for, cpu, storage_delay,      cpu is the share of time for which the agent runs.
//	                              packet_loss
//	fill_disk, break_driver       for                           Fills the data directory; lets no guest start.
//	kill_agent, crash_loop        for                           Kills only the agent, once or repeatedly.
//	restart_agent                                               Kills the agent for 1 s.
//	add_hosts                     those of an entry of hosts
//	create_vms                    name, count
//	set_load                      vms, and any load field
//	empty_spot, crash_controller  for                           Fails the host pool's spot launches; crashes its controller.
//
// The keys of hosts are zone, count, role, vm and event. The roles are any, vm_owner, migration_source, migration_target,
// raft_leader, disk_replica, standby_holder, spot_host, gateway and object_store. With vm, a host must have the role for that VM, and
// raft_leader is the leader of its VM group. With event, only the hosts that the earlier event with that id has selected match.
//
// The actions have these details:
//
//   - revoke skips hosts under notice unless vm selects one; the earlier deadline then stands. A revoked host ends at its
//     deadline, or at a random earlier time after its release.
//   - restart with a stale disk uses a copy from the warm-up. A one-way partition lets the hosts send but not receive.
//   - The peers of cut_pair are a second selector, without event.
//   - drop_large_packets sends no ICMP error. The default and the maximum of max_packet are 1400B. The clients of such a
//     scenario use TCP Reno, because BBR resumes late.
//   - slow needs at least one fault. storage_delay is added to each sync until the agent restarts, and packet_loss is a
//     share in each direction.
//   - In a scenario with fill_disk, every host keeps its data on a tmpfs.
//   - crash_loop alternates between 1 s up and 1 s down. freeze_guest freezes the guest that vm selects, or else all.
//   - crash_controller ends the leading controller before it gets the answer to its next launch.
//   - An event with when holds its migration at a failpoint while it is applied. An event that matches no host, or whose
//     phase never comes, is reported as untested.
//   - The partial faults are cut_gateways, cut_pair, drop_large_packets, slow, fill_disk, break_driver, crash_loop,
//     freeze_guest, kill_agent and restart_agent. Each excuses restarts only on its own hosts, freeze_guest only those of
//     the frozen guests, and restart_agent none.
//
// # Host pool
//
// On one machine, the key host_pool adds a pool of local processes. The on-demand hosts are the controllers. The drill starts when min_hosts have joined, so those must hold the VMs. It
// fails if the cloud ever exceeds the limits, if a terminated host had a guest or a replica, or unless the pool ends on
// exactly its planned number of spot hosts. The keys of host_pool, with their defaults, are:
//   - max_hosts, which is required, min_hosts, max_on_demand_hosts, wave_hosts and the keys of timing, as in a manifest;
//   - memory (192GiB), disk and link of each instance;
//   - launch_delay (0s) until the agent starts, and list_delay (0s) until the cloud lists an instance;
//   - lost_responses (0), the fraction of launches and terminations that take effect and return an error;
//   - failed_boots (0), the fraction of instances that never start an agent;
//   - spot_lifetime (0s, which is never), the mean time until a spot host gets a notice, and that notice (120s).
package scenario
