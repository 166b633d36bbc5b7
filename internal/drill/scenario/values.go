package scenario

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"evac/internal/units"
)

// Error is a problem at one line of a scenario file.
type Error struct {
	File  string
	Line  int
	Cause string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause) }

// parser converts YAML nodes to values. It keeps the first error, and after an error its methods
// return placeholders, so callers check err once at the end.
type parser struct {
	file string
	err  error
}

func (p *parser) recordError(line int, format string, arguments ...any) {
	if p.err == nil {
		p.err = &Error{File: p.file, Line: line, Cause: fmt.Sprintf(format, arguments...)}
	}
}

// value is a YAML node with the key under which it was found.
type value struct {
	key  string
	node *yaml.Node
}

func newValue(key string, node *yaml.Node) value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return value{key: key, node: node}
}

func (v value) isNull() bool { return v.node.Kind == yaml.ScalarNode && v.node.Tag == "!!null" }

// setters maps each key that a mapping may have to the function that stores its value.
type setters map[string]func(value)

// listEntries returns the entries of a mapping. It expands a merge key (<<) that refers to one
// mapping, to a depth of maxMergeDepth.
func (p *parser) listEntries(mapping value, depth int) []value {
	const maxMergeDepth = 8
	if p.err != nil || mapping.isNull() {
		return nil
	}
	if mapping.node.Kind != yaml.MappingNode {
		p.recordError(mapping.node.Line, "%s must be a mapping of keys to values", mapping.key)
		return nil
	}
	if depth > maxMergeDepth {
		p.recordError(mapping.node.Line, "merge keys are nested more than %d deep", maxMergeDepth)
		return nil
	}
	var entries, merged []value
	firstLines := map[string]int{}
	for index := 0; index+1 < len(mapping.node.Content); index += 2 {
		key := mapping.node.Content[index]
		if firstLine, repeated := firstLines[key.Value]; repeated {
			p.recordError(key.Line, "key %q is repeated in %s; it first appears on line %d", key.Value, mapping.key, firstLine)
			return nil
		}
		firstLines[key.Value] = key.Line
		entry := newValue(key.Value, mapping.node.Content[index+1])
		if key.Tag == "!!merge" {
			merged = p.listEntries(entry, depth+1)
		} else {
			entries = append(entries, entry)
		}
	}
	for _, entry := range merged {
		if _, overridden := firstLines[entry.key]; !overridden {
			entries = append(entries, entry)
		}
	}
	return entries
}

// parseMapping passes each entry of mapping to its setter and checks that requiredKeys are present.
func (p *parser) parseMapping(mapping value, fields setters, requiredKeys ...string) {
	entries := p.listEntries(mapping, 0)
	for _, entry := range entries {
		set, known := fields[entry.key]
		if !known {
			validKeys := make([]string, 0, len(fields))
			for key := range fields {
				validKeys = append(validKeys, key)
			}
			slices.Sort(validKeys)
			p.recordError(getKeyLine(mapping.node, entry), "unknown key %q in %s; valid keys: %s", entry.key, mapping.key, strings.Join(validKeys, ", "))
			return
		}
		set(entry)
	}
	for _, key := range requiredKeys {
		if !slices.ContainsFunc(entries, func(entry value) bool { return entry.key == key }) {
			p.recordError(mapping.node.Line, "%s needs the key %q", mapping.key, key)
		}
	}
}

func getKeyLine(mapping *yaml.Node, entry value) int {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == entry.key {
			return mapping.Content[index].Line
		}
	}
	return entry.node.Line
}

func (p *parser) parseList(list value, maxLength int, parseItem func(value)) {
	switch {
	case list.isNull():
	case list.node.Kind != yaml.SequenceNode:
		p.recordError(list.node.Line, "%s must be a list", list.key)
	case len(list.node.Content) > maxLength:
		p.recordError(list.node.Line, "%s has %d entries; the limit is %d", list.key, len(list.node.Content), maxLength)
	default:
		for _, item := range list.node.Content {
			parseItem(newValue("an entry of "+list.key, item))
		}
	}
}

