package notice

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"evac/internal/base/workqueue"
	"evac/internal/control/notice/noticemock"
)

const testTimeout = 30 * time.Second

// fixture is a watcher of a mock on loopback.
type fixture struct {
	*testing.T
	mock    noticemock.Server
	notices chan Notice
}

func startFixture(t *testing.T, source string, rebalanceAction Action) *fixture {
	f := &fixture{T: t, notices: make(chan Notice, 100)}
	server := httptest.NewServer(&f.mock)
	config := Config{Source: source, Endpoint: server.URL, PollInterval: time.Millisecond, RebalanceAction: rebalanceAction, GCPNotice: 2 * time.Minute}
	if err := config.Validate(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() { Watch(ctx, config, slog.New(slog.DiscardHandler), func(notice Notice) { f.notices <- notice }) })
	t.Cleanup(func() {
		cancel()
		watcher.Wait()
		server.Close()
	})
	f.expectNotice(Notice{})
	return f
}

func (f *fixture) receiveNotice() Notice {
	f.Helper()
	select {
	case notice := <-f.notices:
		return notice
	case <-time.After(testTimeout):
		f.Fatalf("no notice within %v", testTimeout)
		return Notice{}
	}
}

func (f *fixture) expectNotice(expected Notice) {
	f.Helper()
	if notice := f.receiveNotice(); notice != expected {
		f.Fatalf("notice is %+v, expected %+v", notice, expected)
	}
}

func (f *fixture) expectDeadline(expected time.Time) {
	f.Helper()
	if notice := f.receiveNotice(); notice.Drain || notice.Deadline.Sub(expected).Abs() > testTimeout {
		f.Fatalf("notice is %+v, expected the deadline %v", notice, expected)
	}
}

// expectNoChange waits for several further polls.
func (f *fixture) expectNoChange() {
	f.Helper()
	f.mock.Update(func(state *noticemock.State) { state.RequestCount = 0 })
	for requestCount, start := 0, time.Now(); requestCount < 10; time.Sleep(time.Millisecond) {
		if time.Since(start) > testTimeout {
			f.Fatal("polling has stopped")
		}
		f.mock.Update(func(state *noticemock.State) { requestCount = state.RequestCount })
	}
	if len(f.notices) > 0 {
		f.Fatalf("unexpected notice %+v", <-f.notices)
	}
}

func (f *fixture) setDeadline(deadline time.Time) {
	f.mock.Update(func(state *noticemock.State) { state.Deadline = deadline })
}

func TestNoticeIsAppliedOnceSurvivesOutageAndIsWithdrawn(t *testing.T) {
	for _, source := range []string{SourceAWS, SourceGCP, SourceAzure} {
		t.Run(source, func(t *testing.T) {
			f := startFixture(t, source, ActionCordon)
			f.expectNoChange()
			deadline := time.Now().Add(2 * time.Minute)
			f.setDeadline(deadline)
			f.expectDeadline(deadline)
			f.expectNoChange()
			for _, status := range []int{http.StatusServiceUnavailable, http.StatusFound, 0} {
				f.mock.Update(func(state *noticemock.State) { state.FailureStatus, state.AWSToken = status, "" })
				f.expectNoChange()
			}
			f.setDeadline(time.Time{})
			f.expectNotice(Notice{})
		})
	}
}

func TestLateNoticeDrainsWithoutDeadline(t *testing.T) {
	for _, source := range []string{SourceAWS, SourceAzure} {
		f := startFixture(t, source, ActionCordon)
		f.setDeadline(time.Now().Add(-time.Minute))
		f.expectNotice(Notice{Drain: true, IsUntimed: true})
	}
}

func TestDeadlineFollowsReschedulingAndIgnoresClockOffset(t *testing.T) {
	for _, source := range []string{SourceAWS, SourceAzure} {
		f := startFixture(t, source, ActionCordon)
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			deadline := time.Now().Add(2*time.Hour + offset/2)
			f.mock.Update(func(state *noticemock.State) { state.ClockOffset, state.Deadline = offset, deadline.Add(offset) })
			f.expectDeadline(deadline)
		}
	}
}

