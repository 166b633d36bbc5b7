// Package notice polls a cloud's instance metadata service for revocation notices.
//
// A poll returns the whole current state, so a repeated notice changes nothing and a withdrawn one
// is the zero Notice. A failed poll keeps the previous state: an outage of the service never
// withdraws a notice. Requests ignore proxy settings and follow no redirects.
//
// The signals of each cloud map to a Notice as follows:
//   - AWS spot/instance-action (terminate, stop or hibernate) sets the deadline to its time.
//   - AWS events/maintenance/scheduled drains the host for instance-stop and instance-retirement, because the hardware is
//     failing. It cordons the host for instance-reboot, system-reboot and unknown codes. From one hour before NotBefore, that
//     time is the deadline. system-maintenance cordons the host, and drains it from one hour before until the event is
//     completed or canceled.
//   - AWS events/recommendations/rebalance causes the configured action.
//   - GCP instance/preempted has no time. The deadline is the configured notice, less one poll interval, after its first
//     observation.
//   - Azure scheduled events set the deadline to the earliest NotBefore. Events of other VMs are ignored. No event is approved,
//     because that would give up the remaining time.
//
// A new notice with less than 1 s left is a drain without a deadline, whose release also erases the identity. So is an AWS
// scheduled event with an unreadable time. Any other notice with such a time has the shortest deadline that its cloud
// documents, as on GCP. A known notice that starts or loses its time keeps its deadline, and adds a drain. If the local clock differs
// from the Date header of the response by more than 2 s, the deadline is corrected by that difference. Failed polls are logged
// once a minute.
package notice

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"time"

	"evac/internal/base/workqueue"
)

// The values of Config.Source.
const (
	SourceAWS   = "aws"
	SourceGCP   = "gcp"
	SourceAzure = "azure"
)

// Action is the response to a signal that has no deadline.
type Action string

// The actions, in the order of their effect.
const (
	ActionIgnore Action = "ignore"
	ActionCordon Action = "cordon"
	ActionDrain  Action = "drain"
)

const (
	// CloudEndpoint is the address of the metadata service on all three clouds. Watch never
	// supplies it by itself.
	CloudEndpoint = "http://169.254.169.254"
	// DefaultPollInterval is what Azure advises. AWS advises 5 s, which could cost 4% of a notice.
	DefaultPollInterval = time.Second
	// DefaultGCPNotice is the time between a preemption and the power-off.
	DefaultGCPNotice = 30 * time.Second
	// The clouds document these times between a spot notice and the interruption. Azure's is a minimum.
	awsNotice   = 2 * time.Minute
	azureNotice = 30 * time.Second
	// azureEventNotice is the shortest notice of the events other than Preempt, which is that of Terminate.
	azureEventNotice = 5 * time.Minute

	requestTimeout   = 2 * time.Second
	maxResponseBytes = 1 << 20
	// maxClockOffset exceeds the error of a Date header, which has whole seconds.
	maxClockOffset = 2 * time.Second
	// minUsefulNotice is the shortest remaining time that is treated as a deadline.
	minUsefulNotice    = time.Second
	failureLogInterval = time.Minute
)

// Notice is what a cloud currently says about the host. The zero value says nothing.
type Notice struct {
	Cordon bool
	// Drain asks for an evacuation without a deadline.
	Drain bool
	// IsUntimed accompanies a Drain that stands for a revocation which has started, is late or has no
	// known time. It withdraws no deadline.
	IsUntimed bool
	// Deadline is on the local clock, or zero.
	Deadline time.Time
	// IsEstimate is true if Deadline counts from the first observation, so that a deadline from
	// before a restart of the agent is more accurate.
	IsEstimate bool
	// IsPartial is true if a part of the state could not be read. Such a notice withdraws nothing.
	IsPartial bool
}

// Config configures Watch.
type Config struct {
	Source string
	// Endpoint is the base URL of the metadata service.
	Endpoint     string
	PollInterval time.Duration
	// RebalanceAction answers an AWS rebalance recommendation.
	RebalanceAction Action
	// GCPNotice is the time that a preempted GCP instance has left, which GCP does not report.
	GCPNotice time.Duration
	// OnPoll, unless it is nil, receives the result of each poll.
	OnPoll func(error)
}

// Validate names the first invalid field.
func (c Config) Validate() error {
	if c.Source != SourceAWS && c.Source != SourceGCP && c.Source != SourceAzure {
		return fmt.Errorf("notice source %q is not aws, gcp or azure", c.Source)
	}
	if endpoint, err := url.Parse(c.Endpoint); err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return fmt.Errorf("notice endpoint %q is not a URL such as http://127.0.0.1:8169", c.Endpoint)
	}
	if c.RebalanceAction != ActionIgnore && c.RebalanceAction != ActionCordon && c.RebalanceAction != ActionDrain {
		return fmt.Errorf("rebalance action %q is not ignore, cordon or drain", c.RebalanceAction)
	}
	if c.PollInterval <= 0 || c.GCPNotice <= 0 {
		return fmt.Errorf("poll interval %v and GCP notice %v must be positive", c.PollInterval, c.GCPNotice)
	}
	return nil
}

