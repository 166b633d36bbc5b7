package drill

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	evacv1 "evac/api/evac/v1"
)

const (
	statusInterval = 200 * time.Millisecond
	// plainStatusInterval is the time between status lines when the output is not a terminal.
	plainStatusInterval = 10 * time.Second
	maxHostStatusLines  = 10
)

// progressDisplay prints a log of what happens. On a terminal it keeps a live status below the log;
// elsewhere it adds the status to the log from time to time. It is safe for concurrent use.
type progressDisplay struct {
	output io.Writer

	mu sync.Mutex
	// origin is the start of the drill and later the scenario's time 0.
	origin        time.Time
	hasStarted    bool
	phase         string
	phaseEndTime  time.Time
	clusterStatus *evacv1.GetStatusResponse
	// statusLines are on the terminal, directly above the cursor.
	statusLines     []string
	plainStatusTime time.Time
}

func newProgressDisplay(output io.Writer) *progressDisplay {
	return &progressDisplay{output: output, origin: time.Now(), plainStatusTime: time.Now()}
}

// getTerminalWidth returns 0 if the output is not a terminal that can move its cursor.
func (p *progressDisplay) getTerminalWidth() int {
	if file, isFile := p.output.(*os.File); isFile && os.Getenv("TERM") != "dumb" {
		if size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ); err == nil {
			return int(size.Col)
		}
	}
	return 0
}

func (p *progressDisplay) setOrigin(origin time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.origin, p.hasStarted = origin, true
}

// setPhase names what the drill is doing. endTime is zero if it is unknown.
func (p *progressDisplay) setPhase(phase string, endTime time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.phase, p.phaseEndTime = phase, endTime
}

func (p *progressDisplay) setClusterStatus(status *evacv1.GetStatusResponse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clusterStatus = status
}

func (p *progressDisplay) printLine(format string, arguments ...any) {
	p.printLineAt(time.Now(), fmt.Sprintf(format, arguments...))
}

func (p *progressDisplay) printLineAt(at time.Time, text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.redrawLocked(p.formatLineLocked(at, text), p.statusLines)
}

func (p *progressDisplay) formatLineLocked(at time.Time, text string) string {
	label := "setup"
	if p.hasStarted {
		label = "time "
	}
	return fmt.Sprintf("%s %6.1fs  %s\n", label, at.Sub(p.origin).Seconds(), strings.TrimRight(text, " "))
}

// redrawLocked replaces the status on the terminal by logText and then statusLines.
func (p *progressDisplay) redrawLocked(logText string, statusLines []string) {
	var text strings.Builder
	if len(p.statusLines) > 0 {
		fmt.Fprintf(&text, "\r\x1b[%dA\x1b[J", len(p.statusLines))
	}
	text.WriteString(logText)
	width := p.getTerminalWidth()
	for _, line := range statusLines {
		fmt.Fprintf(&text, "\x1b[1m%.*s\x1b[0m\n", max(width-1, 0), line)
	}
	p.statusLines = statusLines
	_, _ = io.WriteString(p.output, text.String()) // the drill does not depend on its display
}

// showStatus shows the lines of the status; none removes it.
func (p *progressDisplay) showStatus(lines []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.getTerminalWidth() > 0 {
		p.redrawLocked("", lines)
	} else if time.Since(p.plainStatusTime) >= plainStatusInterval {
		p.plainStatusTime = time.Now()
		for _, line := range lines {
			p.redrawLocked(p.formatLineLocked(p.plainStatusTime, line), nil)
		}
	}
}

// printEvents prints the cluster's events that say what happened to a VM after its start.
func (p *progressDisplay) printEvents(events []*evacv1.Event) {
	for _, event := range events {
		switch {
		case event.Vm == "", event.Type == "created", event.Type == "started", event.Type == "move_coming":
		case event.Type == "migrated":
			p.printLineAt(event.Time.AsTime(), fmt.Sprintf("  %s moved live, %s -> %s", event.Vm, event.PreviousHost, event.Host))
		default:
			details := strings.Join(strings.Fields(event.Cause+" "+event.Message), " ")
			p.printLineAt(event.Time.AsTime(), fmt.Sprintf("  %s %s %s  %s", event.Vm, event.Type, event.Host, details))
		}
	}
}

func (p *progressDisplay) formatSummary() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	summary := p.phase
	if !p.phaseEndTime.IsZero() {
		summary += fmt.Sprintf(", %.0f s left", max(time.Until(p.phaseEndTime).Seconds(), 0))
	}
	vmCounts := p.clusterStatus.GetVmCounts()
	var vmCount int32
	for _, count := range vmCounts {
		vmCount += count
	}
	return fmt.Sprintf("%s | %d/%d VMs up | %d hosts ready | %d disks degraded", summary,
		vmCounts["running"]+vmCounts["migrating"], vmCount, p.clusterStatus.GetHostCounts()["ready"], len(p.clusterStatus.GetDegradedDisks()))
}

// formatStatus returns a summary and one line for each host under notice.
func (r *runner) formatStatus() []string {
	lines := []string{r.progress.formatSummary()}
	hosts := r.listNodes(func(n *node) bool { return n.notice != nil && n.isRunning })
	r.updateNodes(hosts[:min(len(hosts), maxHostStatusLines)], func(n *node) { lines = append(lines, n.formatEvacuation()) })
	if len(hosts) > maxHostStatusLines {
		lines = append(lines, fmt.Sprintf("and %d more hosts under notice", len(hosts)-maxHostStatusLines))
	}
	return lines
}

func (n *node) formatEvacuation() string {
	const barWidth = 16
	remainingCount := len(n.status.GetDetail().GetInstances())
	totalCount := max(n.notice.initialVMCount, remainingCount)
	filledWidth := barWidth
	if totalCount > 0 {
		filledWidth = barWidth * (totalCount - remainingCount) / totalCount
	}
	var activities []string
	for _, migration := range n.status.GetHost().GetMigrations() {
		if migration.Source == n.name {
			phase := strings.ToLower(strings.TrimPrefix(migration.Phase.String(), "MIGRATION_PHASE_"))
			activities = append(activities, migration.Vm+" "+phase)
		}
	}
	if !n.notice.releasedTime.IsZero() {
		activities = []string{"released"}
	} else if !n.notice.evacuatedTime.IsZero() {
		activities = []string{"moving disks and groups"}
	}
	return fmt.Sprintf("%-6s [%s%s] %d/%d VMs out, %3.0f s left  %s", n.name,
		strings.Repeat("#", filledWidth), strings.Repeat(".", barWidth-filledWidth), totalCount-remainingCount, totalCount,
		max(time.Until(n.notice.deadline).Seconds(), 0), strings.Join(activities, ", "))
}
