// Package metrics serves the Prometheus metrics, health checks and profiles of an agent or gateway.
//
// Values are read from the components during a scrape, so an unscraped process does no work for
// them. The scrape of an agent calls one other agent, for the counts of problems. No label holds the
// name of a VM. The endpoint has no authentication.
//
// The counts of problems come from the coordinator of package problems, which collects them at most every 1 to 3 s, depending
// on the number of hosts. A scrape waits 0.25 s for them if the previous counts are at most three such intervals old, and
// otherwise takes up to 4.1 s while hosts fail. The leader of each group counts its VM, disk or shard,
// and the coordinator counts those without a leader. Only the leading controller exports the metrics of host pools.
//
// If the default port is in use, the node logs a warning and runs without the endpoint.
//
// A revoked host may be gone before the histograms of its last migrations are scraped. The counters of host pools survive a
// change of controller. Both metrics of problems are absent while the agent cannot obtain the list.
package metrics

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"evac/internal/base/logqueue"
)

const maxConcurrentScrapes = 4

// Source is a running agent or gateway.
type Source interface {
	// CheckReady returns the reason why the process should get no new work, or nil.
	CheckReady(ctx context.Context) error
	Collect(samples chan<- prometheus.Metric)
}

// Server outlives its sources, so that it answers while a host joins or rejoins its cluster.
type Server struct {
	httpServer *http.Server
	source     atomic.Pointer[Source]
	log        atomic.Pointer[logqueue.Writer]
}

// NewServer returns a server without a source. It listens only after Serve.
func NewServer(enablePprof bool) *Server {
	s := &Server{}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), sourceCollector{s})
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.handleReadiness)
	if enablePprof {
		mux.Handle("GET /debug/pprof/", requireLoopbackClient(pprof.Index))
		mux.Handle("GET /debug/pprof/profile", requireLoopbackClient(pprof.Profile))
		mux.Handle("GET /debug/pprof/trace", requireLoopbackClient(pprof.Trace))
	}
	s.httpServer = &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	return s
}

// Serve serves listener until Close, after which it returns nil.
func (s *Server) Serve(listener net.Listener) error {
	if err := s.httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Close closes the listener and all connections.
func (s *Server) Close() error { return s.httpServer.Close() }

// SetLog reports on the queue of the process's log.
func (s *Server) SetLog(queue *logqueue.Writer) { s.log.Store(queue) }

// SetSource reports on source until unset is called.
func (s *Server) SetSource(source Source) (unset func()) {
	s.source.Store(&source)
	return func() { s.source.Store(nil) }
}

func (s *Server) handleReadiness(w http.ResponseWriter, request *http.Request) {
	err := errors.New("the process has not joined a cluster, or is stopping")
	if source := s.source.Load(); source != nil {
		err = (*source).CheckReady(request.Context())
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

func requireLoopbackClient(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		if client, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
			http.Error(w, "profiles are served to loopback clients only", http.StatusForbidden)
			return
		}
		next(w, request)
	}
}

// sourceCollector describes nothing in advance, because its metrics depend on the source.
type sourceCollector struct{ server *Server }

func (sourceCollector) Describe(chan<- *prometheus.Desc) {}

func (c sourceCollector) Collect(samples chan<- prometheus.Metric) {
	var droppedCount int64
	if queue := c.server.log.Load(); queue != nil {
		droppedCount = queue.GetDroppedCount()
	}
	sendCounter(samples, "evac_log_lines_dropped_total", "Log lines that standard error did not accept.", droppedCount)
	if source := c.server.source.Load(); source != nil {
		(*source).Collect(samples)
	}
}

type number interface {
	~int | ~int64 | ~uint64 | ~float64
}

// sendSample takes its labels as alternating names and values.
func sendSample(samples chan<- prometheus.Metric, valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constantLabels[labels[index]] = labels[index+1]
	}
	description := prometheus.NewDesc(name, help, nil, constantLabels)
	sample, err := prometheus.NewConstMetric(description, valueType, value)
	if err != nil {
		sample = prometheus.NewInvalidMetric(description, err)
	}
	samples <- sample
}

func sendGauge[N number](samples chan<- prometheus.Metric, name, help string, value N, labels ...string) {
	sendSample(samples, prometheus.GaugeValue, name, help, float64(value), labels)
}

func sendCounter[N number](samples chan<- prometheus.Metric, name, help string, value N, labels ...string) {
	sendSample(samples, prometheus.CounterValue, name, help, float64(value), labels)
}

func sendFlag(samples chan<- prometheus.Metric, name, help string, isSet bool, labels ...string) {
	value := 0
	if isSet {
		value = 1
	}
	sendGauge(samples, name, help, value, labels...)
}
