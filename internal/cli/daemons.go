package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"evac/internal/agent"
	"evac/internal/agent/datadir"
	"evac/internal/base/runtimetune"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/cluster/placement"
	"evac/internal/control/notice"
	"evac/internal/memory/standby"
	"evac/internal/network/pki"
	"evac/internal/operator/metrics"
	"evac/internal/route/gateway"
	"evac/internal/route/overlay/tunnel"
	"evac/internal/vm/driver"
	"evac/internal/vm/driver/qemu"
)

const (
	defaultDataDirectory = "/var/lib/evac"
	// minDrainTimeout leaves time to stop the guests and hand over the leaderships.
	minDrainTimeout = 2 * time.Second
)

func newInitCommand() *cobra.Command {
	var dataDirectory string
	var settings pki.Settings
	var store objectStoreFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster in the data directory of its first agent",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := validateSettings(settings); err != nil {
				return exitError{err, exitUsage}
			}
			authority, err := pki.CreateAuthority(settings)
			if err != nil {
				return err
			}
			clusterID, err := store.createCluster(command.Context(), command.ErrOrStderr(), dataDirectory, authority)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Created cluster %s.\nJoin token:        %s\nAdmin credentials: %s\nNext, run evac agent with this data directory.\n",
				clusterID, filepath.Join(dataDirectory, datadir.JoinTokenFile), filepath.Join(dataDirectory, datadir.CredentialsFile))
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&dataDirectory, "data-dir", defaultDataDirectory, "data directory of the first agent")
	flags.TextVar(&settings.VMNetwork, "vm-network", netip.MustParsePrefix("10.200.0.0/16"), "IPv4 `prefix` from which VMs get their addresses")
	flags.BoolVar(&settings.AcceptsDiskRisk, "accept-disk-risk", false, acceptDiskRiskUsage)
	flags.IntVar(&settings.GroupSize, "group-size", placement.DefaultGroupSize, "voters of each VM, disk and address group: 3 or 5")
	store.registerFlags(command, newKeyUsage)
	return command
}

// maxVMPrefixLength leaves each catalog shard at least two addresses.
const maxVMPrefixLength = 26

// validateSettings guards the settings of a new cluster, whose network cannot change later.
func validateSettings(settings pki.Settings) error {
	network := settings.VMNetwork
	if err := placement.ValidateGroupSize(settings.GroupSize); err != nil {
		return fmt.Errorf("--group-size: %w", err)
	}
	switch {
	case !network.Addr().Is4() || !network.Addr().IsGlobalUnicast() || network.Bits() > maxVMPrefixLength:
		return fmt.Errorf("--vm-network is %s, expected a routable IPv4 prefix of at most %d bits, such as 10.200.0.0/16", network, maxVMPrefixLength)
	case network != network.Masked():
		return fmt.Errorf("--vm-network %s has host bits; the prefix is %s", network, network.Masked())
	}
	return nil
}

// nodeFlags are the settings that agents and gateways share.
type nodeFlags struct {
	dataDirectory, name, tokenFile string
	address                        netip.AddrPort
	seeds                          []string
	logLevel                       slog.Level
	logFormat                      string
	monitoring                     monitoringFlags
}

func (f *nodeFlags) registerFlags(command *cobra.Command) {
	hostname, _ := os.Hostname()
	flags := command.Flags()
	flags.StringVar(&f.dataDirectory, "data-dir", defaultDataDirectory, "data directory")
	flags.StringVar(&f.name, "name", hostname, "name of this host, unique in the cluster (default: the hostname)")
	flags.Lookup("name").DefValue = ""
	flags.TextVar(&f.address, "listen", netip.AddrPort{}, "`IP:PORT` at which other hosts reach this one; the next three ports are used too")
	flags.StringSliceVar(&f.seeds, "join", nil, "`HOST:PORT` of hosts that are in the cluster")
	flags.StringVar(&f.tokenFile, "token-file", "", "file with a join token, needed until the host has joined")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "`level`: debug, info, warn or error")
	addChoiceFlag(command, &f.logFormat, "log-format", "", "format of the log on standard error", "text", "json")
	f.monitoring.registerFlags(command)
	addConfigFlag(command)
}

func (f *nodeFlags) validateFlags() error {
	if !f.address.IsValid() || f.address.Addr().IsUnspecified() || f.address.Port() == 0 || f.address.Port() > 65535-agent.APIPortOffset {
		return fmt.Errorf("--listen needs an address at which other hosts reach this one, such as 192.0.2.10:7400")
	}
	if f.dataDirectory == "" {
		return errors.New("--data-dir is empty")
	}
	return vmrecord.ValidateName("--name", f.name)
}

