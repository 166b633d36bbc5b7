package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"evac/internal/agent/datadir"
	"evac/internal/base/ids"
	"evac/internal/base/removal"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/keysync"
	"evac/internal/cluster/membership"
	"evac/internal/network/pki"
)

const (
	joinRetryDelay = 250 * time.Millisecond
	// Failed attempts are logged after joinLogDelay, and then once per joinLogInterval.
	joinLogDelay    = time.Second
	joinLogInterval = 10 * time.Second
	// maxCachedAddressCount bounds the former members that one attempt tries.
	maxCachedAddressCount = 16
	// sampledAddressCount bounds the seeds, and also the former members, that a connected node asks whether they refuse it.
	sampledAddressCount = 4
	// signerResumeTimeout leaves an agent most of the failover timeout in which to adopt its guests.
	signerResumeTimeout = 500 * time.Millisecond
)

// JoinConfig tells an agent or a gateway how to find its cluster.
type JoinConfig struct {
	DataDirectory, TokenFile string
	Seeds                    []string
	// Source is the local address of the connections to Seeds.
	Source netip.Addr
	// IsStable makes the node ask for the signing keys.
	IsStable bool
	Logger   *slog.Logger
}

// JoinAsGateway returns the cluster's authority, with its signing keys, and stores it. It takes no
// lock, so a gateway can share the data directory of an agent.
func JoinAsGateway(ctx context.Context, config JoinConfig) (*pki.Authority, error) {
	path := filepath.Join(config.DataDirectory, pki.GatewayFile)
	authority, isStored, err := obtainAuthority(ctx, config, func(found *pki.Authority) (*pki.Authority, error) {
		if own, err := pki.LoadAuthorityFile(vfs.Default, path); err == nil {
			found = own
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if !found.IsSigner() {
			found = nil // A gateway has no lasting host ID, so only a token can admit it.
		}
		return found, nil
	})
	if err != nil {
		return nil, err
	}
	// A volume may have been mounted during the wait for a seed.
	if _, err := datadir.LoadAuthority(vfs.Default, config.DataDirectory, authority.GetClusterID()); err != nil {
		return nil, err
	}
	if isStored {
		return authority, obtainSecrets(ctx, config, authority, ids.New[ids.HostID](), vfs.Default, path)
	}
	return authority, authority.SaveChanges(vfs.Default, path)
}

// obtainAuthority returns the authority in the data directory, as replaced by selectStored if that is not
// nil. A node that has none obtains it from a seed, and keeps trying while none answers. It writes nothing,
// and refuses a cluster of another release.
func obtainAuthority(ctx context.Context, config JoinConfig, selectStored func(*pki.Authority) (*pki.Authority, error)) (authority *pki.Authority, isStored bool, err error) {
	err = config.retryJoin(ctx, func() (isFinal bool, err error) {
		// A node that has joined needs no token, but is refused if it has one of another cluster.
		token, cluster, tokenErr := readJoinToken(config.TokenFile)
		// Each attempt reads the directory, whose volume may be mounted late while all seeds wait too.
		if authority, err = datadir.LoadAuthority(vfs.Default, config.DataDirectory, cluster); authority != nil && err == nil && selectStored != nil {
			authority, err = selectStored(authority)
		}
		switch isStored = authority != nil; {
		case err != nil || isStored:
			return true, err
		case config.TokenFile == "" || len(config.Seeds) == 0:
			return true, fmt.Errorf("data directory %s belongs to no cluster; mount its volume, pass --join and --token-file, or run evac init to create a cluster", config.DataDirectory)
		case tokenErr != nil:
			return true, fmt.Errorf("read the join token in %s: %w", config.TokenFile, tokenErr)
		}
		if authority, err = pki.Join(ctx, config.Source, pki.Node{IsStable: config.IsStable, Token: token}, config.Seeds); errors.Is(err, pki.ErrRejected) {
			return true, fmt.Errorf("join with the token in %s: %w", config.TokenFile, err)
		}
		return err == nil, err
	})
	if err == nil {
		authority.SetSigners(nil, config.IsStable)
		err = config.validateClusterRelease(ctx, authority)
	}
	return authority, isStored, err
}

// obtainSecrets returns when a host has received what it needs to run. A signing node needs nothing, and
// may be the first to start. It only asks once whether the cluster refuses it, and stores such a refusal
// in the file at path, so that its keys have no effect even if it next starts alone.
func obtainSecrets(ctx context.Context, config JoinConfig, authority *pki.Authority, host ids.HostID, files vfs.FS, path string) error {
	wasSigner := authority.IsSigner()
	err := config.retryJoin(ctx, func() (isFinal bool, err error) {
		ctx := ctx
		if authority.IsSigner() {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, signerResumeTimeout)
			defer cancel()
		}
		if err = config.resumeNode(ctx, authority, host, nil); errors.Is(err, pki.ErrRejected) {
			return true, fmt.Errorf("rejoin the cluster, for which a host without a valid identity needs a valid --token-file: %w", err)
		} else if authority.IsSigner() {
			return true, nil
		}
		return err == nil, err
	})
	if wasSigner && errors.Is(err, pki.ErrRejected) {
		err = errors.Join(err, authority.SaveChanges(files, path))
	}
	return err
}

