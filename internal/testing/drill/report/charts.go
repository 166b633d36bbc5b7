package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"evac/internal/testing/drill/checker"
)

// Horizontal coordinates are percentages of the chart's width and vertical ones are pixels, so that text
// has the same size on every screen.
const (
	plotWidth       = 100.0
	minBarWidth     = 0.3
	lineHeight      = 14.0
	plotTop         = 2*lineHeight + 6
	barHeight       = 8.0
	linkHeight      = 44.0
	histogramHeight = 140.0
	axisHeight      = 24.0
	// maxLineLength characters and maxTickCount labels fit a screen of 390 pixels.
	maxLineLength = 46
	maxTickCount  = 5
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
	X, Y         float64
	Anchor, Text string
}

// axis maps the values from start to start+span onto the width of the plot.
type axis struct{ start, span float64 }

func (a axis) getX(value float64) float64 {
	return math.Round(100*plotWidth*min(max((value-a.start)/a.span, 0), 1)) / 100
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
	step := selectStep(a.span, maxTickCount)
	for index := 0.0; index*step <= a.span*1.0001; index++ {
		x := a.getX(a.start + index*step)
		c.GridLines = append(c.GridLines, line{X: x, Top: plotTop, Bottom: bottom})
		c.addLabel(x, bottom+lineHeight, fmt.Sprintf("%.4g %s", index*step, unit))
	}
	c.Height = bottom + axisHeight
}

func (c *chart) addInterval(a axis, start, end, y, height float64, class, title string) {
	x := a.getX(start)
	c.Bars = append(c.Bars, bar{x, y, max(a.getX(end)-x, minBarWidth), height, class, title})
}

// addLabel centers text on x, except near an edge of the chart.
func (c *chart) addLabel(x, y float64, text string) {
	anchor := "middle"
	if x < 0.1*plotWidth {
		anchor = "start"
	} else if x > 0.9*plotWidth {
		anchor = "end"
	}
	c.Labels = append(c.Labels, label{x, y, anchor, text})
}

// addHeading writes all of text below top, and returns the bottom of its last line.
func (c *chart) addHeading(top float64, text string) float64 {
	for characters := range slices.Chunk([]rune(text), maxLineLength) {
		top += lineHeight
		c.addLabel(0, top, string(characters))
	}
	return top + 4
}

// addMarker draws a vertical line whose text stands in line 0 or 1 above the plot.
func (c *chart) addMarker(x, lineIndex, bottom float64, class, text string) {
	y := (lineIndex + 1) * lineHeight
	c.addLabel(x, y-3, text)
	c.Markers = append(c.Markers, line{x, y, bottom, class})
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
		y = c.addHeading(y, vm)
		c.addInterval(a, start, end, y, barHeight, class, title)
		y += barHeight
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
	y = c.addHeading(y, "link use, 0 to 100%") + linkHeight
	c.addInterval(a, notice, evacuation.DeadlineAtSeconds, y-linkHeight, linkHeight, "track", "link rate")
	for _, use := range evacuation.LinkUse {
		height := math.Round(10*linkHeight*min(use.Fraction, 1)) / 10
		c.addInterval(a, use.StartAtSeconds, use.EndAtSeconds, y-height, height, "link", fmt.Sprintf("%.0f%% of the link rate", 100*use.Fraction))
	}
	c.addMarker(a.getX(evacuation.DeadlineAtSeconds), 0, y, "deadline", "deadline")
	if len(evacuation.LostVMs) == 0 {
		c.addMarker(a.getX(notice+evacuation.Seconds), 1, y, "evacuated", "evacuated")
	}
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
	c.addMarker(a.getX(r.PauseMS.P99), 1, bottom, "evacuated", "p99")
	c.addHeading(0, fmt.Sprintf("migrations, 0 to %d", maxCount))
	c.addAxis(a, bottom, "ms")
	return c
}
