package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"evac/internal/network/pki"
)

const issuingHelp = "\n\nRun this on any agent or gateway, as a user who can read its data directory. The result goes to\nstandard output and cannot be revoked before it expires."

// newIssuingCommand returns a command that signs with the cluster's key, without a running agent.
func newIssuingCommand(description string, defaultTTL time.Duration, issue func(*cobra.Command, *pki.Authority, time.Duration) error) *cobra.Command {
	var dataDirectory string
	var ttl time.Duration
	command := &cobra.Command{
		Use: "create", Short: description, Long: description + "." + issuingHelp, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if ttl == 0 {
				return newExitError(exitUsage, "--ttl must be positive")
			}
			authority, err := pki.LoadAuthority(vfs.Default, dataDirectory)
			switch {
			case errors.Is(err, fs.ErrNotExist):
				return newExitError(exitUsage, "data directory %s belongs to no cluster; run this on a node, with its --data-dir", dataDirectory)
			case errors.Is(err, fs.ErrPermission):
				return newExitError(exitDenied, "%w; run this with sudo", err)
			case err != nil:
				return err
			}
			return issue(command, authority, ttl)
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data `directory` of an agent or gateway")
	addDurationFlag(command, &ttl, "ttl", defaultTTL, "time until it expires")
	return command
}

func newTokenCommand() *cobra.Command {
	create := newIssuingCommand("Issue a join token, which admits any number of fully trusted nodes", dayDuration,
		func(command *cobra.Command, authority *pki.Authority, ttl time.Duration) error {
			token, err := authority.CreateJoinToken(ttl)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		})
	create.Example = "  (umask 077; sudo evac token create --ttl 1h > join-token)"
	command := &cobra.Command{Use: "token", Short: "Issue join tokens"}
	command.AddCommand(create)
	return command
}

func newCredentialsCommand() *cobra.Command {
	var roleName string
	create := newIssuingCommand("Issue a credentials file for the API", 30*dayDuration,
		func(command *cobra.Command, authority *pki.Authority, ttl time.Duration) error {
			role := pki.RoleReadOnly
			if roleName == pki.RoleAdmin.String() {
				role = pki.RoleAdmin
			}
			credentials, err := authority.CreateCredentials(role, ttl)
			if err != nil {
				return err
			}
			return writeJSON(command.OutOrStdout(), credentials, "  ")
		})
	create.Example = "  (umask 077; sudo evac credentials create --role admin --ttl 12h > admin.json)"
	addChoiceFlag(create, &roleName, "role", "", "permissions", pki.RoleReadOnly.String(), pki.RoleAdmin.String())
	command := &cobra.Command{Use: "credentials", Short: "Issue API credentials"}
	command.AddCommand(create)
	return command
}