// observation is the result of one poll. Equal observations are the same notice.
type observation struct {
	action Action
	// deadlineSeconds is a Unix time on the cloud's clock, or 0.
	deadlineSeconds int64
	// estimatedNotice is set if the cloud reports a revocation without a time.
	estimatedNotice time.Duration
	// isPartial marks an observation that comes with an error.
	isPartial bool
	isUntimed bool
}

// untimedRevocation is a revocation that has started, or whose time cannot be estimated.
var untimedRevocation = observation{action: ActionDrain, isUntimed: true}

// convertToNotice turns a deadline that has already passed into a drain. The host evidently still
// runs, and a deadline would make it stop guests that might yet be migrated.
func (o observation) convertToNotice(now time.Time, clockOffset, pollInterval time.Duration) Notice {
	notice := Notice{Cordon: o.action == ActionCordon, Drain: o.action == ActionDrain, IsUntimed: o.isUntimed, IsPartial: o.isPartial}
	if o.deadlineSeconds != 0 {
		if remaining := time.Unix(o.deadlineSeconds, 0).Sub(now.Add(clockOffset)); remaining >= minUsefulNotice {
			notice.Deadline = now.Add(remaining)
		} else {
			notice.Drain, notice.IsUntimed = true, true
		}
	}
	// The cloud may have announced it right after the previous poll.
	estimate := now.Add(max(o.estimatedNotice-pollInterval, minUsefulNotice))
	if o.estimatedNotice > 0 && (notice.Deadline.IsZero() || estimate.Before(notice.Deadline)) {
		notice.Deadline, notice.IsEstimate = estimate, true
	}
	return notice
}

type source interface {
	pollSource(ctx context.Context) (observation, error)
}

// Watch calls apply with the result of the first successful poll and with every change, until ctx
// ends. config must be valid.
func Watch(ctx context.Context, config Config, logger *slog.Logger, apply func(Notice)) {
	client := &metadataClient{endpoint: strings.TrimSuffix(config.Endpoint, "/"), transport: &http.Transport{}}
	defer client.transport.CloseIdleConnections()
	var cloud source
	switch config.Source {
	case SourceAWS:
		cloud = &awsSource{client: client, rebalanceAction: config.RebalanceAction}
	case SourceGCP:
		cloud = &gcpSource{client: client, notice: config.GCPNotice}
	default:
		cloud = &azureSource{client: client}
	}
	logger = logger.With("source", config.Source, "endpoint", config.Endpoint)
	var applied *observation
	var lastFailureLog time.Time
	for {
		current, err := cloud.pollSource(ctx)
		if config.OnPoll != nil {
			config.OnPoll(err)
		}
		if ctx.Err() != nil {
			return
		}
		if err != nil && time.Since(lastFailureLog) >= failureLogInterval {
			lastFailureLog = time.Now()
			logger.Warn("cannot read revocation notices; check --notice-source and --notice-endpoint", "error", err)
		}
		if (err == nil || current.isPartial) && (applied == nil || current != *applied) {
			applied = &current
			notice := current.convertToNotice(time.Now(), client.clockOffset, config.PollInterval)
			logger.Info("cloud notice state", "cordon", notice.Cordon, "drain", notice.Drain, "deadline", notice.Deadline)
			apply(notice)
		}
		if workqueue.Sleep(ctx, config.PollInterval) != nil {
			return
		}
	}
}

type metadataClient struct {
	endpoint  string
	transport *http.Transport
	// clockOffset is the service's clock minus the local one, or 0 if that is within maxClockOffset.
	clockOffset time.Duration
}

type metadataRequest struct {
	method, path            string
	headerName, headerValue string
	timeout                 time.Duration
}

// statusError is a response other than 200 OK.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("HTTP status %d", int(e)) }

// fetchMetadata returns the body of a 200 response.
func (c *metadataClient) fetchMetadata(ctx context.Context, request metadataRequest) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, max(request.timeout, requestTimeout))
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, c.endpoint+request.path, nil)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set(request.headerName, request.headerValue)
	sendTime := time.Now()
	response, err := c.transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", request.method, request.path, err)
	}
	defer response.Body.Close()
	c.clockOffset = 0
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil {
		c.clockOffset = estimateClockOffset(time.Until(date), time.Since(sendTime))
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = statusError(response.StatusCode)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", request.method, request.path, err)
	}
	return body, nil
}

// estimateClockOffset takes the Date header minus the time of its arrival. It assumes that the header was set at
// the start of roundTrip, which errs toward an earlier deadline.
func estimateClockOffset(difference, roundTrip time.Duration) time.Duration {
	// The header is truncated, so a positive difference proves a slow clock and can be a second below its offset.
	isSlow := difference > 0
	// A longer round trip, such as Azure's first, passes before the service sets the header.
	difference += min(roundTrip, requestTimeout)
	if difference.Abs() <= maxClockOffset && (!isSlow || difference <= maxClockOffset-time.Second) {
		return 0
	}
	// Rounding the header up errs toward an earlier deadline.
	return difference + time.Second
}

// GetExpectedNotice returns the notice that the source gives a spot instance.
func (c Config) GetExpectedNotice() time.Duration {
	return map[string]time.Duration{SourceAWS: awsNotice, SourceGCP: c.GCPNotice, SourceAzure: azureNotice}[c.Source]
}
