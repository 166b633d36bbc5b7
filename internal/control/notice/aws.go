package notice

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"
)

const (
	awsTokenPath        = "/latest/api/token"
	awsInterruptionPath = "/latest/meta-data/spot/instance-action"
	awsRebalancePath    = "/latest/meta-data/events/recommendations/rebalance"
	awsTokenTTLSeconds  = "21600"
)

// awsSource reads EC2 Spot interruption notices, scheduled events and rebalance recommendations through IMDSv2.
type awsSource struct {
	client          *metadataClient
	rebalanceAction Action
	token           string
	// scheduled is the result of the last successful read of the scheduled events.
	scheduled observation
}

func (s *awsSource) pollSource(ctx context.Context) (observation, error) {
	body, exists, err := s.fetchItem(ctx, awsInterruptionPath)
	if err != nil {
		return observation{}, err
	}
	now := time.Now().Add(s.client.clockOffset)
	// An interruption waits for no further request.
	if exists && s.scheduled.deadlineSeconds >= now.Unix() {
		return mergeObservations(parseAWSInterruption(body), s.scheduled), nil
	} else if exists {
		return parseAWSInterruption(body), nil
	}
	scheduleErr := s.refreshSchedule(ctx, now)
	current := s.scheduled
	if s.rebalanceAction != ActionIgnore {
		if _, exists, err = s.fetchItem(ctx, awsRebalancePath); exists {
			current = mergeObservations(current, observation{action: s.rebalanceAction})
		}
	}
	// The failure of one item must not delay an evacuation that another demands.
	err = errors.Join(scheduleErr, err)
	current.isPartial = err != nil && current != observation{}
	return current, err
}

func (s *awsSource) refreshSchedule(ctx context.Context, now time.Time) error {
	body, _, err := s.fetchItem(ctx, awsEventsPath)
	if err != nil {
		return err
	}
	scheduled, err := parseAWSEvents(body, now)
	if err == nil {
		s.scheduled = scheduled
	}
	return err
}

// parseAWSInterruption treats terminate, stop and hibernate alike. The item exists only if the
// instance is being interrupted, so one that cannot be parsed has the documented notice.
func parseAWSInterruption(body []byte) observation {
	var item struct {
		Time time.Time `json:"time"`
	}
	if json.Unmarshal(body, &item) != nil || item.Time.Unix() <= 0 {
		return observation{estimatedNotice: awsNotice}
	}
	return observation{deadlineSeconds: item.Time.Unix()}
}

// fetchItem replaces an expired token once.
func (s *awsSource) fetchItem(ctx context.Context, path string) (body []byte, exists bool, err error) {
	for range 2 {
		if s.token == "" {
			token, err := s.client.fetchMetadata(ctx, metadataRequest{
				method: http.MethodPut, path: awsTokenPath, headerName: "X-aws-ec2-metadata-token-ttl-seconds", headerValue: awsTokenTTLSeconds,
			})
			if err != nil {
				return nil, false, err
			}
			s.token = string(token)
		}
		body, err = s.client.fetchMetadata(ctx, metadataRequest{method: http.MethodGet, path: path, headerName: "X-aws-ec2-metadata-token", headerValue: s.token})
		if err == nil || errors.Is(err, statusError(http.StatusNotFound)) {
			return body, err == nil, nil
		}
		if s.token = ""; !errors.Is(err, statusError(http.StatusUnauthorized)) {
			break
		}
	}
	return nil, false, err
}
