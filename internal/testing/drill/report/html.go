package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"strings"

	"evac/internal/base/units"
	"evac/internal/testing/drill/checker"
)

//go:embed report.html.tmpl
var pageTemplate string

type page struct {
	*checker.Result
	Description    string
	Measures       []measure
	FailedMeasures map[string]bool
	// Failures precede everything else on the page.
	Failures       []finding
	Timelines      []hostTimeline
	PauseHistogram chart
	// FaultedMigrations are those that the pause distribution leaves out.
	FaultedMigrations []checker.MigrationResult
}

type hostTimeline struct {
	checker.EvacuationResult
	Chart chart
}

// WriteHTML writes the content of report.html.
func WriteHTML(w io.Writer, result *checker.Result) error {
	parsed, err := template.New("report").Funcs(template.FuncMap{
		"formatOptional": formatOptional, "formatVerdict": formatVerdict, "formatBytes": units.FormatBytes, "join": strings.Join,
	}).Parse(pageTemplate)
	if err != nil {
		return fmt.Errorf("parse the report template: %w", err)
	}
	content := page{Result: result, Description: describeRun(result), Measures: listMeasures(result), Failures: listFailures(result), PauseHistogram: buildPauseHistogram(result)}
	content.FailedMeasures = findFailedMeasures(result)
	for _, evacuation := range result.Evacuations {
		content.Timelines = append(content.Timelines, hostTimeline{evacuation, buildTimeline(evacuation, result.Migrations)})
	}
	for _, migration := range result.Migrations {
		if migration.Fault != "" {
			content.FaultedMigrations = append(content.FaultedMigrations, migration)
		}
	}
	return parsed.Execute(w, content)
}
