package problems

import "evac/internal/control/health"

// Kind identifies a class of problems. Its values are part of the API, and label metrics and alerts.
type Kind string

// The kinds, apart from those of health.Kind.
const (
	KindMinorityView         Kind = "minority_view"
	KindDiskLost             Kind = "disk_lost"
	KindDiskUnreachable      Kind = "disk_unreachable"
	KindRecoveryBlocked      Kind = "recovery_blocked"
	KindVMMissing            Kind = "vm_missing"
	KindDiskForked           Kind = "disk_forked"
	KindVMUnavailable        Kind = "vm_unavailable"
	KindCatalogUnavailable   Kind = "catalog_unavailable"
	KindNoGateway            Kind = "no_gateway"
	KindDiskStalled          Kind = "disk_stalled"
	KindStartBlocked         Kind = "start_blocked"
	KindVMPending            Kind = "vm_pending"
	KindVMFailing            Kind = "vm_failing"
	KindRolloutStuck         Kind = "rollout_stuck"
	KindVMNotBooted          Kind = "vm_not_booted"
	KindProbeNotPassed       Kind = "probe_not_passed"
	KindCapacityNeeded       Kind = "capacity_needed"
	KindDeadlineAtRisk       Kind = "deadline_at_risk"
	KindDiskAtLastCopy       Kind = "disk_at_last_copy"
	KindGatewayNotForwarding Kind = "gateway_not_forwarding"
	KindVMWithoutEndpoint    Kind = "vm_without_endpoint"
	KindGatewayDegraded      Kind = "gateway_degraded"
	KindHostUnreachable      Kind = "host_unreachable"
	KindTooFewHosts          Kind = "too_few_hosts"
	KindNoticeTooShort       Kind = "notice_too_short"
	KindNoticeSourceMissing  Kind = "notice_source_missing"
	KindGuestsEmulated       Kind = "guests_emulated"
	KindJoinTokenExpired     Kind = "join_token_expired"
	KindJoinTokenExpiring    Kind = "join_token_expiring"
	KindNoSigningNode        Kind = "no_signing_node"
	KindDuplicateHost        Kind = "duplicate_host"
	KindVersionRefused       Kind = "version_refused"
	KindReplicasHalted       Kind = "replicas_halted"
	KindFencePortBlocked     Kind = "fence_port_blocked"
	KindExpiryFilterMissing  Kind = "expiry_filter_missing"
	KindPoolHookFailing      Kind = "pool_hook_failing"
	KindPoolWithoutGateway   Kind = "pool_without_gateway"
	KindCatalogUnreachable   Kind = "catalog_unreachable"
	KindCatalogRebuilding    Kind = "catalog_rebuilding"
	KindVMConflict           Kind = "vm_conflict"
	KindDiskDamaged          Kind = "disk_damaged"
	KindDisksReadOnly        Kind = "disks_read_only"
	KindCheckpointsFailing   Kind = "checkpoints_failing"
	KindDiskShortOfCopies    Kind = "disk_short_of_copies"
	KindDiskAtRisk           Kind = "disk_at_risk"
	KindDiskInOneZone        Kind = "disk_in_one_zone"
	KindGroupShortOfVoters   Kind = "group_short_of_voters"
	KindAntiAffinityViolated Kind = "anti_affinity_violated"
	KindZonesUneven          Kind = "anti_affinity_zones_uneven"

	KindHostPoolUncontrolled    Kind = "host_pool_uncontrolled"
	KindHostPoolProviderFailing Kind = "host_pool_provider_failing"
	KindHostPoolJoinsFailing    Kind = "host_pool_joins_failing"
	KindHostPoolMixedPlatforms  Kind = "host_pool_mixed_platforms"
	KindHostPoolShort           Kind = "host_pool_short"
	KindHostPoolInstanceSilent  Kind = "host_pool_instance_silent"
)

// Severity is the same for all problems of one kind.
type Severity string

const (
	// SeverityCritical means that VMs are down, or about to lose memory or data.
	SeverityCritical Severity = "critical"
	// SeverityWarning means that the next failure or wave is at risk.
	SeverityWarning Severity = "warning"
)

// SubjectType says what the subject of a problem is the name of.
type SubjectType string

// The subject types.
const (
	SubjectCluster           SubjectType = "cluster"
	SubjectHost              SubjectType = "host"
	SubjectVM                SubjectType = "vm"
	SubjectCatalogShard      SubjectType = "catalog_shard"
	SubjectHostPool          SubjectType = "host_pool"
	SubjectAddress           SubjectType = "address"
	SubjectAntiAffinityGroup SubjectType = "anti_affinity_group"
)

