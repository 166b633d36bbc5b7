package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"evac/internal/agent"
	"evac/internal/gateway"
	"evac/internal/ownership/vmrecord"
	"evac/internal/pki"
	"evac/internal/placement"
)

const defaultDataDirectory = "/var/lib/evac"

func newInitCommand() *cobra.Command {
	var dataDirectory string
	var settings pki.Settings
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster in the data directory of its first agent",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			clusterID, err := agent.InitCluster(dataDirectory, settings)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created cluster %s.\nJoin token:        %s\nAdmin credentials: %s\nNext, run evac agent with this data directory.\n",
				clusterID, filepath.Join(dataDirectory, agent.JoinTokenFile), filepath.Join(dataDirectory, agent.CredentialsFile))
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data directory of the first agent")
	flags.TextVar(&settings.VMNetwork, "vm-network", netip.MustParsePrefix("10.200.0.0/16"), "IPv4 `prefix` from which VMs get their addresses")
	flags.IntVar(&settings.GroupSize, "group-size", 3, "voters of each VM, disk and address group: 3 or 5")
	return command
}

// nodeFlags are the settings that agents and gateways share.
type nodeFlags struct {
	dataDirectory, name, tokenFile string
	address                        netip.AddrPort
	seeds                          []string
	logLevel                       slog.Level
}

func (f *nodeFlags) register(command *cobra.Command) {
	hostname, _ := os.Hostname()
	flags := command.Flags()
	flags.StringVar(&f.dataDirectory, "data-dir", defaultDataDirectory, "data directory")
	flags.StringVar(&f.name, "name", hostname, "name of this host, unique in the cluster")
	flags.TextVar(&f.address, "listen", netip.AddrPort{}, "`IP:PORT` at which other hosts reach this one; the next three ports are used too")
	flags.StringSliceVar(&f.seeds, "join", nil, "`HOST:PORT` of hosts that are in the cluster")
	flags.StringVar(&f.tokenFile, "token-file", "", "file with a join token, needed until the host has joined")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
}

func (f *nodeFlags) validate() error {
	if !f.address.IsValid() || f.address.Addr().IsUnspecified() || f.address.Port() == 0 || f.address.Port() > 65535-agent.APIPortOffset {
		return fmt.Errorf("--listen needs an address at which other hosts reach this one, such as 192.0.2.10:7400")
	}
	return vmrecord.ValidateName("--name", f.name)
}

func (f *nodeFlags) newLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: f.logLevel}))
}

func newAgentCommand() *cobra.Command {
	var node nodeFlags
	var config agent.Config
	var lifecycle string
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run the agent of a host",
		Long:  "Run the agent of a host.\n\nSIGTERM or SIGINT drains the host and then exits. A second signal exits at once, which kills the guests.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := completeAgentConfig(&config, node, lifecycle); err != nil {
				return err
			}
			config.Logger = node.newLogger(command)
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			config.Drain = handleStopSignals(cancel)
			return agent.Run(ctx, config)
		},
	}
	node.register(command)
	flags := command.Flags()
	flags.StringVar(&config.Member.Zone, "zone", "default", "failure zone of this host")
	flags.Var(newBytesFlag(&config.Member.MemoryBytes), "memory", "memory for guests, such as 180GiB")
	flags.Var(newBytesFlag(&config.Member.DiskBytes), "disk", "space for disk replicas and standby files, such as 8TiB")
	flags.Var(newRateFlag(&config.Member.LinkBytesPerSecond), "link", "rate of the network link, such as 25Gbit")
	flags.StringVar(&lifecycle, "lifecycle", "spot", "spot or on-demand")
	flags.Float64Var(&config.ReserveFraction, "evacuation-reserve", placement.DefaultReserveFraction, "fraction of --memory that new VMs cannot use")
	flags.DurationVar(&config.ExpectedNotice, "expected-notice", 2*time.Minute, "notice against which the host reports its slack")
	flags.StringVar(&config.GuestPath, "guest-path", "", "path of evac-guest (default: beside this binary)")
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", 10*time.Minute, "longest time between SIGTERM and the exit")
	flags.BoolVar(&config.DisableStandby, "no-standby", false, "do not copy cold pages to other hosts ahead of a notice")
	flags.BoolVar(&config.EnableFailpoints, "enable-failpoints", false, "let drills hold migrations; never use in production")
	for _, name := range []string{"listen", "memory", "disk", "link"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

func completeAgentConfig(config *agent.Config, node nodeFlags, lifecycle string) error {
	if err := node.validate(); err != nil {
		return err
	}
	if err := vmrecord.ValidateName("--zone", config.Member.Zone); err != nil {
		return err
	}
	if lifecycle != "spot" && lifecycle != "on-demand" {
		return fmt.Errorf("--lifecycle %q is neither spot nor on-demand", lifecycle)
	}
	if config.Member.MemoryBytes <= 0 || config.Member.DiskBytes <= 0 || config.Member.LinkBytesPerSecond <= 0 {
		return fmt.Errorf("--memory, --disk and --link must be positive")
	}
	if !(config.ReserveFraction >= 0 && config.ReserveFraction < 1) {
		return fmt.Errorf("--evacuation-reserve %v is not at least 0 and less than 1", config.ReserveFraction)
	}
	if config.GuestPath == "" {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		config.GuestPath = filepath.Join(filepath.Dir(executable), "evac-guest")
	}
	if _, err := os.Stat(config.GuestPath); err != nil {
		return fmt.Errorf("find evac-guest, or name it with --guest-path: %w", err)
	}
	config.DataDirectory, config.Seeds, config.TokenFile = node.dataDirectory, node.seeds, node.tokenFile
	config.Member.Name, config.Member.Address, config.Member.OnDemand = node.name, node.address, lifecycle == "on-demand"
	return nil
}

// handleStopSignals closes the returned channel at the first signal and calls abort at the second.
func handleStopSignals(abort func()) <-chan struct{} {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGTERM, syscall.SIGINT)
	drain := make(chan struct{})
	go func() {
		<-signals
		close(drain)
		<-signals
		abort()
	}()
	return drain
}

func newGatewayCommand() *cobra.Command {
	var node nodeFlags
	var tunName string
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Forward packets between clients and VMs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := node.validate(); err != nil {
				return err
			}
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGTERM, syscall.SIGINT)
			defer stop()
			logger := node.newLogger(command)
			authority, err := agent.JoinCluster(ctx, node.dataDirectory, node.tokenFile, node.seeds, logger)
			if err != nil {
				return err
			}
			return gateway.Run(ctx, gateway.Config{
				Name: node.name, DataDirectory: node.dataDirectory, Address: node.address, Seeds: node.seeds,
				Authority: authority, TUNName: tunName, Logger: logger,
			})
		},
	}
	node.register(command)
	command.Flags().StringVar(&tunName, "tun", gateway.DefaultTUNName, "name of the TUN device to create")
	_ = command.MarkFlagRequired("listen")
	return command
}