// retryJoin calls attempt until its result is final.
func (c JoinConfig) retryJoin(ctx context.Context, attempt func() (isFinal bool, err error)) error {
	for start, logLimiter := time.Now(), (&rate.Sometimes{Interval: joinLogInterval}); ; {
		isFinal, err := attempt()
		if isFinal {
			return err
		}
		if time.Since(start) >= joinLogDelay {
			logLimiter.Do(func() { c.Logger.Warn("cannot join the cluster yet", "seeds", c.Seeds, "error", err) })
		}
		if err := workqueue.Sleep(ctx, joinRetryDelay); err != nil {
			return err
		}
	}
}

// resumeNode implements keysync.Config.Resume.
func (c JoinConfig) resumeNode(ctx context.Context, authority *pki.Authority, host ids.HostID, skipped map[netip.AddrPort]bool) error {
	cached := membership.ListCachedAddresses(vfs.Default, c.DataDirectory)
	addresses := slices.Concat(cached[:min(len(cached), 2)], c.Seeds, cached[:min(len(cached), maxCachedAddressCount)])
	if skipped != nil {
		addresses = slices.Concat(sampleAddresses(ctx, c.Seeds, skipped), sampleAddresses(ctx, cached, skipped))
	}
	return authority.Resume(ctx, c.Source, pki.Node{Host: host, IsStable: c.IsStable, Token: c.readToken()}, addresses)
}

// sampleAddresses resolves each HOST:PORT in addresses, and returns up to sampledAddressCount random results that are not skipped.
func sampleAddresses(ctx context.Context, addresses []string, skipped map[netip.AddrPort]bool) (sample []string) {
	for _, address := range addresses {
		name, portText, _ := net.SplitHostPort(address) // Gossip has validated the seeds.
		port, _ := strconv.ParseUint(portText, 10, 16)
		resolved, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name) // A name that fails is tried again next time.
		for _, ip := range resolved {
			if node := netip.AddrPortFrom(ip.Unmap(), uint16(port)); !skipped[node] {
				sample = append(sample, node.String())
			}
		}
	}
	rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
	return sample[:min(len(sample), sampledAddressCount)]
}

// NewKeysConfig returns the functions with which a running node stores authority in the file at path and recovers it.
func (c JoinConfig) NewKeysConfig(authority *pki.Authority, files vfs.FS, path string) keysync.Config {
	return keysync.Config{
		Save: func() error {
			err := authority.SaveChanges(files, path)
			if authority.IsDiscarded() && !authority.IsSigner() {
				err = errors.Join(err, removal.InitialTokens.RemoveFiles(files, c.DataDirectory))
			}
			return err
		},
		ReadToken: c.readToken, Logger: c.Logger,
		Resume: func(ctx context.Context, host ids.HostID, skipped map[netip.AddrPort]bool) error {
			return c.resumeNode(ctx, authority, host, skipped)
		},
	}
}

// readToken returns "" unless the node has a well-formed token.
func (c JoinConfig) readToken() string {
	if token, _, err := readJoinToken(c.TokenFile); err == nil {
		return token
	}
	return ""
}

// readJoinToken returns the token in the file at path and the ID of the cluster that issued it.
func readJoinToken(path string) (token, cluster string, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", "", err
	}
	token = strings.TrimPrefix(string(content), "\ufeff")
	cluster, err = pki.GetTokenClusterID(token)
	return token, cluster, err
}
