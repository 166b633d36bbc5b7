package multiraft

import (
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/format/version"
)

// haltError is the panic value with which a replica stops before an entry that it cannot interpret.
// Skipping or rejecting the entry would make it diverge from the replicas that can.
type haltError struct{ error }

var roleVersions = map[memberRole]version.Number{roleVoter: version.V1, roleLearner: version.V1, roleIncoming: version.V1, roleOutgoing: version.V1}

// GetVersion implements wire.Enum.
func (r memberRole) GetVersion() version.Number { return roleVersions[r] }

// haltReplica keeps the log and the state of r, so it continues with the same entry after a restart
// with a later release. Meanwhile the leader may replace it, like any member that does not participate.
func (r *replica) haltReplica(cause error) {
	r.node.logger.Error("replica halted at an entry that this release cannot apply; upgrade this host",
		"group", r.group, "applied_index", r.storage.Applied.Index, "cause", cause)
	r.halted = true
	r.deactivateReplica()
}

// validateCommands returns an error unless every member of the cluster can apply commands to group.
func (n *Node) validateCommands(group ids.GroupID, commands ...[]byte) error {
	machine := n.config.Machines[group.Kind]
	if machine == nil {
		return fmt.Errorf("group %s has no state machine: %w", group, ErrInvalidRequest)
	}
	for _, command := range commands {
		required, err := machine.GetRequiredVersion(command)
		if err == nil {
			err = n.config.Transport.GetVersions().RequireEnabled(required)
		}
		if err != nil {
			return fmt.Errorf("command for group %s: %w", group, err)
		}
	}
	return nil
}
