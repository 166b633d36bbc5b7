package report

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/net/html"

	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
)

// buildResult returns a result that uses name wherever text can come from outside.
func buildResult(name string) *checker.Result {
	r := checker.Check(&history.History{})
	r.Scenario, r.Violations, r.Untested = name, []string{name}, []string{name}
	r.PauseMS = checker.Distribution{P50: 20, P99: 47, Max: 47, Count: 10}
	evacuation := checker.EvacuationResult{Host: name, Zone: name, DeadlineAtSeconds: 30, GoneAtSeconds: 20, Seconds: 11, Ratio: new(1.1), LostVMs: []string{name}}
	for index := range 10 {
		start := float64(index)
		r.Migrations = append(r.Migrations, checker.MigrationResult{
			VM: fmt.Sprint(name, index), Source: name, Target: name, StartAtSeconds: start, EndAtSeconds: start + 2,
			Completed: index != 3, Postcopy: index == 5, PauseMS: new(20 + 3*start),
		})
		evacuation.LinkUse = append(evacuation.LinkUse, checker.LinkUse{StartAtSeconds: start, EndAtSeconds: start + 1, Fraction: 1 - start/50})
	}
	r.Migrations = append(r.Migrations, checker.MigrationResult{VM: name, Fault: name})
	r.Evacuations = []checker.EvacuationResult{evacuation}
	r.Restarts, r.Faults = []checker.RestartResult{{VM: name, Fault: name}}, []checker.FaultResult{{Action: name, Host: name, Detail: name}}
	r.Profile.Wave = &checker.Wave{Hosts: []checker.HostProfile{{Host: name, Faults: []string{name}, Shares: checker.Shares{Sending: 3, Waiting: map[string]float64{"votes": 1}}}}}
	r.Logs = []checker.LogResult{{Level: "WARN", Message: name, LineCount: 3, MachineLineCounts: map[int]int{1: 1, 7: 2}}}
	return r
}

func writeReport(t *testing.T, result *checker.Result, fileName string) string {
	t.Helper()
	directory := t.TempDir()
	if err := WriteFiles(directory, result); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(filepath.Join(directory, fileName))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestMarkdownHasSharesAndKeepsItsTablesIntact(t *testing.T) {
	text := writeReport(t, buildResult("a|<b>\nc"), MarkdownFileName)
	for _, row := range []string{"| sending | 0% | 75% |", "| waiting for votes | 0% | 25% |", `| WARN | a\|&lt;b> c | 3 | 2 | 7 (2) |`} {
		if !strings.Contains(text, "\n"+row+"\n") {
			t.Errorf("the row %q is missing from:\n%s", row, text)
		}
	}
}

func TestJSONHasTheDocumentedFields(t *testing.T) {
	var fields map[string]any
	if err := json.Unmarshal([]byte(writeReport(t, checker.Check(&history.History{}), JSONFileName)), &fields); err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(`passed violations failed_expectations untested live_fraction live_fraction_of
		evacuation_seconds evacuation_ratio pause_ms.p50 pause_ms.p99 pause_ms.max pause_ms.count latency_p99_ms
		disk_write_ms.p50 disk_write_ms.p99 disk_write_ms.max restart_seconds redundancy_seconds refused_placements
		bytes.before_notice bytes.migration bytes.standby bytes.disk_repair bytes.control bytes.cross_zone guest_write_fraction`) {
		object, name := fields, path
		if parent, child, nested := strings.Cut(path, "."); nested {
			object, _ = fields[parent].(map[string]any)
			name = child
		}
		if _, found := object[name]; !found {
			t.Errorf("report.json has no field %s", path)
		}
	}
	for _, name := range []string{"violations", "failed_expectations", "untested"} {
		if _, isList := fields[name].([]any); !isList {
			t.Errorf("field %s is %v, expected a list", name, fields[name])
		}
	}
}

func countElements(t *testing.T, content string) map[string]int {
	t.Helper()
	document, err := html.Parse(strings.NewReader(content))
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for node := range document.Descendants() {
		if node.Type == html.ElementNode {
			counts[node.Data]++
			for _, attribute := range node.Attr {
				counts["@"+attribute.Key]++
			}
		}
	}
	return counts
}

func TestMarkupInNamesStaysText(t *testing.T) {
	plain := countElements(t, writeReport(t, buildResult("host"), HTMLFileName))
	content := writeReport(t, buildResult(`"></title></svg><b id=x>&amp;`), HTMLFileName)
	if marked := countElements(t, content); fmt.Sprint(marked) != fmt.Sprint(plain) {
		t.Errorf("elements are %v, expected %v", marked, plain)
	}
	if plain["svg"] != 2 || plain["rect"] != 32 || plain["script"]+plain["@src"]+plain["@href"] != 0 || strings.Contains(content, "NaN") {
		t.Errorf("elements are %v, expected 2 charts with 32 bars and no script or external resource", plain)
	}
}

func TestVerdictHasNoControlCharacters(t *testing.T) {
	var output strings.Builder
	if err := WriteVerdict(&output, buildResult("a\x1b[2J\nPASSED")); err != nil {
		t.Fatal(err)
	}
	if text := output.String(); strings.Contains(text, "\x1b") || strings.Contains(text, "\nPASSED") || !strings.HasSuffix(text, "\nFAILED\n") {
		t.Errorf("verdict is %q", text)
	}
}
