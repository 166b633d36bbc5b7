package notice

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"evac/internal/cluster/liveness"
)

const (
	azureNamePath   = "/metadata/instance/compute/name?api-version=2021-02-01&format=text"
	azureEventsPath = "/metadata/scheduledevents?api-version=2020-07-01"
	// azureFirstRequestTimeout covers the two minutes that Azure may take to enable scheduled events.
	azureFirstRequestTimeout = 150 * time.Second
	// azureTimeLayout is RFC 1123 with a day of one or two digits.
	azureTimeLayout = "Mon, 2 Jan 2006 15:04:05 GMT"
)

// azureSource reads scheduled events. It never approves one, which would give up the remaining time.
type azureSource struct {
	client *metadataClient
	vmName string
	// isEnabled stays set after an error, because enablingTimeout can exceed a notice.
	isEnabled bool
	// enablingTimeout doubles with each request until one succeeds, so a lost request does not hide a whole notice.
	enablingTimeout time.Duration
}

func (s *azureSource) pollSource(ctx context.Context) (observation, error) {
	request := metadataRequest{method: http.MethodGet, path: azureNamePath, headerName: "Metadata", headerValue: "true"}
	if s.vmName == "" {
		name, err := s.client.fetchMetadata(ctx, request)
		if err != nil {
			return observation{}, err
		}
		if s.vmName = strings.TrimSpace(string(name)); s.vmName == "" {
			return observation{}, errors.New("the metadata service returned an empty VM name")
		}
	}
	if request.path = azureEventsPath; !s.isEnabled {
		s.enablingTimeout = min(max(2*s.enablingTimeout, requestTimeout), azureFirstRequestTimeout)
		request.timeout = s.enablingTimeout
	}
	body, err := s.client.fetchMetadata(ctx, request)
	if err != nil {
		return observation{}, err
	}
	s.isEnabled = true
	return parseAzureEvents(body, s.vmName, time.Now().Add(s.client.clockOffset))
}

// parseAzureEvents ignores the events of other VMs, which Azure delivers to a whole availability set.
func parseAzureEvents(body []byte, vmName string, now time.Time) (observation, error) {
	var document struct {
		Events *[]struct {
			EventType, NotBefore string
			Resources            []string
			// DurationInSeconds is -1 if it is unknown.
			DurationInSeconds float64
		}
	}
	if err := json.Unmarshal(body, &document); err != nil || document.Events == nil {
		return observation{}, fmt.Errorf("scheduled events %.80q are not a JSON object with the key Events", body)
	}
	var result observation
	for _, event := range *document.Events {
		if !slices.ContainsFunc(event.Resources, func(name string) bool { return strings.EqualFold(strings.TrimPrefix(name, "_"), vmName) }) {
			continue
		}
		notBefore, err := time.Parse(azureTimeLayout, event.NotBefore)
		switch isFreeze := event.EventType == "Freeze"; {
		case isFreeze && event.DurationInSeconds >= 0 && event.DurationInSeconds <= liveness.FailureTimeout.Seconds()/2:
		// A longer freeze would look like a failure, but guests that stay may survive it.
		case isFreeze:
			result.action = ActionDrain
		// NotBefore is empty once an event has started.
		case event.NotBefore == "":
			result = mergeObservations(result, untimedRevocation)
		case err != nil && event.EventType == "Preempt":
			result = mergeObservations(result, observation{estimatedNotice: azureNotice})
		case err != nil:
			result = mergeObservations(result, observation{estimatedNotice: azureEventNotice})
		default:
			result = mergeEvents(result, observation{deadlineSeconds: notBefore.Unix()}, now)
		}
	}
	return result, nil
}
