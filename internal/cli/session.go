package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"evac/api/client"
)

// defaultAPIPort belongs to an agent that listens on port 7400.
const defaultAPIPort = "7403"

// session is what a client command works with.
type session struct {
	*client.Client
	printer
	input io.Reader
	// messages receives progress and prompts, so that the output holds only the result.
	messages io.Writer
}

// newClientCommand completes command with the connection flags, and runs run with a session.
func newClientCommand(command *cobra.Command, run func(ctx context.Context, s *session, arguments []string) error) *cobra.Command {
	s := &session{}
	var timeout time.Duration
	flags := command.Flags()
	flags.String("server", "", "comma-separated `HOST[:PORT]` of any gateways or agents (default $EVAC_SERVER; port "+defaultAPIPort+")")
	flags.String("credentials", "", "credentials `file` (default $EVAC_CREDENTIALS)")
	addDurationFlag(command, &timeout, "timeout", 0, "limit for the whole command (default: none)")
	s.registerOutputFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if s.Client, err = openClient(command); err != nil {
			return err
		}
		defer s.Close()
		s.input, s.output, s.messages = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		return run(ctx, s, arguments)
	}
	return command
}

// openClient reads the flags that newClientCommand has added to command.
func openClient(command *cobra.Command) (*client.Client, error) {
	serverList := cmp.Or(command.Flag("server").Value.String(), os.Getenv("EVAC_SERVER"))
	credentialsPath := cmp.Or(command.Flag("credentials").Value.String(), os.Getenv("EVAC_CREDENTIALS"))
	if serverList == "" || credentialsPath == "" {
		return nil, newExitError(exitUsage, "no cluster is selected; set --server and --credentials, or EVAC_SERVER and EVAC_CREDENTIALS, or use evac dev exec")
	}
	credentials, err := client.LoadCredentials(credentialsPath)
	if err != nil {
		return nil, newExitError(exitDenied, "%w; evac init and evac credentials create write such a file", err)
	}
	config := client.Config{Credentials: credentials}
	for _, server := range strings.Fields(strings.ReplaceAll(serverList, ",", " ")) {
		server = strings.TrimSuffix(strings.TrimPrefix(server, "https://"), "/")
		if _, _, err := net.SplitHostPort(server); err != nil {
			server = net.JoinHostPort(strings.Trim(server, "[]"), defaultAPIPort)
		}
		config.Servers = append(config.Servers, server)
	}
	api, err := client.New(config)
	if err != nil {
		return nil, exitError{err, exitUsage}
	}
	return api, nil
}

// askConfirmation returns nil if the user types "yes".
func (s *session) askConfirmation(ctx context.Context, warning string) error {
	fmt.Fprintf(s.messages, "%s\nType yes to continue: ", warning)
	answer, err := callUntilDone(ctx, func() (string, error) {
		answer, _ := bufio.NewReader(s.input).ReadString('\n') // The end of the input declines.
		return answer, nil
	})
	if err == nil && !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		return newExitError(exitConflict, "not confirmed; nothing was changed")
	}
	return err
}

// callUntilDone returns the result of call, or abandons it when ctx ends.
func callUntilDone[Result any](ctx context.Context, call func() (Result, error)) (result Result, _ error) {
	var value Result
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}
