package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"evac/internal/testing/drill/checker"
)

// Chart geometry in SVG user units. The template's viewBox is 1000 wide.
const (
	plotLeft        = 130.0
	plotWidth       = 840.0
	plotTop         = 22.0
	rowHeight       = 14.0
	linkHeight      = 44.0
	histogramHeight = 140.0
	axisHeight      = 24.0
)

// chart is a list of shapes with their final coordinates, so that the template does no arithmetic.
type chart struct {
	Height    float64
	GridLines []line
	Bars      []bar
	Markers   []line
	Labels    []label
}

type bar struct {
	X, Y, Width, Height float64
	Class, Title        string
}

type line struct {
	X, Top, Bottom float64
	Class          string
}

type label struct {
	X, Y        float64
	Class, Text string
}

// axis maps the values from start to start+span onto the width of the plot.
type axis struct{ start, span float64 }

func (a axis) getX(value float64) float64 {
	return math.Round(10*(plotLeft+plotWidth*min(max((value-a.start)/a.span, 0), 1))) / 10
}

// selectStep returns the least of 1, 2 and 5 times a power of ten that divides span into at most
// maxCount steps.
func selectStep(span float64, maxCount int) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(span/float64(maxCount))))
	for _, factor := range []float64{1, 2, 5} {
		if span/(factor*magnitude) <= float64(maxCount) {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

// addAxis draws the axis below bottom and sets the height of the chart.
func (c *chart) addAxis(a axis, bottom float64, unit string) {
	step := selectStep(a.span, 10)
	for index := 0.0; index*step <= a.span*1.0001; index++ {
		x := a.getX(a.start + index*step)
		c.GridLines = append(c.GridLines, line{X: x, Top: plotTop, Bottom: bottom})
		c.Labels = append(c.Labels, label{x, bottom + 15, "middle", fmt.Sprintf("%.4g %s", index*step, unit)})
	}
	c.Height = bottom + axisHeight
}

func (c *chart) addInterval(a axis, start, end, y, height float64, class, title string) {
	x := a.getX(start)
	c.Bars = append(c.Bars, bar{x, y, max(a.getX(end)-x, 1), height, class, title})
}

func shortenName(name string) string {
	if characters := []rune(name); len(characters) > 18 {
		return string(characters[:17]) + "…"
	}
	return name
}

// buildTimeline draws the migrations from a revoked host, and its link use, from notice to deadline.
func buildTimeline(evacuation checker.EvacuationResult, migrations []checker.MigrationResult) chart {
	var c chart
	notice := evacuation.NoticeAtSeconds
	a := axis{notice, max(evacuation.DeadlineAtSeconds-notice, 0.001)}
	var own []checker.MigrationResult
	for _, m := range migrations {
		if m.Source == evacuation.Host && m.EndAtSeconds >= notice && m.StartAtSeconds <= evacuation.GoneAtSeconds {
			own = append(own, m)
		}
	}
	slices.SortStableFunc(own, func(a, b checker.MigrationResult) int { return cmp.Compare(a.EndAtSeconds, b.EndAtSeconds) })
	y := plotTop
	addRow := func(vm string, start, end float64, class, title string) {
		c.addInterval(a, start, end, y+2, rowHeight-4, class, title)
		c.Labels = append(c.Labels, label{plotLeft - 6, y + rowHeight - 3, "end", shortenName(vm)})
		y += rowHeight
	}
	for _, m := range own {
		class := "precopy"
		if !m.Completed {
			class = "aborted"
		} else if m.Postcopy {
			class = "postcopy"
		}
		addRow(m.VM, m.StartAtSeconds, m.EndAtSeconds, class, fmt.Sprintf("%s to %s: %.2f s, pause %s", m.VM, m.Target, m.EndAtSeconds-m.StartAtSeconds, formatOptional("%.1f ms", m.PauseMS)))
	}
	for _, vm := range evacuation.LostVMs {
		addRow(vm, notice, evacuation.GoneAtSeconds, "lost", vm+" did not stay live")
	}
	y += 8 + linkHeight
	c.addInterval(a, notice, evacuation.DeadlineAtSeconds, y-linkHeight, linkHeight, "track", "link rate")
	for _, use := range evacuation.LinkUse {
		height := math.Round(10*linkHeight*min(use.Fraction, 1)) / 10
		c.addInterval(a, use.StartAtSeconds, use.EndAtSeconds, y-height, height, "link", fmt.Sprintf("%.0f%% of the link rate", 100*use.Fraction))
	}
	c.Labels = append(c.Labels, label{plotLeft - 6, y - linkHeight/2 + 4, "end", "link use, 0 to 100%"})
	evacuatedX, deadlineX := a.getX(notice+evacuation.Seconds), a.getX(evacuation.DeadlineAtSeconds)
	c.Markers = []line{{evacuatedX, plotTop - 6, y, "evacuated"}, {deadlineX, plotTop - 6, y, "deadline"}}
	c.Labels = append(c.Labels, label{deadlineX, plotTop - 10, "middle", "deadline"}, label{min(evacuatedX, deadlineX-60), plotTop - 10, "middle", "evacuated"})
	c.addAxis(a, y, "s")
	return c
}

// buildPauseHistogram draws the samples of Result.PauseMS.
func buildPauseHistogram(r *checker.Result) chart {
	var c chart
	binWidth := selectStep(max(r.PauseMS.Max, 1), 50)
	counts := make([]int, int(r.PauseMS.Max/binWidth)+1)
	for _, m := range r.Migrations {
		if m.PauseMS != nil && m.Fault == "" && *m.PauseMS >= 0 && *m.PauseMS <= r.PauseMS.Max {
			counts[int(*m.PauseMS/binWidth)]++
		}
	}
	a, bottom, maxCount := axis{0, binWidth * float64(len(counts))}, plotTop+histogramHeight, max(slices.Max(counts), 1)
	for index, count := range counts {
		if start, height := float64(index)*binWidth, histogramHeight*float64(count)/float64(maxCount); count > 0 {
			c.addInterval(a, start, start+0.92*binWidth, bottom-height, height, "precopy", fmt.Sprintf("%.4g to %.4g ms: %d migrations", start, start+binWidth, count))
		}
	}
	c.Markers = []line{{a.getX(r.PauseMS.P99), plotTop - 6, bottom, "evacuated"}}
	c.Labels = []label{{a.getX(r.PauseMS.P99), plotTop - 10, "middle", "p99"}, {plotLeft - 6, plotTop + 8, "end", fmt.Sprintf("%d migrations", maxCount)}, {plotLeft - 6, bottom, "end", "0"}}
	c.addAxis(a, bottom, "ms")
	return c
}
