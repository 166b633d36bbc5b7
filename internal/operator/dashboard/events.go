package dashboard

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog"
)

const (
	maxEventCount    = catalog.ShardCount * catalog.EventRetentionCount
	hostFilterPrefix = "host:"
)

// eventLog follows the cluster's history, so that a filter covers all of it without a call to the API.
type eventLog struct {
	cluster Cluster
	vms     *vmIndex
	// refresh has no body. It limits the calls of fetchEvents, which alone uses cursor and isListed.
	refresh  *document
	cursor   string
	isListed map[string]bool

	mu sync.RWMutex
	// events is ordered by time.
	events      []*eventRow
	evacuations evacuationHistory
}

type eventRow struct {
	Time         time.Time `json:"time"`
	Type         string    `json:"type"`
	VM           string    `json:"vm"`
	Host         string    `json:"host"`
	PreviousHost string    `json:"previousHost"`
	Cause        string    `json:"cause"`
	Message      string    `json:"message"`

	id, searchText string
}

type eventSelection struct {
	Events     []*eventRow `json:"events"`
	MatchCount int         `json:"matchCount"`
	evacuationHistory
}

func newEventLog(cluster Cluster, vms *vmIndex) *eventLog {
	l := &eventLog{cluster: cluster, vms: vms, isListed: map[string]bool{}}
	l.refresh = newDocument(l.fetchEvents)
	return l
}

func (l *eventLog) fetchEvents(ctx context.Context) ([]byte, error) {
	response, err := l.cluster.ListEvents(ctx, &evacv1.ListEventsRequest{Cursor: l.cursor, AllowPartial: true})
	if err != nil {
		return nil, err
	}
	l.cursor = response.NextCursor
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range response.Events {
		// A recovered catalog repeats events.
		if event.Id == "" || !l.isListed[event.Id] {
			l.isListed[event.Id] = true
			l.events = append(l.events, &eventRow{
				Time: event.Time.AsTime(), Type: event.Type, VM: event.Vm, Host: event.Host, PreviousHost: event.PreviousHost, Cause: event.Cause, Message: event.Message,
				id: event.Id, searchText: strings.ToLower(strings.Join([]string{event.Type, event.Vm, event.Host, event.PreviousHost, event.Cause, event.Message}, " ")),
			})
		}
	}
	slices.SortStableFunc(l.events, func(a, b *eventRow) int { return a.Time.Compare(b.Time) })
	for ; len(l.events) > maxEventCount; l.events = l.events[1:] {
		delete(l.isListed, l.events[0].id)
	}
	l.evacuations = summarizeEvacuations(l.events)
	return nil, checkShards(response.UnavailableCatalogShards)
}

// ServeHTTP answers with an eventSelection for the parameters limit, and vm or filter.
func (l *eventLog) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	limit, err := strconv.Atoi(parameters.Get("limit"))
	if err != nil {
		http.Error(w, "the parameter limit must be an integer", http.StatusBadRequest)
		return
	}
	l.refresh.serveSelection(w, request, func() ([]byte, error) { return json.Marshal(l.selectEvents(l.parseFilter(parameters), limit)) })
}

func (l *eventLog) parseFilter(parameters url.Values) func(*eventRow) bool {
	if vm := parameters.Get("vm"); vm != "" {
		return func(event *eventRow) bool { return event.VM == vm }
	}
	if host, isHostFilter := strings.CutPrefix(parameters.Get("filter"), hostFilterPrefix); isHostFilter {
		host = strings.TrimSpace(host)
		return func(event *eventRow) bool { return event.Host == host || event.PreviousHost == host }
	}
	text := strings.ToLower(strings.TrimSpace(parameters.Get("filter")))
	if text == "" {
		return func(*eventRow) bool { return true }
	}
	matchingVMs := l.vms.findMatches(text)
	return func(event *eventRow) bool { return matchingVMs[event.VM] || strings.Contains(event.searchText, text) }
}

func (l *eventLog) selectEvents(matchesFilter func(*eventRow) bool, limit int) eventSelection {
	l.mu.RLock()
	defer l.mu.RUnlock()
	selection := eventSelection{Events: []*eventRow{}, evacuationHistory: l.evacuations}
	for _, event := range slices.Backward(l.events) {
		if matchesFilter(event) {
			if selection.MatchCount++; selection.MatchCount <= limit {
				selection.Events = append(selection.Events, event)
			}
		}
	}
	return selection
}
