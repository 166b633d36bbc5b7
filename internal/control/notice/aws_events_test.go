package notice

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"evac/internal/control/notice/noticemock"
)

func TestParseAWSEvents(t *testing.T) {
	const early, later, distant = "4 Jan 2027 10:00:00 GMT", "04 Jan 2027 10:20:00 GMT", "21 Jan 2027 10:00:00 GMT"
	earlyTime := time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC)
	formatEvent := func(code, state, notBefore string) string {
		return fmt.Sprintf(`{"Code":%q,"State":%q,"NotBefore":%q}`, code, state, notBefore)
	}
	for events, expected := range map[string]observation{
		"": {},
		formatEvent("instance-stop", "canceled", early):       {},
		formatEvent("system-reboot", "completed", early):      {},
		formatEvent("instance-stop", "active", early):         {deadlineSeconds: earlyTime.Unix()},
		formatEvent("instance-retirement", "active", distant): {action: ActionDrain},
		formatEvent("system-reboot", "active", distant):       {action: ActionCordon},
		formatEvent("system-maintenance", "active", early):    {action: ActionDrain},
		formatEvent("instance-reboot", "active", "invalid"):   untimedRevocation,

		formatEvent("instance-stop", "active", early) + "," + formatEvent("system-reboot", "active", "4 Jan 2027 09:00:00 GMT"): {action: ActionDrain, deadlineSeconds: earlyTime.Unix()},

		formatEvent("system-reboot", "active", later) + "," + formatEvent("unknown", "active", early): {deadlineSeconds: earlyTime.Unix()},
	} {
		if result, err := parseAWSEvents([]byte("["+events+"]"), earlyTime.Add(-time.Minute)); err != nil || result != expected {
			t.Errorf("events %s give %+v and error %v, expected %+v", events, result, err, expected)
		}
	}
	if _, err := parseAWSEvents([]byte(`{"error":"throttled"}`), earlyTime); err == nil {
		t.Error("a document that is no array withdrew the notice")
	}
}

func TestScheduledStopCombinesWithSpotInterruption(t *testing.T) {
	f := startFixture(t, SourceAWS, ActionIgnore)
	scheduleStop := func(notBefore time.Time) {
		f.mock.Update(func(state *noticemock.State) { state.ScheduledStop = notBefore })
	}
	stopTime, interruptionTime := time.Now().Add(30*time.Minute), time.Now().Add(5*time.Minute)
	scheduleStop(stopTime)
	f.expectDeadline(stopTime)
	f.setDeadline(interruptionTime)
	f.expectDeadline(interruptionTime)
	f.setDeadline(time.Time{})
	f.expectDeadline(stopTime)
	scheduleStop(time.Time{})
	f.expectNotice(Notice{})

	// An overdue event must not hide the deadline of an interruption.
	scheduleStop(time.Now().Add(-time.Hour))
	f.expectNotice(Notice{Drain: true, IsUntimed: true})
	f.setDeadline(interruptionTime)
	f.expectDeadline(interruptionTime)
}

func TestRecommendationDoesNotHideUnreadableEvents(t *testing.T) {
	mock := &noticemock.Server{}
	mock.Update(func(state *noticemock.State) { state.Rebalance = true })
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == awsEventsPath {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			mock.ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var applied Notice
	var pollErr error
	config := Config{Source: SourceAWS, Endpoint: server.URL, PollInterval: time.Millisecond, RebalanceAction: ActionCordon, OnPoll: func(err error) { pollErr = err }}
	Watch(ctx, config, slog.New(slog.DiscardHandler), func(notice Notice) {
		applied = notice
		cancel()
	})
	if applied != (Notice{Cordon: true, IsPartial: true}) || pollErr == nil {
		t.Fatalf("the notice is %+v with error %v, expected a partial cordon and an error", applied, pollErr)
	}
}

func TestInterruptionDoesNotReplaceAnImminentScheduledDeadline(t *testing.T) {
	var mock noticemock.Server
	server := httptest.NewServer(&mock)
	defer server.Close()
	mock.Update(func(state *noticemock.State) { state.Deadline = time.Now().Add(time.Hour) })
	scheduled := observation{deadlineSeconds: time.Now().Unix() + 2}
	source := &awsSource{client: &metadataClient{endpoint: server.URL, transport: &http.Transport{}}, scheduled: scheduled}
	// A slow poll can fail or outlast the deadline.
	if current, err := source.pollSource(t.Context()); err == nil && time.Now().Unix() <= scheduled.deadlineSeconds && current != scheduled {
		t.Errorf("the observation is %+v, expected %+v", current, scheduled)
	}
}
