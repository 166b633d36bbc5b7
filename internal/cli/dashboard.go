package cli

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/spf13/cobra"

	"evac/internal/operator/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var address netip.AddrPort
	var allowedHosts []string
	var descriptor int
	command := newClientCommand(&cobra.Command{
		Use: "dashboard", Short: "Serve a read-only web page of the fleet", Args: cobra.NoArgs,
		Long: `Serve a read-only web page of the fleet.

The credentials stay in this process, and read-only ones suffice. The page has no login: everyone who
can reach --listen can read it. For a cluster from evac dev up, use evac dev dashboard.`,
	}, func(ctx context.Context, s *session, _ []string) error {
		listener, err := openDashboardListener(address, descriptor)
		if err != nil {
			return fmt.Errorf("%w; choose another --listen", err)
		}
		if bound, ok := listener.Addr().(*net.TCPAddr); ok && !bound.IP.IsLoopback() {
			fmt.Fprintf(s.messages, "Warning: %s is not a loopback address, and the page has no login.\n", bound)
		}
		fmt.Fprintf(s.output, "The dashboard is at http://%s/\n", listener.Addr())
		return dashboard.Serve(ctx, listener, dashboard.NewHandler(s.Client, allowedHosts))
	})
	flags := command.Flags()
	flags.TextVar(&address, "listen", netip.MustParseAddrPort(dashboard.DefaultAddress), "`IP:PORT` of the page")
	flags.StringSliceVar(&allowedHosts, "allow-host", nil, "DNS `names` by which browsers or a proxy may reach the page, besides localhost and IP addresses")
	flags.IntVar(&descriptor, "listen-fd", 0, "inherited listening socket to use instead of --listen")
	_ = flags.MarkHidden("listen-fd")
	_ = flags.MarkHidden("output")
	return command
}

func openDashboardListener(address netip.AddrPort, descriptor int) (net.Listener, error) {
	if descriptor == 0 {
		return net.Listen("tcp", address.String())
	}
	file := os.NewFile(uintptr(descriptor), "--listen-fd")
	defer file.Close()
	return net.FileListener(file)
}
