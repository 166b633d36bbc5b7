package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent/datadir"
	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/base/units"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/network/pki"
)

const (
	issuingHelp = `.

With admin credentials and without --data-dir, this calls the API. Otherwise run it on a gateway or an on-demand
agent, as a user who can read its data directory. The result goes to standard output.`
	// localCaller is recorded for a change that was made with a data directory.
	localCaller = "local command"
	// announcementTimeout bounds the attempt to have a running node list a token.
	announcementTimeout = time.Second
)

// loadLocalAuthority returns the authority in dataDirectory and its file. That of a gateway takes precedence.
func loadLocalAuthority(dataDirectory string) (authority *pki.Authority, path string, err error) {
	for _, name := range []string{pki.GatewayFile, pki.AgentFile} {
		path = vfs.Default.PathJoin(dataDirectory, name)
		if authority, err = pki.LoadAuthorityFile(vfs.Default, path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = newExitError(exitUsage, "data directory %s belongs to no cluster; run this on a node, with its --data-dir", dataDirectory)
	case errors.Is(err, fs.ErrPermission):
		err = newExitError(exitDenied, "%w; run this with sudo", err)
	}
	return authority, path, err
}

// issueLocally signs with the keys in dataDirectory, and tells a running node if it can.
func issueLocally(command *cobra.Command, dataDirectory string, request pki.TokenRequest) (pki.IssuedToken, error) {
	authority, _, err := loadLocalAuthority(dataDirectory)
	if err != nil {
		return pki.IssuedToken{}, err
	}
	request.Creator = localCaller
	issued, err := authority.IssueToken(request)
	if errors.Is(err, pki.ErrNoSigningKey) {
		return issued, newExitError(exitUsage, "data directory %s has no current signing key; run this on a gateway or an on-demand agent, or use --server and --credentials", dataDirectory)
	} else if err != nil {
		return issued, err
	}
	ctx, cancel := context.WithTimeout(command.Context(), announcementTimeout)
	defer cancel()
	ownAddress, _ := durable.ReadFile(vfs.Default, vfs.Default.PathJoin(dataDirectory, datadir.AddressFile)) // A gateway has none.
	addresses := append(strings.Fields(string(ownAddress)), membership.ListCachedAddresses(vfs.Default, dataDirectory)...)
	if len(addresses) > 0 && authority.Resume(ctx, netip.Addr{}, pki.Node{Host: ids.New[ids.HostID](), IsStable: true}, addresses) != nil {
		printLine(command.ErrOrStderr(), "No node answers, so token %s is listed only after its first use.", issued.ID)
	}
	return issued, nil
}

// newIssuingCommand returns a command that issues a token with the role that getRole selects.
func newIssuingCommand(description string, defaultTTL time.Duration, getRole func() pki.Role, printToken func(io.Writer, pki.IssuedToken) error) *cobra.Command {
	var dataDirectory string
	var request pki.TokenRequest
	command := newClientCommand(&cobra.Command{Use: "create", Short: description, Long: description + issuingHelp, Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			response, err := s.CreateToken(ctx, &evacv1.CreateTokenRequest{Role: request.Role.String(), Ttl: durationpb.New(request.TTL), Name: request.Name})
			if err != nil {
				return err
			}
			return printToken(s.output, pki.IssuedToken{Text: response.Token, CACertificate: response.CaCertificate, ServerName: response.ServerName})
		})
	callAPI, flags := command.RunE, command.Flags()
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if request.Role = getRole(); request.TTL == 0 {
			return newExitError(exitUsage, "--ttl must be positive")
		}
		if err := vmrecord.ValidateName("--name", request.Name); request.Name != "" && err != nil {
			return exitError{err, exitUsage}
		}
		if !flags.Changed("data-dir") && (flags.Changed("server") || flags.Changed("credentials") || os.Getenv("EVAC_CREDENTIALS") != "") {
			return callAPI(command, arguments)
		}
		issued, err := issueLocally(command, dataDirectory, request)
		if err != nil {
			return err
		}
		return printToken(command.OutOrStdout(), issued)
	}
	_ = flags.MarkHidden("output")
	flags.StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data `directory` of a gateway or an on-demand agent")
	flags.StringVar(&request.Name, "name", "", "name of the holder, for lists and the records of changes")
	addDurationFlag(command, &request.TTL, "ttl", defaultTTL, "time until it expires")
	return command
}

