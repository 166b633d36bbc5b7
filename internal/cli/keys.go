package cli

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
)

func newKeysCommand() *cobra.Command {
	list := newClientCommand(&cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the keys, and the running nodes that store them", Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			response, err := s.ListKeys(ctx, &evacv1.ListKeysRequest{})
			if err != nil {
				return err
			}
			return s.printResult(response, func(table io.Writer) {
				printKeys(table, response.Keys)
				printLine(table, "")
				printLine(table, "Signing nodes: %s", formatCountedNames(response.SigningHosts))
			})
		})
	rotate := newClientCommand(&cobra.Command{
		Use: "rotate", Short: "Add a key, which signs all later tokens and credentials", Args: cobra.NoArgs,
		Long: "Add a key, which signs all later tokens and credentials. The older keys stay trusted. Replace every token\nand credentials file, and then run evac keys retire.",
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.RotateKeys(ctx, &evacv1.RotateKeysRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printKeys(table, response.Keys) })
	})
	retire := newClientCommand(&cobra.Command{
		Use: "retire", Short: "End the trust in all keys but the newest, and in their tokens and credentials", Args: cobra.NoArgs,
		Long: "End the trust in all keys but the newest, and in their tokens and credentials. This needs credentials from the\nnewest key, and fails unless every running node has that key.",
	}, func(ctx context.Context, s *session, _ []string) error {
		response, err := s.RetireKeys(ctx, &evacv1.RetireKeysRequest{})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printKeys(table, response.Keys) })
	})
	command := &cobra.Command{Use: "keys", Short: "Rotate the cluster's CA, gossip and overlay keys"}
	command.AddCommand(list, rotate, retire, newKeysResetCommand())
	return command
}

func printKeys(table io.Writer, keys []*evacv1.Key) {
	printRow(table, "ID", "STATE", "CREATED", "CREATOR", "RETIRER")
	for _, key := range keys {
		state := "trusted"
		if key.Retired {
			state = "retired"
		}
		printRow(table, key.Id, state, formatTimestamp(key.CreateTime), key.Creator, key.Retirer)
	}
}

func newKeysResetCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use: "reset", Short: "Create new keys for a cluster that has lost every signing node for good", Args: cobra.NoArgs,
		Long: `Create new keys for a cluster that has lost every signing node for good, and has no backup of one.

Stop all nodes, and run this on one agent as the agent's user. Then issue a join token and credentials there,
and start every node with that token. VMs and disks are kept. If the cluster has an object store, repeat
evac cluster set --object-store with its key file.`,
		RunE: func(command *cobra.Command, _ []string) error {
			authority, path, err := loadLocalAuthority(dataDirectory)
			if err != nil {
				return err
			}
			if authority.IsSigner() {
				return newExitError(exitConflict, "data directory %s has a signing key; start its node, and use evac keys rotate", dataDirectory)
			}
			if err := authority.ResetKeys(localCaller); err != nil {
				return err
			}
			if err := authority.SaveChanges(vfs.Default, path); err != nil {
				return err
			}
			printLine(command.OutOrStdout(), "Created a new key. Next, run evac token create and evac credentials create with this --data-dir.")
			return nil
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data `directory` of a stopped agent")
	return command
}

func newHostRemoveCommand() *cobra.Command {
	var acceptsDataLoss bool
	command := newClientCommand(&cobra.Command{
		Use: "remove NAME|ID", Short: "Revoke the identity of a host that is released or down, for good",
		Args: cobra.MatchAll(cobra.ExactArgs(1), rejectEmptyArguments), ValidArgsFunction: completeHosts,
	}, func(ctx context.Context, s *session, arguments []string) error {
		response, err := s.RemoveHost(ctx, &evacv1.RemoveHostRequest{Host: arguments[0], AcceptDataLoss: acceptsDataLoss})
		if err != nil {
			return err
		}
		return s.printResult(response, func(table io.Writer) { printLine(table, "Removed host %s.", response.HostId) })
	})
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "remove the host also if it has a copy of a lost disk")
	return command
}
