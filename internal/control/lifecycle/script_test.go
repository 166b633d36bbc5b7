package lifecycle

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"evac/internal/base/ids"
)

// scriptRunner executes lines of the form
//
//	EVENT [ARGUMENT...] -> GUEST INCOMING OUTGOING[: EFFECT...]
//
// An empty step is written as "-". The line "reset" starts a new instance, and "include FILE" runs
// the lines of a file in testdata/include.
type scriptRunner struct {
	t     *testing.T
	state State
	now   time.Time
}

func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scripts, error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { (&scriptRunner{t: t, state: State{Guest: GuestStarting}}).runFile(path) })
	}
}

func (r *scriptRunner) runFile(path string) {
	script, err := os.ReadFile(path)
	if err != nil {
		r.t.Fatal(err)
	}
	for index, line := range strings.Split(string(script), "\n") {
		input, expected, _ := strings.Cut(line, " -> ")
		switch words := strings.Fields(input); {
		case len(words) == 0 || words[0] == "#":
		case words[0] == "reset":
			r.state = State{Guest: GuestStarting}
		case words[0] == "include":
			r.runFile(filepath.Join("testdata/include", words[1]))
		default:
			if actual := r.runEvent(words); actual != expected {
				r.t.Fatalf("%s:%d: %s gave\n\t%s\nexpected\n\t%s", path, index+1, input, actual, expected)
			}
		}
	}
}

func (r *scriptRunner) runEvent(words []string) string {
	event, repeatCount := r.parseEvent(words)
	var described []string
	for range repeatCount {
		var effects []Effect
		r.state, effects = Step(r.state, event)
		for _, effect := range effects {
			if effect.Err == nil {
				described = append(described, string(effect.Kind))
			} else {
				described = append(described, fmt.Sprintf("%s(%v)", effect.Kind, effect.Err))
			}
		}
	}
	return strings.TrimSuffix(fmt.Sprintf("%s %s %s: %s", r.state.Guest, cmp.Or(r.state.Incoming.Step, "-"), cmp.Or(r.state.Outgoing.Step, "-"), strings.Join(described, " ")), ": ")
}

func (r *scriptRunner) parseEvent(words []string) (event Event, repeatCount int) {
	epoch, repeatCount := 2, 1
	var delay time.Duration
	flags := map[string]*bool{
		"queued": &event.IsQueued, "postcopy": &event.IsPostcopy, "committed": &event.IsCommitted,
		"progressed": &event.HasProgressed, "yielding": &event.IsYielding, "held": &event.IsHeld, "spare": &event.HasSpareTime,
		"short": &event.IsShortOfTime,
	}
	integers := map[string]*int{"epoch": &epoch, "repeat": &repeatCount, "failures": &event.FailureCount}
	durations := map[string]*time.Duration{"after": &delay, "transfer": &event.TransferTime, "path": &event.PathTime}
	for _, word := range words[1:] {
		var err error
		switch name, value, _ := strings.Cut(word, "="); {
		case name == "error":
			event.Err = errors.New(value)
		case flags[name] != nil:
			*flags[name] = true
		case integers[name] != nil:
			*integers[name], err = strconv.Atoi(value)
		case durations[name] != nil:
			*durations[name], err = time.ParseDuration(value)
		default:
			err = errors.New("unknown argument")
		}
		if err != nil {
			r.t.Fatalf("argument %q: %v", word, err)
		}
	}
	r.now = r.now.Add(delay)
	event.Kind, event.Epoch, event.Time = EventKind(words[0]), ids.Epoch(epoch), r.now
	return event, repeatCount
}