func (p *parser) parseText(v value) string {
	if v.node.Kind != yaml.ScalarNode {
		p.recordError(v.node.Line, "%s must be a single value, not a list or mapping", v.key)
	} else if v.isNull() || strings.TrimSpace(v.node.Value) == "" {
		p.recordError(v.node.Line, "%s has no value", v.key)
	}
	return strings.TrimSpace(v.node.Value)
}

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,46}[a-z0-9])?$`)

// parseName parses a name that becomes part of host or VM names.
func (p *parser) parseName(v value) string {
	name := p.parseText(v)
	if !namePattern.MatchString(name) {
		p.recordError(v.node.Line, "%s %q must have 1 to 48 lower-case letters, digits and inner hyphens", v.key, name)
	}
	return name
}

func parseChoice[T ~string](p *parser, v value, choices ...T) T {
	text := p.parseText(v)
	names := make([]string, len(choices))
	for index, choice := range choices {
		if strings.EqualFold(text, string(choice)) {
			return choice
		}
		names[index] = string(choice)
	}
	p.recordError(v.node.Line, "%s is %q; valid values: %s", v.key, text, strings.Join(names, ", "))
	return choices[0]
}

func (p *parser) parseBoolean(v value) bool {
	switch text := p.parseText(v); strings.ToLower(text) {
	case "true", "yes", "on":
		return true
	case "false", "no", "off":
	default:
		p.recordError(v.node.Line, "%s is %q; valid values: true, false", v.key, text)
	}
	return false
}

func (p *parser) parseDuration(v value) time.Duration {
	text := p.parseText(v)
	duration, err := time.ParseDuration(strings.ToLower(strings.Join(strings.Fields(text), "")))
	if err != nil {
		p.recordError(v.node.Line, "%s %q is not a duration; write a number with the unit ms, s, m or h, such as 30s", v.key, text)
	} else if duration < 0 || duration > MaxDuration {
		p.recordError(v.node.Line, "%s %q must be between 0s and %s", v.key, text, MaxDuration)
	}
	return duration
}

func (p *parser) parsePositiveDuration(v value) time.Duration {
	duration := p.parseDuration(v)
	if duration == 0 {
		p.recordError(v.node.Line, "%s must be greater than 0s", v.key)
	}
	return duration
}

// quantity describes how a number is spelled and which values are valid.
type quantity struct {
	parse    func(text string) (float64, error)
	format   func(number float64) string
	min, max float64
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

func newRealQuantity(minimum, maximum float64) quantity {
	return quantity{min: minimum, max: maximum, format: formatNumber, parse: func(text string) (float64, error) {
		number, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(number) {
			return 0, fmt.Errorf("%q is not a number; use a decimal point and no separators", text)
		}
		return number, nil
	}}
}

func newIntegerQuantity(minimum, maximum float64) quantity {
	integer := newRealQuantity(minimum, maximum)
	parseReal := integer.parse
	integer.parse = func(text string) (float64, error) {
		number, err := parseReal(text)
		if err != nil || number != math.Trunc(number) {
			return 0, fmt.Errorf("%q is not an integer; use digits and no separators", text)
		}
		return number, nil
	}
	return integer
}

func newUnitQuantity(parse func(string) (int64, error), format func(int64) string, minimum, maximum float64) quantity {
	return quantity{
		min: minimum, max: maximum,
		format: func(number float64) string { return format(int64(number)) },
		parse: func(text string) (float64, error) {
			if text == "0" {
				return 0, nil
			}
			number, err := parse(text)
			return float64(number), err
		},
	}
}

func newSizeQuantity(minimum, maximum float64) quantity {
	return newUnitQuantity(units.ParseBytes, units.FormatBytes, minimum, maximum)
}

func newRateQuantity(minimum float64) quantity {
	return newUnitQuantity(units.ParseRate, units.FormatRate, minimum, 1<<40)
}

func (p *parser) convertNumber(v value, text string, kind quantity) float64 {
	number, err := kind.parse(strings.TrimSpace(text))
	if err != nil {
		p.recordError(v.node.Line, "%s: %v", v.key, err)
		return kind.min
	}
	if number < kind.min || number > kind.max {
		p.recordError(v.node.Line, "%s %q must be between %s and %s", v.key, text, kind.format(kind.min), kind.format(kind.max))
		return kind.min
	}
	return number
}

func (p *parser) parseNumber(v value, kind quantity) float64 {
	return p.convertNumber(v, p.parseText(v), kind)
}

func (p *parser) parseInteger(v value, minimum, maximum int) int {
	return int(p.parseNumber(v, newIntegerQuantity(float64(minimum), float64(maximum))))
}

// parseRange parses "a..b" or a single number.
func (p *parser) parseRange(v value, kind quantity) Range {
	text := p.parseText(v)
	lowText, highText, isRange := strings.Cut(text, "..")
	if !isRange {
		highText = lowText
	} else if hasUnit(highText) && !hasUnit(lowText) && strings.TrimSpace(lowText) != "0" {
		p.recordError(v.node.Line, "%s %q needs a unit on both bounds", v.key, text)
	} else if strings.HasPrefix(highText, ".") {
		p.recordError(v.node.Line, "%s %q must separate its bounds by exactly two dots", v.key, text)
	}
	bounds := Range{Min: p.convertNumber(v, lowText, kind), Max: p.convertNumber(v, highText, kind)}
	if bounds.Min > bounds.Max {
		p.recordError(v.node.Line, "%s %q has a lower bound that is greater than its upper bound", v.key, text)
	}
	return bounds
}

func hasUnit(text string) bool { return strings.ContainsAny(text, "bB") }
