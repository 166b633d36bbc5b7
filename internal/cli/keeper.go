package cli

import (
	"os"

	"github.com/spf13/cobra"

	"evac/internal/vm/keeper"
)

const keeperCommandName = "keeper"

// newKeeperCommand returns the command that an agent starts to hold its guests while no agent runs.
func newKeeperCommand() *cobra.Command {
	return &cobra.Command{
		Use: keeperCommandName, Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			// A process that was started as /proc/self/exe has the name "exe".
			_ = os.WriteFile("/proc/self/comm", []byte("evac-keeper"), 0)
			return keeper.Serve(keeper.OrphanTimeout)
		},
	}
}