func formatTimestamp(timestamp *timestamppb.Timestamp) string {
	if timestamp == nil {
		return ""
	}
	return timestamp.AsTime().Format(time.RFC3339)
}

func (s *session) printTokens(tokens []*evacv1.Token) error {
	return s.printResult(&evacv1.ListTokensResponse{Tokens: tokens}, func(table io.Writer) {
		printRow(table, "ID", "NAME", "ROLE", "STATE", "EXPIRES", "KEY", "CREATOR", "REVOKER")
		for _, token := range tokens {
			printRow(table, token.Id, token.Name, token.Role, token.State, formatTimestamp(token.ExpireTime), token.KeyId, token.Creator, token.Revoker)
		}
	})
}

// addRegistryCommands adds list and revoke, for join tokens or for credentials.
func addRegistryCommands(parent *cobra.Command, noun string, isJoin bool) {
	list := newClientCommand(&cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List " + noun, Args: cobra.NoArgs},
		func(ctx context.Context, s *session, _ []string) error {
			response, err := s.ListTokens(ctx, &evacv1.ListTokensRequest{})
			if err != nil {
				return err
			}
			return s.printTokens(slices.DeleteFunc(response.Tokens, func(token *evacv1.Token) bool {
				role, _ := pki.ParseRole(token.Role)
				return role.IsJoin() != isJoin
			}))
		})
	revoke := newClientCommand(&cobra.Command{Use: "revoke ID", Short: "Have every node refuse " + noun + " within 5 s", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, s *session, arguments []string) error {
			response, err := s.RevokeToken(ctx, &evacv1.RevokeTokenRequest{Id: arguments[0]})
			if err != nil {
				return err
			}
			return s.printTokens([]*evacv1.Token{response.Token})
		})
	parent.AddCommand(list, revoke)
}

func newTokenCommand() *cobra.Command {
	var isSpotOnly bool
	create := newIssuingCommand("Issue a join token, which admits any number of nodes", units.Day,
		func() pki.Role {
			if isSpotOnly {
				return pki.RoleJoinSpot
			}
			return pki.RoleJoinAny
		},
		func(output io.Writer, issued pki.IssuedToken) error {
			_, err := fmt.Fprintln(output, issued.Text)
			return err
		})
	create.Example = "  (umask 077; evac token create --spot-only --name fleet --ttl 168h > join-token)"
	create.Flags().BoolVar(&isSpotOnly, "spot-only", false, "admit no gateway or on-demand agent, which would receive the signing keys")
	command := &cobra.Command{Use: "token", Short: "Issue, list and revoke join tokens"}
	command.AddCommand(create)
	addRegistryCommands(command, "join tokens", true)
	return command
}

func newCredentialsCommand() *cobra.Command {
	var roleName string
	create := newIssuingCommand("Issue a credentials file for the API", 30*units.Day,
		func() pki.Role {
			role, _ := pki.ParseRole(roleName) // The flag has only valid choices.
			return role
		},
		func(output io.Writer, issued pki.IssuedToken) error {
			return writeJSON(output, issued.GetCredentials(), "  ")
		})
	create.Example = "  (umask 077; evac credentials create --role admin --name deploy --ttl 12h > admin.json)"
	addChoiceFlag(create, &roleName, "role", "", "permissions", pki.RoleReadOnly.String(), pki.RoleAdmin.String())
	command := &cobra.Command{Use: "credentials", Short: "Issue, list and revoke API credentials"}
	command.AddCommand(create)
	addRegistryCommands(command, "API credentials", false)
	return command
}
