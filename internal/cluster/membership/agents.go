package membership

import "evac/internal/base/ids"

// ListAgents returns the IDs of the alive agents, in ascending order.
func ListAgents(directory Directory) (agents []ids.HostID) {
	for _, member := range directory.ListMembers() {
		if member.Role == RoleAgent {
			agents = append(agents, member.ID)
		}
	}
	return agents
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
