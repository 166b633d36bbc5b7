// Package webhook posts the cluster's events to an HTTP receiver.
//
// The leader of each catalog shard delivers that shard's history in order. The cursor is part of
// the shard's replicated state and advances only after a 2xx response, so delivery is at least once
// across crashes and leader changes. Events are read from the history, not from a queue: nothing
// that produces an event waits for the receiver, and a slow receiver costs no memory.
//
// Any other status, a redirect or a timeout is retried with a backoff of up to 30 s. A recovery of the catalog can repeat old
// events. A changed deadline has no capacity_needed. Each agent records a burst of 20 create_refused events, then one per
// second.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"evac/internal/base/ids"
	"evac/internal/base/retry"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
)

const (
	maxBatchEventCount = 100
	minSecretBytes     = 16
	maxResponseBytes   = 64 << 10
	requestTimeout     = 10 * time.Second
	catalogTimeout     = 5 * time.Second
	// batchDelay collects the events of a burst, so that an evacuation causes few cursor commits.
	batchDelay = 200 * time.Millisecond
	minBackoff = 500 * time.Millisecond
	maxBackoff = 30 * time.Second
)

// Config describes the receiver.
type Config struct {
	URL    string
	Secret []byte
	// Transport is http.DefaultTransport if it is nil.
	Transport http.RoundTripper
}

// LoadConfig validates rawURL and reads the secret. Errors omit the URL, which may hold a token.
func LoadConfig(rawURL, secretPath string) (*Config, error) {
	if parsed, err := url.Parse(rawURL); err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" {
		return nil, errors.New("the webhook URL must have the form https://HOST/PATH or http://HOST/PATH")
	}
	secret, err := os.ReadFile(secretPath)
	if err != nil {
		return nil, fmt.Errorf("read the webhook secret: %w", err)
	}
	if secret = bytes.TrimSpace(secret); len(secret) < minSecretBytes {
		return nil, fmt.Errorf("the webhook secret in %s has %d bytes, expected at least %d", secretPath, len(secret), minSecretBytes)
	}
	return &Config{URL: rawURL, Secret: secret}, nil
}

// Stats describes the deliveries of one agent. The counts are totals since Start.
type Stats struct {
	DeliveredEventCount, DroppedEventCount, FailureCount int64
	// PendingEventCount is the current backlog of the shards that the agent leads.
	PendingEventCount uint64
}

// Sender has no goroutines while no event is pending.
type Sender struct {
	config      Config
	clusterID   string
	catalog     *catalog.Client
	client      *http.Client
	logger      *slog.Logger
	queue       *workqueue.Queue[catalog.Shard]
	unsubscribe func()

	deliveredCount, droppedCount, failureCount atomic.Int64
}

// Start delivers the events of every shard that this host leads, now or later.
func Start(config Config, clusterID string, catalogClient *catalog.Client, logger *slog.Logger) *Sender {
	s := &Sender{config: config, clusterID: clusterID, catalog: catalogClient, logger: logger, client: &http.Client{
		Transport: config.Transport, Timeout: requestTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	s.queue = workqueue.New(logger, s.deliverShard)
	s.unsubscribe = catalogClient.Groups.OnChange(ids.KindCatalog, func(group ids.GroupID) { s.queue.Add(catalog.Shard(group.Key)) })
	for shard := range catalog.Shard(catalog.ShardCount) {
		s.queue.Add(shard)
	}
	return s
}

// Close cancels the running requests.
func (s *Sender) Close() {
	s.unsubscribe()
	s.queue.Close()
}

// GetStats returns the current counters.
func (s *Sender) GetStats() Stats {
	stats := Stats{DeliveredEventCount: s.deliveredCount.Load(), DroppedEventCount: s.droppedCount.Load(), FailureCount: s.failureCount.Load()}
	for shard := range catalog.Shard(catalog.ShardCount) {
		stats.PendingEventCount += s.catalog.CountUndeliveredEvents(shard)
	}
	return stats
}

// deliverShard has its own backoff, because every new event would end that of the queue.
func (s *Sender) deliverShard(ctx context.Context, shard catalog.Shard) error {
	delay, failureCount := batchDelay, 0
	for s.catalog.CountUndeliveredEvents(shard) > 0 && workqueue.Sleep(ctx, delay) == nil {
		err := s.deliverBatch(ctx, shard)
		if err == nil || ctx.Err() != nil {
			delay, failureCount = batchDelay, 0
			continue
		}
		s.failureCount.Add(1)
		failureCount++
		delay = retry.Backoff{Min: minBackoff, Max: maxBackoff}.DrawDelay(failureCount)
		s.logger.Warn("webhook delivery failed", "shard", shard, "retry_delay", delay, "error", err)
	}
	return nil
}

func (s *Sender) deliverBatch(ctx context.Context, shard catalog.Shard) error {
	readCtx, cancelRead := context.WithTimeout(ctx, catalogTimeout)
	defer cancelRead()
	batch, err := s.catalog.ReadUndeliveredEvents(readCtx, shard, maxBatchEventCount)
	if err != nil || len(batch.Events) == 0 {
		return err
	}
	if err := s.postPayload(ctx, buildPayload(s.clusterID, batch)); err != nil {
		return err
	}
	commitCtx, cancelCommit := context.WithTimeout(ctx, catalogTimeout)
	defer cancelCommit()
	if err := s.catalog.AcknowledgeEvents(commitCtx, shard, batch); err != nil {
		return fmt.Errorf("commit the delivery cursor: %w", err)
	}
	s.deliveredCount.Add(int64(len(batch.Events)))
	s.droppedCount.Add(int64(batch.DroppedCount))
	return nil
}

func (s *Sender) postPayload(ctx context.Context, payload Payload) error {
	body, err := json.Marshal(payload)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.config.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "evac")
	request.Header.Set(SignatureHeader, signBody(s.config.Secret, body, time.Now()))
	response, err := s.client.Do(request)
	if err != nil {
		return fmt.Errorf("post to %s: %w", request.URL.Host, errors.Unwrap(err)) // The outer url.Error contains the whole URL.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // A drained connection is reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("post to %s: status %d, expected 2xx", request.URL.Host, response.StatusCode)
	}
	return nil
}