func newAgentCommand() *cobra.Command {
	var node nodeFlags
	var config agent.Config
	var lifecycle, guestUser string
	var poolProviders []string
	var notices noticeFlags
	var receiver webhookFlags
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run the agent of a host",
		Long: `Run the agent of a host.

SIGTERM drains the host and then exits. Guests that have not left within --drain-timeout are restarted
elsewhere, and the exit status is then 1. A second signal exits at once, which kills the guests.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := completeAgentConfig(&config, node, lifecycle)
			if err == nil {
				config.Notices, err = notices.buildConfig()
			}
			if err == nil {
				config.Webhook, err = receiver.buildConfig()
			}
			if err == nil {
				config.PoolProviders, err = parsePoolProviders(poolProviders, config.Member.OnDemand)
			}
			if err == nil {
				config.GuestUser, err = lookupGuestUser(guestUser, driver.CheckUserPrivileges())
			}
			if err != nil {
				return exitError{err, exitUsage}
			}
			if config.Logger, config.Metrics, err = node.startDaemon(command); err != nil {
				return err
			}
			defer config.Metrics.Close()
			if config.Notices != nil && !command.Flags().Changed("expected-notice") {
				config.ExpectedNotice = config.Notices.GetExpectedNotice()
			}
			if !config.Member.OnDemand && !command.Flags().Changed("notice-source") {
				recordMissingNoticeSource(&config)
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			config.Drain = handleStopSignals(cancel)
			agent.LimitProcessors(config.Member.LinkBytesPerSecond)
			runtimetune.LimitHeapGrowth()
			if err = agent.Run(ctx, config); errors.Is(err, agent.ErrInvalidSetup) {
				return exitError{err, exitUsage}
			}
			return err
		},
	}
	node.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&config.Member.Zone, "zone", "default", "failure zone of this host")
	flags.Var(newBytesFlag(&config.Member.MemoryBytes), "memory", "memory for guests, such as 180GiB")
	flags.Var(newBytesFlag(&config.Member.DiskBytes), "disk", "space for disk replicas and standby files, such as 8TiB")
	flags.BoolVar(&config.AllowOvercommit, "allow-overcommit", false, "accept a --memory or --disk above what the machine has, and new VMs on busy CPUs; guests and disks fail if it runs out")
	flags.Var(newRateFlag(&config.Member.LinkBytesPerSecond), "link", "rate of the network link, such as 25Gbit")
	addChoiceFlag(command, &lifecycle, "lifecycle", "", "each disk keeps one copy on an on-demand host if it can", "spot", "on-demand")
	flags.StringSliceVar(&poolProviders, "pool-provider", nil, poolProviderUsage)
	notices.registerFlags(command)
	receiver.registerFlags(command)
	flags.Float64Var(&config.CPUOvercommit, "cpu-overcommit", placement.DefaultCPUOvercommit, "virtual CPUs per CPU of this host, beyond which it refuses new qemu VMs")
	flags.Float64Var(&config.ReserveFraction, "evacuation-reserve", placement.DefaultReserveFraction, "fraction of --memory and of --disk that new VMs cannot use")
	addDurationFlag(command, &config.ExpectedNotice, "expected-notice", defaultNotice, "notice that sets the standby refresh, limits the size of disks, and against which the host reports its slack (default: that of --notice-source, or 2m)")
	flags.Lookup("expected-notice").DefValue = ""
	flags.StringVar(&config.GuestPath, "guest-path", "", "path of evac-guest (default: beside this binary)")
	flags.StringVar(&guestUser, "guest-user", "nobody", "`name` of the user as which guests run, who needs no access to any file; self is the agent's user, which isolates nothing")
	addQEMUFlags(command, &config.QEMU)
	flags.StringVar(&config.QEMU.UEFIFirmwarePath, "qemu-uefi-firmware", "/usr/share/ovmf/OVMF.fd", "OVMF `file` for VMs with the option firmware=uefi")
	flags.StringVar(&config.QEMU.ImageDirectory, "qemu-image-dir", "/usr/local/share/evac/images", "`directory` of the kernels and initramfs archives that VMs may name")
	addDurationFlag(command, &config.DrainTimeout, "drain-timeout", 10*time.Minute, "longest time between SIGTERM and the exit")
	flags.BoolVar(&config.StandbyOptions.Disabled, "no-standby", false, "do not copy cold pages to other hosts ahead of a notice")
	flags.Float64Var(&config.StandbyOptions.RefreshBudget, "standby-refresh-budget", standby.DefaultRefreshBudget, "fraction of --link for refreshing standby pages beyond what --expected-notice requires")
	config.StandbyOptions.CrossZoneBytesPerDay = standby.DefaultCrossZoneBytesPerDay
	flags.Var(newBytesFlag(&config.StandbyOptions.CrossZoneBytesPerDay), "standby-cross-zone-budget", "bytes per day for refreshing standby pages in other zones")
	flags.BoolVar(&config.StandbyOptions.SingleZoneReplica, "standby-single-zone-copy", false, "keep at most one standby copy of a VM in this host's zone, which a wave may take too")
	flags.BoolVar(&config.StandbyOptions.FilesOnly, "standby-files-only", false, "keep no standby copies in the part of --memory that guests leave idle")
	flags.BoolVar(&config.StandbyOptions.SameZone, "standby-same-zone", false, "keep standby pages only in this host's zone, where traffic is free but a wave may take the holders too")
	flags.BoolVar(&config.EnableFailpoints, "enable-failpoints", false, "let drills hold migrations; never use in production")
	for _, name := range []string{"listen", "memory", "disk", "link"} {
		_ = command.MarkFlagRequired(name)
	}
	return command
}

func addQEMUFlags(command *cobra.Command, settings *qemu.Settings) {
	command.Flags().StringVar(&settings.BinaryPath, "qemu-path", "qemu-system-x86_64", "`path` of QEMU 10 or later, for VMs of the qemu driver")
	addChoiceFlag(command, &settings.Accelerator, "qemu-accelerator", "", "software emulation, or KVM (untested); equal on all hosts", qemu.AcceleratorTCG, qemu.AcceleratorKVM)
}

func completeAgentConfig(config *agent.Config, node nodeFlags, lifecycle string) error {
	if err := node.validateFlags(); err != nil {
		return err
	}
	if err := vmrecord.ValidateName("--zone", config.Member.Zone); err != nil {
		return err
	}
	if config.DrainTimeout < minDrainTimeout {
		return fmt.Errorf("--drain-timeout %v is less than %v", config.DrainTimeout, minDrainTimeout)
	}
	if config.Member.MemoryBytes <= 0 || config.Member.DiskBytes <= 0 || config.Member.LinkBytesPerSecond <= 0 {
		return fmt.Errorf("--memory, --disk and --link must be positive")
	}
	if budget := config.StandbyOptions.RefreshBudget; !(budget >= 0 && budget <= 1) {
		return fmt.Errorf("--standby-refresh-budget %v is not between 0 and 1", budget)
	}
	if !(config.CPUOvercommit > 0 && config.CPUOvercommit <= 1000) {
		return fmt.Errorf("--cpu-overcommit %v is not more than 0 and at most 1000", config.CPUOvercommit)
	}
	if !(config.ReserveFraction >= 0 && config.ReserveFraction < 1) {
		return fmt.Errorf("--evacuation-reserve %v is not at least 0 and less than 1", config.ReserveFraction)
	}
	var err error
	if config.GuestPath, err = resolveGuestPath(config.GuestPath); err != nil {
		return err
	}
	if _, err := os.Stat(config.GuestPath); err != nil {
		return fmt.Errorf("find evac-guest, or name it with --guest-path: %w", err)
	}
	config.DataDirectory, config.Seeds, config.TokenFile = node.dataDirectory, node.seeds, node.tokenFile
	config.KeeperArguments = []string{os.Args[0], keeperCommandName}
	config.Member.Release = getVersion().Version
	config.Member.Name, config.Member.Address, config.Member.OnDemand = node.name, node.address, lifecycle == "on-demand"
	return nil
}

// resolveGuestPath returns path, or the evac-guest beside this binary if path is empty.
func resolveGuestPath(path string) (string, error) {
	if path != "" {
		return filepath.Abs(path)
	}
	executable, err := os.Executable()
	return filepath.Join(filepath.Dir(executable), "evac-guest"), err
}

type noticeFlags struct {
	config          notice.Config
	rebalanceAction string
}

func (f *noticeFlags) registerFlags(command *cobra.Command) {
	addChoiceFlag(command, &f.config.Source, "notice-source", "", "cloud to poll for revocation notices", "none", notice.SourceAWS, notice.SourceGCP, notice.SourceAzure)
	command.Flags().StringVar(&f.config.Endpoint, "notice-endpoint", "", "`URL` of the metadata service (default: "+notice.CloudEndpoint+")")
	addDurationFlag(command, &f.config.PollInterval, "notice-interval", notice.DefaultPollInterval, "time between two polls")
	addChoiceFlag(command, &f.rebalanceAction, "aws-rebalance", "", "response to a rebalance recommendation", string(notice.ActionCordon), string(notice.ActionDrain), string(notice.ActionIgnore))
	addDurationFlag(command, &f.config.GCPNotice, "gcp-notice", notice.DefaultGCPNotice, "time that a preempted GCP instance has left")
}

// buildConfig returns nil unless a source is selected.
func (f *noticeFlags) buildConfig() (*notice.Config, error) {
	if f.config.Source == "none" {
		if f.config.Endpoint != "" {
			return nil, fmt.Errorf("--notice-endpoint %s has no effect without --notice-source", f.config.Endpoint)
		}
		return nil, nil
	}
	f.config.Endpoint, f.config.RebalanceAction = cmp.Or(f.config.Endpoint, notice.CloudEndpoint), notice.Action(f.rebalanceAction)
	return &f.config, f.config.Validate()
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
	var tunName, zone, poolHook string
	var allowedTexts []string
	var upstreamText string
	var shutdownDelay time.Duration
	var publicPacketRate int
	var packing tunnel.Packing
	var allowsMissingExpiryFilter bool
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Forward packets between clients and VMs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := node.validateFlags(); err != nil {
				return exitError{err, exitUsage}
			}
			if publicPacketRate <= 0 {
				return newExitError(exitUsage, "--public-packet-rate is %d, expected a positive number", publicPacketRate)
			}
			if packing.MaxDatagramRate < 0 {
				return newExitError(exitUsage, "--max-datagram-rate is %d, expected a positive number or 0", packing.MaxDatagramRate)
			}
			upstream, err := parseDNSUpstream(upstreamText)
			if err != nil {
				return err
			}
			var guestAllowed []netip.Prefix
			for _, text := range allowedTexts {
				prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
				if err != nil {
					return newExitError(exitUsage, "--guest-allow has %q, expected a prefix such as 192.0.2.2/32", text)
				}
				guestAllowed = append(guestAllowed, prefix)
			}
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGTERM, syscall.SIGINT)
			defer stop()
			logger, metricsServer, err := node.startDaemon(command)
			if err != nil {
				return err
			}
			defer metricsServer.Close()
			join := agent.JoinConfig{
				DataDirectory: node.dataDirectory, TokenFile: node.tokenFile, Seeds: node.seeds, Source: node.address.Addr(), IsStable: true, Logger: logger,
			}
			authority, err := agent.JoinAsGateway(ctx, join)
			if ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			defer context.AfterFunc(ctx, func() {
				stop() // A second signal ends the process at once.
				logger.Info("stopping", "shutdown_delay", shutdownDelay)
			})()
			return gateway.Run(command.Context(), gateway.Config{
				Name: node.name, Release: getVersion().Version, DataDirectory: node.dataDirectory, Address: node.address, Seeds: node.seeds,
				Authority: authority, Zone: zone, PoolHook: strings.TrimSpace(poolHook), PublicPacketRate: publicPacketRate, Packing: packing,
				TUNName: tunName, Drain: ctx.Done(), ShutdownDelay: shutdownDelay, AllowsMissingExpiryFilter: allowsMissingExpiryFilter, Logger: logger,
				Keys: join.NewKeysConfig(authority, vfs.Default, filepath.Join(node.dataDirectory, pki.GatewayFile)), GuestAllowed: guestAllowed, DNSUpstream: upstream,
				OnStart: func(getStats func() gateway.Stats) {
					context.AfterFunc(ctx, metricsServer.SetSource(metrics.Gateway{Name: node.name, GetStats: getStats}))
				},
			})
		},
	}
	node.registerFlags(command)
	command.Flags().StringVar(&zone, "zone", "", "zone of this gateway, whose agents and address pools prefer it")
	command.Flags().IntVar(&publicPacketRate, "public-packet-rate", gateway.DefaultPublicPacketRate, "packets per second that one VM gets from public networks")
	command.Flags().IntVar(&packing.MaxDatagramRate, "max-datagram-rate", 0, "overlay datagrams per second, in both directions, above which packets wait up to 15 ms to share them; 0 is unlimited")
	command.Flags().StringVar(&poolHook, "pool-hook", "", "shell `command` that makes the network route the address pool $PREFIX to this gateway; without it, pools do not fail over")
	command.Flags().StringSliceVar(&allowedTexts, "guest-allow", nil, "`prefixes` that guests may reach although they are link-local or hold nodes")
	command.Flags().StringVar(&upstreamText, "dns-upstream", "", "IP `address`, with an optional port, of the resolver for the guests' other names, after their dns_servers")
	command.Flags().BoolVar(&allowsMissingExpiryFilter, "allow-missing-expiry-filter", false, "start without CAP_BPF, although a frozen gateway can then forward packets of a VM's former host")
	command.Flags().StringVar(&tunName, "tun", gateway.DefaultTUNName, "name of the TUN device to create")
	addDurationFlag(command, &shutdownDelay, "shutdown-delay", 0, "time after SIGTERM for which /readyz fails and packets are still forwarded, so that routes can move first")
	_ = command.MarkFlagRequired("listen")
	return command
}
