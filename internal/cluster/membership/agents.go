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
