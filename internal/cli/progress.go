package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
)

const (
	progressInterval = 200 * time.Millisecond
	// repeatInterval is the time after which a line of unchanged state is logged again.
	repeatInterval = 5 * time.Second
	// progressCallTimeout bounds the calls that only serve the display.
	progressCallTimeout = 2 * time.Second
)

// getTerminalSize returns nil unless stream is a terminal.
func getTerminalSize(stream any) *unix.Winsize {
	file, ok := stream.(*os.File)
	if !ok {
		return nil
	}
	size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
	if err != nil {
		return nil
	}
	return size
}

// progressLine is one line of a display. detail changes too often to be worth a log line of its own.
type progressLine struct{ state, detail string }

// progressDisplay redraws its lines on a terminal. Elsewhere it logs a line when its state changes.
type progressDisplay struct {
	output     io.Writer
	startTime  time.Time
	drawnCount int
	logTimes   map[string]time.Time
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	return &progressDisplay{output: output, startTime: time.Now(), logTimes: map[string]time.Time{}}
}

// showLines replaces the previous lines. Without lines it erases the display.
func (d *progressDisplay) showLines(lines ...progressLine) {
	size := getTerminalSize(d.output)
	if size == nil || size.Col == 0 || size.Row == 0 || os.Getenv("TERM") == "dumb" {
		for _, line := range lines {
			if time.Since(d.logTimes[line.state]) >= repeatInterval {
				d.logTimes[line.state] = time.Now()
				printLine(d.output, "%5.1fs %s%s", time.Since(d.startTime).Seconds(), line.state, line.detail)
			}
		}
		return
	}
	var frame strings.Builder
	if d.drawnCount > 0 {
		fmt.Fprintf(&frame, "\x1b[%dA\r\x1b[J", d.drawnCount)
	}
	// A line that wraps or scrolls out of the terminal could not be erased.
	d.drawnCount = min(len(lines), int(size.Row)-1)
	for _, line := range lines[:d.drawnCount] {
		fmt.Fprintf(&frame, "%.*s\n", size.Col-1, escapeText(line.state+line.detail))
	}
	fmt.Fprint(d.output, frame.String())
}

func describeMigration(migration *evacv1.Migration) progressLine {
	line := progressLine{state: fmt.Sprintf("%s: %s -> %s, %s", migration.Vm, migration.Source, migration.Target, formatEnum(migration.Phase))}
	if totalBytes := migration.SentBytes + migration.RemainingBytes; totalBytes > 0 {
		line.detail = fmt.Sprintf(", %d%% (%s left)", 100*migration.SentBytes/totalBytes, units.FormatBytes(migration.RemainingBytes))
	}
	return line
}
