package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
)

const (
	followInterval  = 500 * time.Millisecond
	eventTimeLayout = "2006-01-02T15:04:05.000Z"
)

type eventOptions struct {
	vm, host    string
	types       []string
	since       time.Duration
	limit       int
	isFollowing bool
	// startTime is the time from which since counts.
	startTime time.Time
}

func newEventsCommand() *cobra.Command {
	var options eventOptions
	command := newClientCommand(&cobra.Command{
		Use: "events", Short: "List what happened to VMs and hosts", Args: cobra.NoArgs,
		Long: "List the events that match all filters, oldest first. With --follow, --output json prints one event per\nline, and the command continues through outages and restarts of agents.",
	}, func(ctx context.Context, s *session, _ []string) error { return s.printEvents(ctx, options) })
	flags := command.Flags()
	flags.StringVar(&options.vm, "vm", "", "only the events of this `VM`")
	flags.StringVar(&options.host, "host", "", "only the events that involve this `host`")
	rejectRepetition(command, "vm", "host")
	flags.StringSliceVar(&options.types, "type", nil, "only events of this `type`, such as migrated or restarted; repeatable")
	addDurationFlag(command, &options.since, "since", 0, "only events that are at most this old when the command starts")
	flags.IntVarP(&options.limit, "limit", "n", 100, "number of most recent events to list; 0 lists all")
	flags.BoolVarP(&options.isFollowing, "follow", "f", false, "keep printing new events")
	registerCompletion(command, "type", cobra.FixedCompletions(listEventTypes(), cobra.ShellCompDirectiveNoFileComp))
	registerCompletion(command, "vm", completeVMs)
	registerCompletion(command, "host", completeHosts)
	return command
}

func listEventTypes() (names []string) {
	for _, eventType := range vmrecord.EventTypes {
		names = append(names, string(eventType))
	}
	return names
}

func (o eventOptions) filterEvents(events []*evacv1.Event) []*evacv1.Event {
	return slices.DeleteFunc(events, func(event *evacv1.Event) bool {
		return !matchesFilter(o.host, event.Host, event.PreviousHost) || len(o.types) > 0 && !slices.Contains(o.types, event.Type) ||
			o.since > 0 && o.startTime.Sub(event.Time.AsTime()) > o.since
	})
}

func (s *session) printEvents(ctx context.Context, options eventOptions) error {
	options.startTime = time.Now()
	// A misspelled type would match nothing, which reads as "no such event has happened".
	for index, text := range options.types {
		if err := (choiceFlag{&options.types[index], listEventTypes()}).Set(text); err != nil {
			return newExitError(exitUsage, "--type: %v", err)
		}
	}
	response, err := s.ListEvents(ctx, &evacv1.ListEventsRequest{Vm: options.vm, AllowPartial: true})
	if err != nil {
		return err
	}
	incompleteErr, seen := newIncompleteListError(response.UnavailableCatalogShards), &seenEvents{}
	response.Events = options.filterEvents(seen.selectNew(response.Events))
	if omittedCount := len(response.Events) - options.limit; options.limit > 0 && omittedCount > 0 {
		printLine(s.messages, "%d earlier events are omitted; --limit 0 lists all.", omittedCount)
		response.Events = response.Events[omittedCount:]
	}
	if s.isJSON() && !options.isFollowing {
		return cmp.Or(writeJSON(s.output, response, "  "), incompleteErr)
	}
	table := &eventTable{printer: s.printer}
	if options.isFollowing {
		table.columnWidths = [eventColumnCount]int{len(eventTimeLayout), len("migration_aborted"), 10, 10, 10}
	}
	if err := table.printEvents(response.Events); err != nil || !options.isFollowing {
		return cmp.Or(err, incompleteErr)
	}
	if err := s.followEvents(ctx, options, response.NextCursor, seen, table); ctx.Err() == nil {
		return err
	}
	return nil // A signal or --timeout is the normal end.
}

func (s *session) followEvents(ctx context.Context, options eventOptions, cursor string, seen *seenEvents, table *eventTable) error {
	for isFailing := false; workqueue.Sleep(ctx, followInterval) == nil; {
		response, err := s.ListEvents(ctx, &evacv1.ListEventsRequest{Vm: options.vm, Cursor: cursor, AllowPartial: true})
		if err == nil {
			if response.ExpiredEventCount > 0 {
				printLine(s.messages, "evac: %d events expired before they could be read", response.ExpiredEventCount)
			}
			if err := table.printEvents(options.filterEvents(seen.selectNew(response.Events))); err != nil {
				return err
			}
			cursor, err = response.NextCursor, newIncompleteListError(response.UnavailableCatalogShards)
		}
		switch code := connect.CodeOf(err); {
		case err == nil:
		case ctx.Err() != nil || code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied:
			return err
		case !isFailing:
			printLine(s.messages, "evac: %s; retrying", formatError(err))
		}
		isFailing = err != nil
	}
	return ctx.Err()
}

// seenEvents holds the IDs of at least as many events as the catalog retains, which repeats events after
// a recovery.
type seenEvents struct{ current, previous map[string]bool }

func (s *seenEvents) selectNew(events []*evacv1.Event) []*evacv1.Event {
	return slices.DeleteFunc(events, func(event *evacv1.Event) bool {
		isSeen := s.current[event.Id] || s.previous[event.Id]
		if s.current == nil || len(s.current) >= catalog.ShardCount*catalog.EventRetentionCount {
			s.previous, s.current = s.current, map[string]bool{}
		}
		s.current[event.Id] = event.Id != ""
		return isSeen
	})
}

const eventColumnCount = 6

// eventTable prints a stream of events. Its columns widen as needed and never narrow.
type eventTable struct {
	printer
	columnWidths [eventColumnCount]int
	hasHeader    bool
}

func (t *eventTable) printEvents(events []*evacv1.Event) (err error) {
	if t.isJSON() {
		for _, event := range events {
			err = errors.Join(err, writeJSON(t.output, event, ""))
		}
		return err
	}
	var rows [][eventColumnCount]string
	if !t.hasHeader {
		t.hasHeader, rows = true, append(rows, [...]string{"TIME", "TYPE", "VM", "HOST", "FROM", "DETAIL"})
	}
	for _, event := range events {
		detail := event.Cause + event.Message
		if event.Cause != "" && event.Message != "" {
			detail = event.Cause + ": " + event.Message
		}
		rows = append(rows, [...]string{event.Time.AsTime().Format(eventTimeLayout), event.Type, event.Vm, event.Host, event.PreviousHost, detail})
	}
	for index := range rows {
		for column, cell := range rows[index] {
			rows[index][column] = formatCell(cell)
			t.columnWidths[column] = max(t.columnWidths[column], len(rows[index][column]))
		}
	}
	var text strings.Builder
	for _, row := range rows {
		for column, cell := range row[:eventColumnCount-1] {
			fmt.Fprintf(&text, "%-*s  ", t.columnWidths[column], cell)
		}
		fmt.Fprintln(&text, row[eventColumnCount-1])
	}
	_, err = fmt.Fprint(t.output, text.String())
	return err
}