func TestSlowResponseIsNoClockOffset(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		date := time.Now().Truncate(time.Second)
		writer.Header().Set("Date", date.UTC().Format(http.TimeFormat))
		time.Sleep(time.Until(date.Add(maxClockOffset + time.Millisecond)))
	}))
	defer server.Close()
	client := &metadataClient{endpoint: server.URL, transport: &http.Transport{}}
	if _, err := client.fetchMetadata(t.Context(), metadataRequest{method: http.MethodGet, path: "/", headerName: "Metadata", timeout: testTimeout}); err != nil || client.clockOffset != 0 {
		t.Fatalf("clockOffset is %v with error %v, expected 0", client.clockOffset, err)
	}
}

func TestDelayNeverLowersAClockOffset(t *testing.T) {
	const delay, truncation = 1700 * time.Millisecond, 999 * time.Millisecond
	for _, offset := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		if estimate := estimateClockOffset(offset-delay-truncation, delay); estimate < offset || estimate > offset+time.Second {
			t.Errorf("the estimate is %v, expected up to 1s above %v", estimate, offset)
		}
	}
}

func TestTruncatedDateHidesNoSlowClock(t *testing.T) {
	const offset = maxClockOffset + 10*time.Millisecond
	for truncation := time.Duration(0); truncation < time.Second; truncation += 111 * time.Millisecond {
		if estimate := estimateClockOffset(offset-truncation, 0); estimate < offset || estimate > offset+time.Second {
			t.Errorf("the estimate is %v with a truncation of %v, expected up to 1s above %v", estimate, truncation, offset)
		}
		if estimate := estimateClockOffset(-truncation, 0); estimate != 0 {
			t.Errorf("the estimate for a correct clock is %v with a truncation of %v, expected 0", estimate, truncation)
		}
	}
}

func TestRebalanceRecommendationFollowsAction(t *testing.T) {
	for action, expected := range map[Action]Notice{ActionIgnore: {}, ActionCordon: {Cordon: true}, ActionDrain: {Drain: true}} {
		f := startFixture(t, SourceAWS, action)
		f.mock.Update(func(state *noticemock.State) { state.Rebalance = true })
		if action != ActionIgnore {
			f.expectNotice(expected)
		}
		f.expectNoChange()
		deadline := time.Now().Add(2 * time.Minute)
		f.setDeadline(deadline)
		f.expectDeadline(deadline)
	}
}

func TestAzureRequestAfterAnErrorHasTheShortTimeout(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			fmt.Fprint(writer, `{"Events":[]}`)
		case 2:
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			<-request.Context().Done()
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), azureFirstRequestTimeout/2)
	defer cancel()
	source := &azureSource{client: &metadataClient{endpoint: server.URL, transport: &http.Transport{}}, vmName: "vm"}
	for index := range 3 {
		if _, err := source.pollSource(ctx); (err == nil) != (index == 0) || ctx.Err() != nil {
			t.Fatalf("poll %d returned %v, and the test's context has error %v", index, err, ctx.Err())
		}
	}
}

func TestAzureIsPolledAgainSoonAfterALostFirstRequest(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			<-request.Context().Done()
		} else if workqueue.Sleep(request.Context(), requestTimeout+time.Second) == nil {
			fmt.Fprint(writer, `{"Events":[]}`)
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), azureNotice)
	defer cancel()
	source := &azureSource{client: &metadataClient{endpoint: server.URL, transport: &http.Transport{}}, vmName: "vm"}
	for _, err := source.pollSource(ctx); err != nil; _, err = source.pollSource(ctx) {
		if ctx.Err() != nil {
			t.Fatalf("no poll succeeded within a notice of %v: %v", azureNotice, err)
		}
	}
}

func TestGCPDeadlineAllowsForThePollInterval(t *testing.T) {
	var mock noticemock.Server
	mock.Update(func(state *noticemock.State) { state.Deadline = time.Now().Add(time.Hour) })
	server := httptest.NewServer(&mock)
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := Config{Source: SourceGCP, Endpoint: server.URL, PollInterval: 10 * time.Second, GCPNotice: time.Hour}
	Watch(ctx, config, slog.New(slog.DiscardHandler), func(notice Notice) {
		if remaining, limit := time.Until(notice.Deadline), config.GCPNotice-config.PollInterval; remaining <= 0 || remaining > limit {
			t.Errorf("the deadline is in %v, expected at most %v", remaining, limit)
		}
		cancel()
	})
}

