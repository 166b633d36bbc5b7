//go:build !race

package diskservice

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"
)

// slowRequestLog is a slog.Handler that keeps the attributes of the latest record about a slow request.
type slowRequestLog struct {
	fleetCounters
	attributes atomic.Pointer[map[string]slog.Value]
}

func (l *slowRequestLog) Handle(_ context.Context, record slog.Record) error {
	if record.Message == "a disk request was slow" {
		attributes := map[string]slog.Value{}
		for attribute := range record.Attrs {
			attributes[attribute.Key] = attribute.Value
		}
		l.attributes.Store(&attributes)
	}
	return nil
}

func TestSlowWriteIsLoggedWithItsCause(t *testing.T) {
	log := &slowRequestLog{}
	runCluster(t, clusterOptions{hostCount: 3, configure: func(config *Config) { config.Logger = slog.New(log) }}, func(c *testCluster) {
		device := c.attachDisk(c.hosts[0], 1)
		if c.writeBlock(device, 0, 7); log.attributes.Load() != nil {
			c.Fatalf("a fast write was logged with %v", *log.attributes.Load())
		}
		for _, host := range c.hosts {
			host.syncDelay.Store(int64(1200 * time.Millisecond))
		}
		c.hosts[2].syncDelay.Store(int64(1300 * time.Millisecond))
		duration := c.writeBlock(device, 0, 8)
		attributes := *log.attributes.Load()
		if attributes["member"].Duration() != duration.Round(time.Millisecond) || attributes["last_late_member"].Any() != c.hosts[2].id {
			c.Errorf("a write of %v was logged with %v, expected a wait for the member %s", duration, attributes, c.hosts[2].id)
		}
	})
}
