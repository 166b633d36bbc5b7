package drillcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"evac/internal/testing/drill/machines"
	"evac/internal/testing/drill/testbed"
)

// peersFileName passes the resolved peers to the sandbox, which has no name service. The file is in
// the data directory, because it contains the secret.
const peersFileName = "peers.json"

// machineOptions are the flags of a drill on several machines.
type machineOptions struct {
	index            int
	peers            []string
	hostMachineCount int
	port             uint16
	secretPath       string
}

func (o *machineOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&o.peers, "peers", nil, "names or IPv4 addresses of all machines of the drill, in the same order on each")
	flags.IntVar(&o.index, "machine-index", 0, "index of this machine in --peers, from 0")
	flags.IntVar(&o.hostMachineCount, "host-machines", 0, "run the hosts on at most this many machines, to leave more for the gateways and clients (default: one for each host)")
	flags.Uint16Var(&o.port, "peer-port", 7399, "UDP port that carries all traffic between the machines")
	flags.StringVar(&o.secretPath, "secret-file", "", "file with a random secret that all machines of the drill share")
}

// savePeers validates the options and writes them to dataDirectory. It returns false for a drill on
// one machine.
func (o *machineOptions) savePeers(ctx context.Context, dataDirectory string) (bool, error) {
	if len(o.peers) == 0 && o.index == 0 && o.hostMachineCount == 0 && o.secretPath == "" {
		return false, nil
	}
	if len(o.peers) == 0 || o.secretPath == "" {
		return false, errors.New("a drill on several machines needs both --peers and --secret-file")
	}
	if os.Geteuid() != 0 {
		return false, errors.New("a drill on several machines creates tunnels in the machine's network; run this command with sudo")
	}
	secret, err := os.ReadFile(o.secretPath)
	if err != nil {
		return false, fmt.Errorf("--secret-file: %w", err)
	}
	peers := machines.Peers{Index: o.index, Port: o.port, Secret: bytes.TrimSpace(secret), MaxHostMachineCount: o.hostMachineCount}
	for _, name := range o.peers {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
		if err != nil {
			return false, fmt.Errorf("--peers: %w", err)
		}
		peers.Addresses = append(peers.Addresses, addresses[0].Unmap())
	}
	if err := peers.Validate(); err != nil {
		return false, err
	}
	return true, writeJSONFile(filepath.Join(dataDirectory, peersFileName), peers)
}

// loadPeers reads the result of savePeers inside the sandbox. It returns nil for a drill on one machine.
func loadPeers(dataDirectory string) (*machines.Peers, error) {
	var peers machines.Peers
	if err := readJSONFile(filepath.Join(dataDirectory, peersFileName), &peers); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	peers.Network = testbed.OpenMachineNetwork()
	return &peers, nil
}
