package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"evac/api/client"
)

// session is what a client command works with.
type session struct {
	*client.Client
	output io.Writer
	asJSON bool
}

// newClientCommand completes command with the connection flags, and runs run with a session.
func newClientCommand(command *cobra.Command, run func(ctx context.Context, s *session, arguments []string) error) *cobra.Command {
	var servers, credentialsPath, format string
	flags := command.Flags()
	flags.StringVar(&servers, "server", "", "comma-separated `HOST:PORT` of agents' APIs (default $EVAC_SERVER)")
	flags.StringVar(&credentialsPath, "credentials", "", "credentials `file` (default $EVAC_CREDENTIALS)")
	flags.StringVarP(&format, "output", "o", "table", "table or json")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if format != "table" && format != "json" {
			return fmt.Errorf("--output %q is neither table nor json", format)
		}
		servers, credentialsPath = cmp.Or(servers, os.Getenv("EVAC_SERVER")), cmp.Or(credentialsPath, os.Getenv("EVAC_CREDENTIALS"))
		if servers == "" || credentialsPath == "" {
			return errors.New("no cluster is selected; set --server and --credentials, or EVAC_SERVER and EVAC_CREDENTIALS, or use evac dev exec")
		}
		credentials, err := client.LoadCredentials(credentialsPath)
		if err != nil {
			return err
		}
		api, err := client.New(client.Config{Servers: strings.Split(servers, ","), Credentials: credentials})
		if err != nil {
			return err
		}
		defer api.Close()
		return run(command.Context(), &session{Client: api, output: command.OutOrStdout(), asJSON: format == "json"}, arguments)
	}
	return command
}

// printResult prints response as JSON, or else the tab-separated rows that printRows writes.
func (s *session) printResult(response proto.Message, printRows func(table io.Writer)) error {
	if s.asJSON {
		data, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(response)
		if err == nil {
			_, err = fmt.Fprintf(s.output, "%s\n", data)
		}
		return err
	}
	table := tabwriter.NewWriter(s.output, 0, 0, 2, ' ', 0)
	printRows(table)
	return table.Flush()
}

func printRow(table io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(fmt.Sprint(cell), "-")
	}
	fmt.Fprintln(table, strings.Join(texts, "\t"))
}

// formatState turns VM_STATE_DISK_LOST into disk_lost.
func formatState(state fmt.Stringer) string {
	_, name, _ := strings.Cut(state.String(), "_STATE_")
	return strings.ToLower(name)
}
