package drillcmd

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"evac/internal/operator/dashboard"
)

func newDevDashboardCommand(stateDirectory *string) *cobra.Command {
	var address netip.AddrPort
	command := &cobra.Command{
		Use: "dashboard", Short: "Serve the cluster's dashboard to this machine's browser", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			state, err := openDevState(*stateDirectory)
			if err != nil {
				return err
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			descriptor, err := openInheritableListener(address)
			if err != nil {
				return fmt.Errorf("%w; choose another --listen", err)
			}
			defer unix.Close(descriptor)
			// A socket stays in the network namespace in which it was opened. The process therefore
			// accepts the browser's connections here and makes its API calls inside the cluster.
			return executeInCluster(command, state, []string{executable, "dashboard", "--listen-fd", strconv.Itoa(descriptor)})
		},
	}
	command.Flags().TextVar(&address, "listen", netip.MustParseAddrPort(dashboard.DefaultAddress), "`IP:PORT` of the page")
	return command
}

// openInheritableListener returns a descriptor without the close-on-exec flag.
func openInheritableListener(address netip.AddrPort) (int, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	file, err := listener.File()
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return unix.Dup(int(file.Fd()))
}
