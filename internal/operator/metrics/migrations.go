package metrics

import (
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"evac/internal/control/supervisor"
)

// Migrations accumulates the outcomes of a host's outgoing migrations.
type Migrations struct {
	results         *prometheus.CounterVec
	pause, duration prometheus.Histogram
}

// NewMigrations returns zeroed counters.
func NewMigrations() *Migrations {
	m := &Migrations{
		results: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "evac_migrations_total", Help: "Outgoing migrations that have ended."}, []string{"result"}),
		pause: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "evac_migration_pause_seconds", Help: "Time for which the guest was paused, measured on the source.",
			Buckets: []float64{0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 2, 5},
		}),
		duration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "evac_migration_duration_seconds", Help: "Duration of completed outgoing migrations.",
			Buckets: []float64{0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 120},
		}),
	}
	for _, result := range []string{"precopy", "postcopy", "aborted", "failed"} {
		m.results.WithLabelValues(result)
	}
	return m
}

// RecordResult is a supervisor.Config.OnMigrationEnd.
func (m *Migrations) RecordResult(result supervisor.MigrationResult, err error) {
	label := "precopy"
	switch {
	case errors.Is(err, supervisor.ErrAborted):
		label = "aborted"
	case err != nil:
		label = "failed"
	case result.Postcopy:
		label = "postcopy"
	}
	m.results.WithLabelValues(label).Inc()
	if err == nil {
		m.pause.Observe(result.Pause.Seconds())
		m.duration.Observe(result.Duration.Seconds())
	}
}

func (m *Migrations) collectSamples(samples chan<- prometheus.Metric) {
	m.results.Collect(samples)
	m.pause.Collect(samples)
	m.duration.Collect(samples)
}
