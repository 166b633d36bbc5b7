package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"

	"github.com/spf13/cobra"

	"evac/internal/operator/metrics"
	"evac/internal/operator/webhook"
)

const defaultMetricsAddress = "127.0.0.1:7404"

// monitoringFlags configure the metrics, health and profiling endpoint of a node.
type monitoringFlags struct {
	address     string
	enablePprof bool
}

func (f *monitoringFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.address, "metrics-listen", defaultMetricsAddress, "`IP:PORT` for /metrics, /healthz and /readyz, which have no authentication, or off")
	command.Flags().BoolVar(&f.enablePprof, "pprof", false, "serve /debug/pprof/ at --metrics-listen, to loopback clients only")
}

// startServer continues without a listener if the default address is taken, as it is for the second
// node on a machine. The caller closes the server.
func (f *monitoringFlags) startServer(logger *slog.Logger) (*metrics.Server, error) {
	server := metrics.NewServer(f.enablePprof)
	if f.address == "off" {
		return server, nil
	}
	if _, err := netip.ParseAddrPort(f.address); err != nil {
		return nil, newExitError(exitUsage, "--metrics-listen %q is neither IP:PORT nor off", f.address)
	}
	listener, err := net.Listen("tcp", f.address)
	if err != nil && f.address == defaultMetricsAddress {
		logger.Warn("metrics and health checks are not served; choose another --metrics-listen", "error", err)
		return server, nil
	} else if err != nil {
		return nil, fmt.Errorf("--metrics-listen: %w", err)
	}
	logger.Info("serving metrics and health checks", "address", listener.Addr().String())
	go func() {
		if err := server.Serve(listener); err != nil {
			logger.Error("the metrics listener failed", "error", err)
		}
	}()
	return server, nil
}

type webhookFlags struct{ url, secretPath string }

func (f *webhookFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.url, "webhook-url", "", "`URL` that receives the cluster's events; set it on every agent")
	command.Flags().StringVar(&f.secretPath, "webhook-secret-file", "", "`file` with the key that signs webhook requests, at least 16 bytes")
}

// buildConfig returns nil unless a receiver is configured.
func (f *webhookFlags) buildConfig() (*webhook.Config, error) {
	if f.url == "" && f.secretPath == "" {
		return nil, nil
	}
	if f.url == "" || f.secretPath == "" {
		return nil, errors.New("--webhook-url and --webhook-secret-file must be set together")
	}
	return webhook.LoadConfig(f.url, f.secretPath)
}
