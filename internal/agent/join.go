package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"evac/internal/agent/datadir"
	"evac/internal/base/workqueue"
	"evac/internal/network/pki"
)

const (
	joinRetryDelay = 250 * time.Millisecond
	// Failed attempts are logged after joinLogDelay, and then once per joinLogInterval.
	joinLogDelay    = time.Second
	joinLogInterval = 10 * time.Second
)

// JoinConfig tells an agent or a gateway how to find its cluster.
type JoinConfig struct {
	DataDirectory, TokenFile string
	Seeds                    []string
	// Source is the local address of the connections to Seeds.
	Source netip.Addr
	Logger *slog.Logger
}

// JoinAsGateway returns the cluster's authority, and stores it if it came from a seed. It takes no
// lock, so a gateway can share the data directory of an agent.
func JoinAsGateway(ctx context.Context, config JoinConfig) (*pki.Authority, error) {
	authority, isStored, err := obtainAuthority(ctx, config)
	if err != nil || isStored {
		return authority, err
	}
	// A volume may have been mounted during the wait for a seed.
	if _, err := datadir.LoadAuthority(vfs.Default, config.DataDirectory, authority.GetClusterID()); err != nil {
		return nil, err
	}
	return authority, authority.Save(vfs.Default, config.DataDirectory)
}

// obtainAuthority returns the authority in the data directory. A node that has none obtains it from a
// seed, and keeps trying while none answers. It writes nothing.
func obtainAuthority(ctx context.Context, config JoinConfig) (authority *pki.Authority, isStored bool, err error) {
	// A node that has joined needs no token, but is refused if it has one of another cluster.
	token, cluster, tokenErr := readJoinToken(config.TokenFile)
	start, logLimiter := time.Now(), rate.Sometimes{Interval: joinLogInterval}
	for {
		// Each attempt reads the directory, whose volume may be mounted late while all seeds wait too.
		if authority, err = datadir.LoadAuthority(vfs.Default, config.DataDirectory, cluster); err != nil || authority != nil {
			return authority, true, err
		}
		if config.TokenFile == "" || len(config.Seeds) == 0 {
			return nil, false, fmt.Errorf("data directory %s belongs to no cluster; mount its volume, pass --join and --token-file, or run evac init to create a cluster", config.DataDirectory)
		}
		if tokenErr != nil {
			return nil, false, fmt.Errorf("read the join token in %s: %w", config.TokenFile, tokenErr)
		}
		if authority, err = pki.Join(ctx, config.Source, token, config.Seeds); err == nil {
			return authority, false, nil
		} else if errors.Is(err, pki.ErrInvalidToken) {
			return nil, false, fmt.Errorf("join with the token in %s: %w", config.TokenFile, err)
		}
		if time.Since(start) >= joinLogDelay {
			logLimiter.Do(func() { config.Logger.Warn("cannot join the cluster yet", "seeds", config.Seeds, "error", err) })
		}
		if err := workqueue.Sleep(ctx, joinRetryDelay); err != nil {
			return nil, false, err
		}
	}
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