// Definition holds what the problems of one kind have in common.
type Definition struct {
	Kind     Kind
	Severity Severity
	Remedy   string
}

// recoveryAdvice extends the remedy of a problem that a forced recovery ends.
const recoveryAdvice = "; only if the missing hosts are off for good, run evac recover, which can lose acknowledged changes"

func convertKind(kind health.Kind) Kind { return Kind(kind.String()) }

// Definitions lists every kind in the order of presentation: by severity, and causes before their effects.
var Definitions = []Definition{
	{KindMinorityView, SeverityCritical, "ask an agent in another zone before acting on the other problems, which may be those of a partition"},
	{KindDiskLost, SeverityCritical, "bring back a host that held a copy, or its disks volume, and do not delete the VM"},
	{KindDiskUnreachable, SeverityCritical, "check the CPU time and the links of the hosts with the copies, and do not restart or replace them"},
	{KindRecoveryBlocked, SeverityCritical, "evac vm recover VM --dry-run compares the copies; the VM stays down, and nothing of it is deleted"},
	{KindVMMissing, SeverityCritical, "start its hosts, restore or create it again, or run evac vm dismiss VM"},
	{KindVMUnavailable, SeverityCritical, "bring the missing hosts back or end the partition"},
	{KindCatalogUnavailable, SeverityCritical, "bring the missing hosts back or end the partition"},
	{KindNoGateway, SeverityCritical, "start evac gateway, or repair the gateways' machines"},
	{KindDiskStalled, SeverityCritical, "check the storage and the links of the hosts with the copies, or add a host for a new copy"},
	{KindStartBlocked, SeverityCritical, "check the storage and the links of the hosts with the copies, and bring back any that is missing"},
	{KindVMPending, SeverityCritical, "add or uncordon hosts, or stop other VMs; the VM then starts by itself"},
	{KindVMFailing, SeverityCritical, "evac events --vm VM gives each failure"},
	{KindRolloutStuck, SeverityCritical, "evac rollout status VM names the snapshot of its former disk, which evac rollout undo VM restores"},
	{KindVMNotBooted, SeverityCritical, "evac vm console VM shows where the boot has stopped; the image must boot with a BIOS, or have the option firmware=uefi, and configure its network by DHCP"},
	{KindCapacityNeeded, SeverityCritical, "add or uncordon hosts, or stop other VMs"},
	{KindDeadlineAtRisk, SeverityCritical, "nothing helps within the notice; afterwards check the other hosts with evac host plan"},
	{KindDiskAtLastCopy, SeverityCritical, "add hosts, and do not restart or drain the remaining holders"},
	{KindGatewayNotForwarding, SeverityCritical, "remove the gateway from the clients' route, and repair its network configuration"},
	{KindGatewayDegraded, SeverityWarning, "repair the gateway's machine or network, or add gateways; with pool hooks, its address pools move to better gateways"},
	{KindHostUnreachable, SeverityWarning, "check the host, its log and its links; the VMs and replicas of a failed agent are replaced without an operator"},
	{convertKind(health.KindGatewaysUnreachable), SeverityWarning, "check the routes, the firewall and the MTU between the host and the gateways"},
	{convertKind(health.KindGatewayUnreachable), SeverityWarning, "check those gateways, and the routes, the firewall and the MTU toward them"},
	{convertKind(health.KindLargePacketsLost), SeverityWarning, "correct the MTU of the host's network"},
	{convertKind(health.KindPeersUnreachable), SeverityWarning, "open the node port for TCP in the host's firewall"},
	{convertKind(health.KindPeerUnreachable), SeverityWarning, "check the routes, the firewall and the MTU between the hosts"},
	{convertKind(health.KindStorageFull), SeverityWarning, "free space in the data directory, or replace the host"},
	{convertKind(health.KindStorageFailed), SeverityWarning, "repair the volume of the data directory, or replace the host"},
	{convertKind(health.KindStorageStalled), SeverityWarning, "check the volume of the data directory and its I/O limits, or drain the host"},
	{convertKind(health.KindReplicaStorageFull), SeverityWarning, "enlarge the volume of the disk replicas, or drain the host"},
	{convertKind(health.KindDriverUnusable), SeverityWarning, "install what the driver lacks on the host"},
	{convertKind(health.KindNoticesUnreadable), SeverityWarning, "restore the host's access to its cloud's metadata service, or drain the host"},
	{convertKind(health.KindAgentRestarting), SeverityWarning, "the agent's log gives the cause of each exit"},
	{convertKind(health.KindHostSlow), SeverityWarning, "check the host's CPU time, packet loss and storage latency, or replace the host"},
	{KindHostPoolUncontrolled, SeverityWarning, "start an on-demand agent with --pool-provider; until then no host is replaced"},
	{KindHostPoolProviderFailing, SeverityWarning, "check the pool's options, and the controller's credentials and access to the provider"},
	{KindHostPoolMixedPlatforms, SeverityWarning, "list only instance types with one CPU vendor and frequency, and use one image"},
	{KindHostPoolJoinsFailing, SeverityWarning, "read the agent's log on a new instance, and check its image and its route to the controllers"},
	{KindHostPoolShort, SeverityWarning, "raise the limit or the quota, or add instance types; evac host-pool show lists the launches"},
	{KindHostPoolInstanceSilent, SeverityWarning, "restart the agent, or, if no disk is lost, run evac host-pool terminate INSTANCE --force"},
	{KindTooFewHosts, SeverityWarning, "add or uncordon hosts"},
	{KindNoticeTooShort, SeverityWarning, "add hosts, at least two in the same zone, or move VMs away; evac host plan gives the projection"},
	{KindNoticeSourceMissing, SeverityWarning, "restart the agent with its cloud's --notice-source, with none if you run evac host revoke yourself, or with --lifecycle on-demand"},
	{KindGuestsEmulated, SeverityWarning, "use instance types with hardware virtualization and --qemu-accelerator kvm; evac doctor --migration-test checks such a host"},
	{KindNoSigningNode, SeverityWarning, "start a gateway or an on-demand agent with its data directory"},
	{KindJoinTokenExpiring, SeverityWarning, "give new hosts a token from evac token create, or revoke the old one if no host will join"},
	{KindJoinTokenExpired, SeverityWarning, "give new hosts a token from evac token create"},
	{KindDuplicateHost, SeverityWarning, "give each host an empty data directory and a name of its own"},
	{KindVersionRefused, SeverityWarning, "install this release on the node"},
	{KindReplicasHalted, SeverityWarning, "see the host's log, and upgrade or drain it"},
	{KindFencePortBlocked, SeverityWarning, "open the gateway's fence port; its log names the first such agent"},
	{KindExpiryFilterMissing, SeverityWarning, "grant the gateway CAP_BPF, run it outside a time namespace, and restart it"},
	{KindPoolHookFailing, SeverityWarning, "repair the gateway's pool hook, or its access to the router; other gateways serve its pools meanwhile"},
	{KindVMWithoutEndpoint, SeverityWarning, "create its address pool with a public address, or update the VM with --publish none --outbound none"},
	{KindPoolWithoutGateway, SeverityWarning, "start a gateway with that --zone, or give the gateways a --pool-hook"},
	{KindCatalogUnreachable, SeverityWarning, "check the link between the two hosts, and the leader's load; the shard itself needs nothing"},
	{KindCatalogRebuilding, SeverityWarning, "repair or stop the agents that do not answer"},
	{KindProbeNotPassed, SeverityWarning, "check the guest's service and firewall with evac vm console VM; the guest is restarted at the end of the probe's start timeout"},
	{KindVMConflict, SeverityWarning, "start or delete the VM; its disk is kept until then"},
	{KindDiskForked, SeverityWarning, "the host takes no replica of that disk until evac vm disk delete-fork VM HOST deletes the copy"},
	{KindDisksReadOnly, SeverityWarning, "free space on the volume of the disk replicas, or repair it; other hosts take over its copies"},
	{KindDiskDamaged, SeverityWarning, "other replicas repair the damage; if it stays or returns, drain the host"},
	{KindCheckpointsFailing, SeverityWarning, "restore the hosts' access to the object store; until then, do not drain the hosts with full disk replicas"},
	{KindDiskShortOfCopies, SeverityWarning, "the disk is repaired as soon as a host has room"},
	{KindDiskAtRisk, SeverityWarning, "add hosts, to which replicas then move, or an object store; or accept the risk with evac cluster set --accept-disk-risk"},
	{KindDiskInOneZone, SeverityWarning, "add or uncordon hosts in another zone"},
	{KindGroupShortOfVoters, SeverityWarning, "the group is repaired while it has a majority"},
	{KindAntiAffinityViolated, SeverityWarning, "the VMs are separated as soon as another host has room"},
	{KindZonesUneven, SeverityWarning, "a VM is moved as soon as the emptier zone has room, unless rebalancing is paused"},
}
