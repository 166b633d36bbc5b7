package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode"

	"evac/internal/testing/drill/checker"
)

// maxTerminalMessages bounds each list of the verdict. report.json has the rest.
const maxTerminalMessages = 25

// WriteVerdict writes a summary for the terminal. Its last line starts with PASSED or FAILED.
func WriteVerdict(w io.Writer, r *checker.Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Drill %s: %s\n\n", replaceUnprintable(r.Scenario), describeRun(r))
	for _, row := range listMeasures(r) {
		if row.Value != notMeasured {
			fmt.Fprintf(table, "  %s\t%s\t%s\n", row.Name, row.Value, row.Detail)
		}
	}
	fmt.Fprintln(table)
	for _, promise := range r.Promises {
		fmt.Fprintf(table, "  %s\t%s\t%s\n", promise.Name, formatVerdict(promise.Passed), promise.Checked)
	}
	for _, list := range listFindings(r) {
		fmt.Fprintf(table, "\n%s:\n", list.Title)
		for _, message := range list.Messages[:min(len(list.Messages), maxTerminalMessages)] {
			fmt.Fprintf(table, "  - %s\n", replaceUnprintable(message))
		}
		if len(list.Messages) > maxTerminalMessages {
			fmt.Fprintf(table, "  %d more in %s\n", len(list.Messages)-maxTerminalMessages, JSONFileName)
		}
	}
	fmt.Fprintf(table, "\n%s\n", strings.ToUpper(formatVerdict(r.Passed)))
	return table.Flush()
}

func formatVerdict(passed bool) string {
	if passed {
		return "passed"
	}
	return "FAILED"
}

// replaceUnprintable keeps terminal control sequences and line breaks out of the output.
func replaceUnprintable(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, text)
}