func TestInterruptionWithAnUnreadableTimeHasTheDocumentedNotice(t *testing.T) {
	now := time.Now()
	notice := parseAWSInterruption([]byte(`{"action":"terminate","time":"10.01.2027 12:00"}`)).convertToNotice(now, 0, time.Second)
	if expected := (Notice{Deadline: now.Add(awsNotice - time.Second), IsEstimate: true}); notice != expected {
		t.Errorf("the notice is %+v, expected %+v", notice, expected)
	}
}

func TestParseAzureEvents(t *testing.T) {
	const early, late = "Mon, 4 Jan 2027 10:00:00 GMT", "Mon, 11 Jan 2027 10:00:00 GMT"
	earlySeconds := time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC).Unix()
	formatEvent := func(eventType, resource, notBefore string, seconds int) string {
		return fmt.Sprintf(`{"EventType":%q,"Resources":["x",%q],"NotBefore":%q,"DurationInSeconds":%d}`, eventType, resource, notBefore, seconds)
	}
	for events, expected := range map[string]observation{
		formatEvent("Preempt", "set_10", early, -1):                                                  {},
		formatEvent("Terminate", "_Set_1", early, 0):                                                 {deadlineSeconds: earlySeconds},
		formatEvent("Reboot", "set_1", "", -1):                                                       untimedRevocation,
		formatEvent("Preempt", "set_1", "soon", -1):                                                  {estimatedNotice: azureNotice},
		formatEvent("Reboot", "set_1", "soon", -1) + "," + formatEvent("Preempt", "set_1", late, -1): {estimatedNotice: azureEventNotice, deadlineSeconds: earlySeconds + 7*24*3600},
		formatEvent("Freeze", "set_1", early, 2):                                                     {},
		formatEvent("Freeze", "set_1", early, 9):                                                     {action: ActionDrain},
		formatEvent("Freeze", "set_1", early, -1):                                                    {action: ActionDrain},

		formatEvent("Reboot", "set_1", "Mon, 4 Jan 2027 09:00:00 GMT", -1) + "," + formatEvent("Preempt", "set_1", early, -1): {action: ActionDrain, deadlineSeconds: earlySeconds},

		formatEvent("Redeploy", "set_1", late, -1) + "," + formatEvent("Preempt", "set_1", early, -1): {deadlineSeconds: earlySeconds},
	} {
		if result, err := parseAzureEvents([]byte(`{"Events":[`+events+`]}`), "set_1", time.Unix(earlySeconds-60, 0)); err != nil || result != expected {
			t.Errorf("events %s give %+v and error %v, expected %+v", events, result, err, expected)
		}
	}
	if _, err := parseAzureEvents([]byte(`{"error":"throttled"}`), "set_1", time.Unix(earlySeconds-60, 0)); err == nil {
		t.Error("a document without Events withdrew the notice")
	}
}

func TestValidateRejectsEmptyEndpoint(t *testing.T) {
	if err := (Config{Source: SourceAWS, PollInterval: time.Second, RebalanceAction: ActionCordon, GCPNotice: time.Second}).Validate(); err == nil {
		t.Error("a configuration without an endpoint is valid")
	}
}

func FuzzParseResponses(f *testing.F) {
	f.Add([]byte(`{"action":"stop","time":"2027-01-04T10:00:00Z"}`))
	f.Add([]byte(`{"Events":[{"EventType":"Preempt","Resources":["vm"],"NotBefore":"Mon, 4 Jan 2027 10:00:00 GMT"}]}`))
	f.Add([]byte(`[{"Code":"instance-stop","State":"active","NotBefore":"4 Jan 2027 10:00:00 GMT"}]`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if result, err := parseAWSEvents(body, time.Now()); err != nil && result != (observation{}) {
			t.Errorf("AWS events %q give both %+v and error %v", body, result, err)
		}
		if notice := parseAWSInterruption(body).convertToNotice(time.Now(), 0, 0); !notice.Drain && notice.Deadline.IsZero() {
			t.Errorf("AWS interruption %q starts no evacuation", body)
		}
		if result, err := parseAzureEvents(body, "vm", time.Now()); err != nil && result != (observation{}) {
			t.Errorf("Azure events %q give both %+v and error %v", body, result, err)
		}
	})
}
