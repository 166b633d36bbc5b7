package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"evac/internal/base/units"
)

// maxListedNameCount bounds a list of names in a table cell.
const maxListedNameCount = 10

// printer writes a command's result in the format that --output selects.
type printer struct {
	output io.Writer
	format string
}

func (p *printer) registerOutputFlag(command *cobra.Command) {
	addChoiceFlag(command, &p.format, "output", "o", "output format", "table", "json")
}

func (p *printer) isJSON() bool { return p.format == "json" }

// printResult prints result as JSON, or else the rows that printRows writes with printRow.
func (p *printer) printResult(result any, printRows func(table io.Writer)) error {
	if p.isJSON() {
		return writeJSON(p.output, result, "  ")
	}
	table := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	printRows(table)
	return table.Flush()
}

// writeJSON writes one line if indent is empty. It escapes every character that is not printable.
func writeJSON(output io.Writer, value any, indent string) error {
	if message, ok := value.(proto.Message); ok {
		data, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
		if err != nil {
			return err
		}
		value = json.RawMessage(data)
	}
	var encoded, escaped bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	for _, character := range encoded.String() {
		if character == '\n' || unicode.IsPrint(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	_, err := escaped.WriteTo(output)
	return err
}

// escapeText replaces control and formatting characters by Go escape sequences, so that text from
// users can neither control the terminal nor add rows or columns.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func formatCell(cell any) string { return cmp.Or(escapeText(fmt.Sprint(cell)), "-") }

func printRow(table io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = formatCell(cell)
	}
	fmt.Fprintln(table, strings.Join(texts, "\t"))
}

func printLine(output io.Writer, format string, arguments ...any) {
	fmt.Fprintln(output, escapeText(fmt.Sprintf(format, arguments...)))
}

// formatEnum turns VM_STATE_DISK_LOST into disk_lost. Every enum's prefix has two words.
func formatEnum(value any) string {
	words := strings.SplitN(fmt.Sprint(value), "_", 3)
	return strings.ToLower(words[len(words)-1])
}

// listEnumNames returns the formatted names of an enum's values, without the unspecified one.
func listEnumNames(names map[int32]string) (formatted []string) {
	for _, number := range slices.Sorted(maps.Keys(names))[1:] {
		formatted = append(formatted, formatEnum(names[number]))
	}
	return formatted
}

func formatDuration(duration *durationpb.Duration) string {
	if duration == nil {
		return ""
	}
	return duration.AsDuration().Round(100 * time.Millisecond).String()
}

func formatUsage(usedBytes, totalBytes int64) string {
	if totalBytes == 0 {
		return ""
	}
	return units.FormatBytes(usedBytes) + " / " + units.FormatBytes(totalBytes)
}

func formatPairs(pairs map[string]string) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		parts = append(parts, key+"="+pairs[key])
	}
	return strings.Join(parts, ",")
}

// formatNames abbreviates a long list. --output json has all of it.
func formatNames(names []string) string {
	if len(names) <= maxListedNameCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNameCount], ", "), len(names)-maxListedNameCount)
}

func formatCountedNames(names []string) string {
	if len(names) == 0 {
		return "0"
	}
	return fmt.Sprintf("%d (%s)", len(names), formatNames(names))
}
