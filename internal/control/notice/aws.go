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

// awsSource reads EC2 Spot interruption notices and rebalance recommendations through IMDSv2.
type awsSource struct {
	client          *metadataClient
	rebalanceAction Action
	token           string
}

func (s *awsSource) pollSource(ctx context.Context) (observation, error) {
	body, exists, err := s.fetchItem(ctx, awsInterruptionPath)
	if exists {
		return parseAWSInterruption(body), nil
	}
	if err != nil || s.rebalanceAction == ActionIgnore {
		return observation{}, err
	}
	if _, exists, err = s.fetchItem(ctx, awsRebalancePath); exists {
		return observation{action: s.rebalanceAction}, nil
	}
	return observation{}, err
}

// parseAWSInterruption treats terminate, stop and hibernate alike. The item exists only if the
// instance is being interrupted, so one that cannot be parsed still starts a drain.
func parseAWSInterruption(body []byte) observation {
	var item struct {
		Time time.Time `json:"time"`
	}
	if json.Unmarshal(body, &item) != nil || item.Time.Unix() <= 0 {
		return observation{action: ActionDrain}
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
