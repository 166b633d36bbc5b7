package diskservice_test

// Each file in testdata/scenarios has fault scenarios for the disk services of a few hosts. A line "== NAME" starts a scenario,
// and a line "== define NAME" a sequence that later scenarios of any file run by its name. Commands are separated by newlines
// or semicolons, and scenario_commands_test.go lists them. "{A|B}" runs the scenario once with each alternative.

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
)

var (
	commentPattern      = regexp.MustCompile(`(?m)#.*$`)
	alternativesPattern = regexp.MustCompile(`\{([^{}]*)\}`)
)

// The other files run only without the race detector; see scenario_files_test.go.
func TestScenariosOfTakeovers(t *testing.T) { runScenarios(t, "takeovers") }

type scenario struct{ name, script string }

func readScenarios(t *testing.T, fileName string) (scenarios []scenario) {
	content, err := os.ReadFile(filepath.Join("testdata", "scenarios", fileName+".txt"))
	if err != nil {
		t.Fatal(err)
	}
	for _, section := range strings.Split(commentPattern.ReplaceAllString("\n"+string(content), ""), "\n== ")[1:] {
		name, script, _ := strings.Cut(section, "\n")
		scenarios = append(scenarios, scenario{strings.TrimSpace(name), script})
	}
	return scenarios
}

// expandAlternatives returns one scenario for each combination. Its name ends with the indexes of the chosen alternatives.
func expandAlternatives(s scenario) (variants []scenario) {
	match := alternativesPattern.FindStringSubmatchIndex(s.script)
	if match == nil {
		return []scenario{s}
	}
	for index, alternative := range strings.Split(s.script[match[2]:match[3]], "|") {
		variants = append(variants, expandAlternatives(scenario{fmt.Sprint(s.name, "-", index), s.script[:match[0]] + alternative + s.script[match[1]:]})...)
	}
	return variants
}

func runScenarios(t *testing.T, fileName string) {
	t.Parallel()
	sequences := map[string]string{}
	for _, s := range append(readScenarios(t, "sequences"), readScenarios(t, fileName)...) {
		if name, isSequence := strings.CutPrefix(s.name, "define "); isSequence {
			sequences[name] = s.script
		}
	}
	for _, s := range readScenarios(t, fileName) {
		if strings.HasPrefix(s.name, "define ") {
			continue
		}
		for _, variant := range expandAlternatives(s) {
			t.Run(variant.name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { newScenarioRun(t, sequences).runScript(variant.script) })
			})
		}
	}
}

func (r *scenarioRun) runScript(script string) {
	for line := range strings.FieldsFuncSeq(script, func(c rune) bool { return c == '\n' || c == ';' }) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if sequence, isSequence := r.sequences[words[0]]; isSequence {
			r.runScript(sequence)
			continue
		}
		r.executed = append(r.executed, strings.Join(words, " "))
		r.logger.Info("COMMAND " + line)
		r.runCommand(words[0], words[1:])
	}
}
