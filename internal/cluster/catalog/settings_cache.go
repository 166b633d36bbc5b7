package catalog

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/membership"
	"evac/internal/cluster/multiraft"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

const (
	// settingsRefreshInterval bounds the staleness of a host that missed the announcement of a change.
	settingsRefreshInterval    = 30 * time.Second
	minSettingsRefreshInterval = 2 * time.Second
	settingsRetryDelay         = 250 * time.Millisecond
	// maxAnnouncementCount limits the concurrent calls of an announcement. Those to a whole fleet would share the link
	// and the processors, and all miss their timeout together.
	maxAnnouncementCount = 32
)

var (
	fetchSettingsMethod    = transport.Method[struct{}, settingValues]{Name: "catalog.fetch-settings", Class: linksched.ClassControl}
	announceSettingsMethod = transport.Method[settingValues, struct{}]{Name: "catalog.announce-settings", Class: linksched.ClassControl}

	errNoReplica = errors.New("the host has no replica of the catalog shard")
)

// settingsCache holds the highest revision of each setting that this host has seen.
type settingsCache struct {
	mu sync.Mutex
	// values is copied on write, and nil until the first merge.
	values    settingValues
	callbacks []func()
	// saved is the content of Client.SettingsPath.
	saved atomic.Pointer[settingValues]
	// refreshRequested is nil before FollowSettings.
	refreshRequested atomic.Pointer[workqueue.Signal]
}

func (s *settingsCache) getValues() settingValues {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.values
}

// mergeNewer copies the values that have a higher revision in other, and reports whether there were any.
func (v settingValues) mergeNewer(other settingValues) (hasChanged bool) {
	for name, value := range other {
		if value.Revision > v[name].Revision {
			v[name], hasChanged = value, true
		}
	}
	return hasChanged
}

// mergeValues takes all settings of one replica or host.
func (s *settingsCache) mergeValues(values settingValues) {
	s.mu.Lock()
	merged, callbacks := settingValues{}, s.callbacks
	maps.Copy(merged, s.values)
	hasChanged := merged.mergeNewer(values) || s.values == nil
	s.values = merged
	s.mu.Unlock()
	if hasChanged {
		for _, callback := range callbacks {
			callback()
		}
	}
}

// OnSettingsChange calls callback, which must not block, after a result of GetCached has changed.
func (c *Client) OnSettingsChange(callback func()) {
	c.settings.mu.Lock()
	defer c.settings.mu.Unlock()
	c.settings.callbacks = append(c.settings.callbacks, callback)
}

// RequestSettingsRefresh follows a failure that an outdated result of GetCached would explain. It does not block.
func (c *Client) RequestSettingsRefresh() {
	if signal := c.settings.refreshRequested.Load(); signal != nil {
		signal.Notify()
	}
}

// FollowSettings keeps the results of GetCached current until stop is called. After its first read it wakes no group
// unless a setting is lost.
func (c *Client) FollowSettings() (stop func()) {
	fetchSettingsMethod.Handle(c.Transport, func(context.Context, ids.HostID, struct{}) (values settingValues, err error) {
		err = errNoReplica
		c.Groups.ViewLocal(settingsShard.GetGroup(), func(info multiraft.GroupInfo, state *multiraft.State) {
			// A replica without voters still waits for its first snapshot.
			if shard := (shardState{State: state}); len(info.Voters) > 0 && !shard.needsRebuild() {
				values, err = shard.listSettings()
			}
		})
		return values, err
	})
	c.servePools()
	announceSettingsMethod.Handle(c.Transport, func(_ context.Context, _ ids.HostID, values settingValues) (struct{}, error) {
		c.settings.mergeValues(values)
		return struct{}{}, nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	refreshRequested := workqueue.NewSignal()
	c.settings.refreshRequested.Store(&refreshRequested)
	var worker sync.WaitGroup
	if c.FS != nil {
		changed := workqueue.NewSignal()
		c.loadSettingsFile()
		c.OnSettingsChange(changed.Notify)
		worker.Go(func() {
			for changed.Wait(ctx, workqueue.AlignDelay(settingsRefreshInterval)) {
				c.saveSettingsFile()
			}
		})
	}
	worker.Go(func() {
		backoff := retry.Backoff{Min: settingsRetryDelay, Max: 2 * settingsRetryDelay}
		for attemptCount := 1; ctx.Err() == nil; attemptCount++ {
			if c.refreshSettings(ctx) != nil && c.settings.getValues() == nil {
				_ = workqueue.Sleep(ctx, backoff.DrawDelay(attemptCount))
			} else if workqueue.Sleep(ctx, minSettingsRefreshInterval) == nil {
				refreshRequested.Wait(ctx, settingsRefreshInterval-minSettingsRefreshInterval)
			}
		}
	})
	// The replica that answers refreshSettings may have restarted too, so the group itself is read once.
	worker.Go(func() {
		backoff := retry.Backoff{Min: settingsRetryDelay, Max: settingsRefreshInterval}
		for attemptCount := 1; workqueue.Sleep(ctx, backoff.DrawDelay(attemptCount)) == nil; attemptCount++ {
			ctx, cancel := context.WithTimeout(ctx, locateTimeout)
			_, err := c.readSettings(ctx)
			if cancel(); err == nil {
				return
			}
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

func (c *Client) refreshSettings(ctx context.Context) error {
	hosts := listShardHosts(c.Members, settingsShard)
	if info, _ := c.Groups.GetLocalInfo(settingsShard.GetGroup()); info.Settled || len(hosts) == 0 {
		hosts = []ids.HostID{c.Transport.GetHost()}
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	values, err := fetchSettingsMethod.Call(ctx, c.Transport, hosts[rand.N(len(hosts))], struct{}{})
	if err == nil {
		c.settings.mergeValues(values)
		err = c.restoreLostSettings(ctx, values)
	}
	return err
}

// announceSettings ignores the agents that do not answer, which learn of changed from refreshSettings.
func (c *Client) announceSettings(ctx context.Context, changed settingValues) {
	c.settings.mergeValues(changed)
	var calls errgroup.Group
	calls.SetLimit(maxAnnouncementCount)
	for _, host := range membership.ListAgents(c.Members) {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, c.Transport.ScaleTimeout(locateTimeout))
			defer cancel()
			_, _ = announceSettingsMethod.Call(ctx, c.Transport, host, c.settings.getValues())
			return nil
		})
	}
	_ = calls.Wait()
}
