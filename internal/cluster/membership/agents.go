package membership

import "evac/internal/base/ids"

// ListAgents returns the IDs of the alive agents, in ascending order.
func ListAgents(directory Directory) []ids.HostID { return listIDsWithRole(directory, RoleAgent) }

// ListGateways returns the IDs of the alive gateways, in ascending order.
func ListGateways(directory Directory) []ids.HostID { return listIDsWithRole(directory, RoleGateway) }

func listIDsWithRole(directory Directory, role Role) (hosts []ids.HostID) {
	for _, member := range directory.ListMembers() {
		if member.Role == role {
			hosts = append(hosts, member.ID)
		}
	}
	return hosts
}

// ListFenceDigests returns Member.FenceDigest of each alive node on which it is not zero.
func ListFenceDigests(directory Directory) map[ids.HostID]uint64 {
	digests, members := map[ids.HostID]uint64{}, directory.ListMembers()
	for index := range members {
		if digest := members[index].FenceDigest; digest != 0 {
			digests[members[index].ID] = digest
		}
	}
	return digests
}

// GetName returns the name of host, its ID if directory has forgotten it, or "" if host is zero.
func GetName(directory Directory, host ids.HostID) string {
	if member, isKnown := directory.GetMember(host); isKnown {
		return member.Name
	}
	return ids.FormatOptional(host)
}

// ListNames returns GetName for each of hosts.
func ListNames(directory Directory, hosts []ids.HostID) (names []string) {
	for _, host := range hosts {
		names = append(names, GetName(directory, host))
	}
	return names
}
