package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"evac/internal/base/durable"
	"evac/internal/base/ids"
	"evac/internal/cluster/catalog/hostpool"
	"evac/internal/cluster/membership"
	"evac/internal/control/poolcontrol"
	"evac/internal/network/pki"
	"evac/internal/network/transport"
)

const (
	poolFileName    = "pool-instance.json"
	poolJoinTimeout = 5 * time.Second
)

// poolMembership is the content of poolFileName. Launch is zero for a host of no pool. Instance is empty until the
// catalog has the host's join, and the controller may terminate the machine until then.
type poolMembership struct {
	Launch   hostpool.LaunchID `json:"launch"`
	Instance string            `json:"instance,omitempty"`

	files vfs.FS
	path  string
}

// loadPoolMembership stores the launch of a new host's token before the host has an identity, with which it could start
// without that token.
func loadPoolMembership(files vfs.FS, config JoinConfig) (*poolMembership, error) {
	m := &poolMembership{files: files, path: files.PathJoin(config.DataDirectory, poolFileName)}
	content, err := durable.ReadFile(files, m.path)
	if errors.Is(err, fs.ErrNotExist) {
		if m.Launch = hostpool.LaunchID(pki.GetTokenLaunch(config.readToken())); m.Launch == 0 {
			return m, nil
		}
		return m, m.saveFile()
	} else if err == nil {
		err = json.Unmarshal(content, m)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", m.path, err)
	}
	return m, nil
}

func (m *poolMembership) saveFile() error {
	content, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(m.files, m.path, append(content, '\n'))
}

// joinPool returns when the host may take work. It precedes the host's first gossip.
func (m *poolMembership) joinPool(ctx context.Context, config Config, gossip *membership.Gossip, t *transport.Transport) error {
	if m.Launch == 0 || m.Instance != "" {
		return nil
	}
	request := hostpool.Join{Launch: m.Launch, Address: config.Member.Address.Addr(), HostName: config.Member.Name}
	err := config.getJoinConfig().retryJoin(ctx, func() (isFinal bool, err error) {
		ctx, cancel := context.WithTimeout(ctx, poolJoinTimeout)
		defer cancel()
		var mu sync.Mutex
		err = errors.New("no seed has admitted the host to its pool")
		gossip.CallSeeds(ctx, func(seed ids.HostID) {
			instance, callErr := poolcontrol.JoinMethod.Call(ctx, t, seed, request)
			mu.Lock()
			defer mu.Unlock()
			if err = errors.Join(err, callErr); callErr == nil {
				m.Instance = instance
				cancel()
			}
		})
		if m.Instance != "" {
			return true, nil
		}
		return errors.Is(err, hostpool.ErrJoinRefused), err
	})
	if errors.Is(err, hostpool.ErrJoinRefused) {
		return fmt.Errorf("%w: %w", ErrInvalidSetup, err)
	} else if err != nil {
		return err
	}
	return m.saveFile()
}
