// Package noticemock imitates the notice endpoints of the AWS, GCP and Azure metadata services.
//
// Tests call Update. Other processes use POST /mock/revoke?notice=120s, /mock/schedule?notice=30m,
// /mock/rebalance and /mock/withdraw.
package noticemock

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// VMName is the Azure name of the imitated instance.
const VMName = "mock-vm"

// State is what the service reports.
type State struct {
	// Deadline is on the service's clock. It is zero unless the instance is revoked.
	Deadline  time.Time
	Rebalance bool
	// ScheduledStop is the time of an AWS scheduled event, or zero.
	ScheduledStop time.Time
	// ClockOffset is the service's clock minus the local one.
	ClockOffset time.Duration
	// FailureStatus, if it is not 0, is the HTTP status of every response.
	FailureStatus int
	// AWSToken is the valid session token. Clearing it makes the issued one expire.
	AWSToken string
	// RequestCount counts the requests to the clouds' paths.
	RequestCount int
}

// Server is an http.Handler. Its zero value reports no notice.
type Server struct {
	mu    sync.Mutex
	state State
}

// Update calls change with exclusive access to the state.
func (s *Server) Update(change func(*State)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.state)
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var status int
	var body string
	s.Update(func(state *State) {
		writer.Header().Set("Date", time.Now().Add(state.ClockOffset).UTC().Format(http.TimeFormat))
		status, body = state.handleRequest(request)
	})
	writer.WriteHeader(status)
	fmt.Fprint(writer, body)
}

func (s *State) handleRequest(request *http.Request) (status int, body string) {
	service, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	if service == "mock" {
		return s.handleControl(request)
	}
	if s.RequestCount++; s.FailureStatus != 0 {
		return s.FailureStatus, ""
	}
	switch service {
	case "latest":
		return s.handleAWS(request)
	case "computeMetadata":
		return s.handleGCP(request)
	case "metadata":
		return s.handleAzure(request)
	}
	return http.StatusNotFound, ""
}

func formatRoute(request *http.Request) string { return request.Method + " " + request.URL.Path }

func (s *State) handleControl(request *http.Request) (int, string) {
	switch route := formatRoute(request); route {
	case "POST /mock/revoke", "POST /mock/schedule":
		notice, err := time.ParseDuration(request.URL.Query().Get("notice"))
		if err != nil {
			return http.StatusBadRequest, fmt.Sprintf("parameter notice: %v\n", err)
		}
		if deadline := time.Now().Add(s.ClockOffset + notice); route == "POST /mock/revoke" {
			s.Deadline = deadline
		} else {
			s.ScheduledStop = deadline
		}
	case "POST /mock/rebalance":
		s.Rebalance = true
	case "POST /mock/withdraw":
		s.Deadline, s.ScheduledStop, s.Rebalance = time.Time{}, time.Time{}, false
	default:
		return http.StatusNotFound, "use POST /mock/revoke?notice=120s, /mock/schedule?notice=30m, /mock/rebalance or /mock/withdraw\n"
	}
	return http.StatusOK, ""
}

func (s *State) handleAWS(request *http.Request) (int, string) {
	switch route := formatRoute(request); {
	case route == "PUT /latest/api/token":
		if ttl, err := strconv.Atoi(request.Header.Get("X-aws-ec2-metadata-token-ttl-seconds")); err != nil || ttl < 1 || ttl > 21600 {
			return http.StatusBadRequest, ""
		}
		if s.AWSToken == "" {
			s.AWSToken = rand.Text()
		}
		return http.StatusOK, s.AWSToken
	case s.AWSToken == "" || request.Header.Get("X-aws-ec2-metadata-token") != s.AWSToken:
		return http.StatusUnauthorized, ""
	case route == "GET /latest/meta-data/spot/instance-action" && !s.Deadline.IsZero():
		return http.StatusOK, fmt.Sprintf(`{"action": "terminate", "time": %q}`, s.Deadline.UTC().Format(time.RFC3339))
	case route == "GET /latest/meta-data/events/maintenance/scheduled":
		if s.ScheduledStop.IsZero() {
			return http.StatusOK, "[]"
		}
		return http.StatusOK, fmt.Sprintf(`[{"Code": "instance-stop", "State": "active", "NotBefore": %q}]`, s.ScheduledStop.UTC().Format("2 Jan 2006 15:04:05 GMT"))
	case route == "GET /latest/meta-data/events/recommendations/rebalance" && s.Rebalance:
		return http.StatusOK, fmt.Sprintf(`{"noticeTime": %q}`, time.Now().UTC().Format(time.RFC3339))
	}
	return http.StatusNotFound, ""
}

func (s *State) handleGCP(request *http.Request) (int, string) {
	switch {
	case request.Header.Get("Metadata-Flavor") != "Google":
		return http.StatusForbidden, ""
	case formatRoute(request) != "GET /computeMetadata/v1/instance/preempted":
		return http.StatusNotFound, ""
	case s.Deadline.IsZero():
		return http.StatusOK, "FALSE"
	}
	return http.StatusOK, "TRUE"
}

// handleAzure always reports the preemption of another VM too.
func (s *State) handleAzure(request *http.Request) (int, string) {
	switch route := formatRoute(request); {
	case request.Header.Get("Metadata") != "true" || !request.URL.Query().Has("api-version"):
		return http.StatusBadRequest, ""
	case route == "GET /metadata/instance/compute/name":
		return http.StatusOK, VMName
	case route != "GET /metadata/scheduledevents":
		return http.StatusNotFound, ""
	}
	now := time.Now().Add(s.ClockOffset)
	newEvent := func(vmName string, notBefore time.Time) map[string]any {
		event := map[string]any{
			"EventId": "event-" + vmName, "EventType": "Preempt", "ResourceType": "VirtualMachine", "Resources": []string{vmName},
			"EventStatus": "Scheduled", "NotBefore": notBefore.UTC().Format(http.TimeFormat), "EventSource": "Platform", "DurationInSeconds": -1,
		}
		if notBefore.Before(now) {
			event["EventStatus"], event["NotBefore"] = "Started", ""
		}
		return event
	}
	events := []any{newEvent("other-vm", now.Add(10*time.Second))}
	if !s.Deadline.IsZero() {
		events = append(events, newEvent(VMName, s.Deadline))
	}
	body, _ := json.Marshal(map[string]any{"DocumentIncarnation": len(events), "Events": events}) // Strings and integers always encode.
	return http.StatusOK, string(body)
}
