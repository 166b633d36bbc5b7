// Package alerttest evaluates the shipped alert rules on recorded scrapes, with promtool.
package alerttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

// Recording holds consecutive scrapes of a cluster.
type Recording struct {
	// RulePath names the rule file.
	RulePath string
	// Interval is the time between two scrapes that Prometheus is told. A longer one than the real one
	// spares a test the "for" clauses of the rules.
	Interval time.Duration

	scrapeCount int
	values      map[string][]string
}

// AddScrape adds the /metrics page of each instance that answered.
func (r *Recording) AddScrape(pages map[string]string) {
	if r.values == nil {
		r.values = map[string][]string{}
	}
	for instance, page := range pages {
		for line := range strings.Lines(page) {
			if !strings.HasPrefix(line, "evac_") {
				continue
			}
			valueIndex := strings.LastIndex(line, " ")
			name, labels, _ := strings.Cut(strings.TrimSuffix(line[:valueIndex], "}"), "{")
			series := fmt.Sprintf("%s{instance=%q,%s}", name, instance, labels)
			r.values[series] = append(r.padValues(series), strings.TrimSpace(line[valueIndex:]))
		}
	}
	r.scrapeCount++
}

// padValues marks series as stale in the scrapes since its latest value.
func (r *Recording) padValues(series string) []string {
	return append(r.values[series], slices.Repeat([]string{"stale"}, r.scrapeCount-len(r.values[series]))...)
}

// RequireAlerts fails the test unless each of the expected alerts fires at some time, and no alert with
// the label matcher forbidden does. An empty matcher forbids nothing.
func (r *Recording) RequireAlerts(t *testing.T, forbidden string, expected ...string) {
	t.Helper()
	type object = map[string]any
	var series, queries []object
	for name := range r.values {
		series = append(series, object{"series": name, "values": strings.Join(r.padValues(name), " ")})
	}
	addQuery := func(matcher string, samples ...object) {
		expression := fmt.Sprintf(`max by (alertname) (max_over_time(ALERTS{alertstate="firing",%s}[1d]))`, matcher)
		queries = append(queries, object{"expr": expression, "eval_time": r.Interval * time.Duration(r.scrapeCount-1), "exp_samples": samples})
	}
	for _, alert := range expected {
		matcher := fmt.Sprintf("alertname=%q", alert)
		addQuery(matcher, object{"labels": "{" + matcher + "}", "value": 1})
	}
	if forbidden != "" {
		addQuery(forbidden)
	}
	rulePath, err := filepath.Abs(r.RulePath)
	if err != nil {
		t.Fatal(err)
	}
	content, err := yaml.Marshal(object{
		"rule_files": []string{rulePath}, "evaluation_interval": r.Interval,
		"tests": []object{{"interval": r.Interval, "input_series": series, "promql_expr_test": queries}},
	})
	path := filepath.Join(t.ArtifactDir(), "alerts_test.yaml")
	if err == nil {
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	RunPromtool(t, "test", "rules", path)
}

// RunPromtool fails the test unless promtool succeeds.
func RunPromtool(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("promtool", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("promtool, which make test-packages installs: %v\n%s", err, output)
	}
}
