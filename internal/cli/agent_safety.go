package cli

import (
	"cmp"
	"fmt"
	"os"

	"evac/internal/agent"
	"evac/internal/control/notice"
	"evac/internal/vm/driver"
)

// ownGuestUser is the value of --guest-user with which guests run as the agent's user.
const ownGuestUser = "self"

// recordMissingNoticeSource marks a spot agent whose operator has not chosen a --notice-source.
func recordMissingNoticeSource(config *agent.Config) {
	config.Member.LacksNoticeSource, config.Member.UnpolledCloud = true, notice.DetectCloud(os.DirFS(notice.FirmwareDirectory))
	config.Logger.Warn("this spot host has no --notice-source, so a revocation restarts its VMs unless evac host revoke announces it")
}

// lookupGuestUser returns nil for ownGuestUser. privilegeErr is the result of driver.CheckUserPrivileges.
func lookupGuestUser(name string, privilegeErr error) (*driver.User, error) {
	if name == ownGuestUser {
		return nil, nil
	}
	user, err := driver.LookupUser(name)
	if err = cmp.Or(privilegeErr, err); err != nil {
		return nil, fmt.Errorf("--guest-user %q: %w; with --guest-user %s, guests run as the agent's user and can read its files and keys", name, err, ownGuestUser)
	}
	return user, nil
}
