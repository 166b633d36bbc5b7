package yamlfile

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"evac/internal/base/units"
)

// Error is a problem at one line of a file.
type Error struct {
	File  string
	Line  int
	Cause string
}

func (e *Error) Error() string { return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Cause) }

// Parser converts YAML nodes to values. It keeps the first error, and after an error its methods
// return placeholders, so callers check Err once at the end.
type Parser struct {
	File string
	Err  error
}

// RecordError keeps the error unless there is an earlier one.
func (p *Parser) RecordError(line int, format string, arguments ...any) {
	if p.Err == nil {
		p.Err = &Error{File: p.File, Line: line, Cause: fmt.Sprintf(format, arguments...)}
	}
}

// Value is a YAML node with the key under which it was found.
type Value struct {
	Key  string
	Node *yaml.Node
}

func newValue(key string, node *yaml.Node) Value {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	return Value{Key: key, Node: node}
}

// IsNull reports whether the value is empty or null.
func (v Value) IsNull() bool { return v.Node.Kind == yaml.ScalarNode && v.Node.Tag == "!!null" }

// Setters maps each key that a mapping may have to the function that stores its value.
type Setters map[string]func(Value)

// ListEntries returns the entries of a mapping. It expands a merge key (<<) that refers to one
// mapping, to a depth of maxMergeDepth.
func (p *Parser) ListEntries(mapping Value) []Value { return p.listMergedEntries(mapping, 0) }

func (p *Parser) listMergedEntries(mapping Value, depth int) []Value {
	const maxMergeDepth = 8
	if p.Err != nil || mapping.IsNull() {
		return nil
	}
	if mapping.Node.Kind != yaml.MappingNode {
		p.RecordError(mapping.Node.Line, "%s must be a mapping of keys to values", mapping.Key)
		return nil
	}
	if depth > maxMergeDepth {
		p.RecordError(mapping.Node.Line, "merge keys are nested more than %d deep", maxMergeDepth)
		return nil
	}
	var entries, merged []Value
	firstLines := map[string]int{}
	for index := 0; index+1 < len(mapping.Node.Content); index += 2 {
		key := mapping.Node.Content[index]
		if firstLine, repeated := firstLines[key.Value]; repeated {
			p.RecordError(key.Line, "key %q is repeated in %s; it first appears on line %d", key.Value, mapping.Key, firstLine)
			return nil
		}
		firstLines[key.Value] = key.Line
		entry := newValue(key.Value, mapping.Node.Content[index+1])
		if key.Tag == "!!merge" {
			merged = p.listMergedEntries(entry, depth+1)
		} else {
			entries = append(entries, entry)
		}
	}
	for _, entry := range merged {
		if _, overridden := firstLines[entry.Key]; !overridden {
			entries = append(entries, entry)
		}
	}
	return entries
}

// ParseMapping passes each entry of mapping to its setter and checks that requiredKeys are present.
func (p *Parser) ParseMapping(mapping Value, fields Setters, requiredKeys ...string) {
	entries := p.ListEntries(mapping)
	for _, entry := range entries {
		set, known := fields[entry.Key]
		if !known {
			validKeys := make([]string, 0, len(fields))
			for key := range fields {
				validKeys = append(validKeys, key)
			}
			slices.Sort(validKeys)
			p.RecordError(getKeyLine(mapping.Node, entry), "unknown key %q in %s; valid keys: %s", entry.Key, mapping.Key, strings.Join(validKeys, ", "))
			return
		}
		set(entry)
	}
	for _, key := range requiredKeys {
		if !slices.ContainsFunc(entries, func(entry Value) bool { return entry.Key == key }) {
			p.RecordError(mapping.Node.Line, "%s needs the key %q", mapping.Key, key)
		}
	}
}

func getKeyLine(mapping *yaml.Node, entry Value) int {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == entry.Key {
			return mapping.Content[index].Line
		}
	}
	return entry.Node.Line
}

// ParseList passes each of at most maxLength entries to parseItem. Null is an empty list.
func (p *Parser) ParseList(list Value, maxLength int, parseItem func(Value)) {
	switch {
	case list.IsNull():
	case list.Node.Kind != yaml.SequenceNode:
		p.RecordError(list.Node.Line, "%s must be a list", list.Key)
	case len(list.Node.Content) > maxLength:
		p.RecordError(list.Node.Line, "%s has %d entries; the limit is %d", list.Key, len(list.Node.Content), maxLength)
	default:
		for _, item := range list.Node.Content {
			parseItem(newValue("an entry of "+list.Key, item))
		}
	}
}

// ParseText returns a non-empty scalar without surrounding spaces.
func (p *Parser) ParseText(v Value) string {
	if v.Node.Kind != yaml.ScalarNode {
		p.RecordError(v.Node.Line, "%s must be a single value, not a list or mapping", v.Key)
	} else if v.IsNull() || strings.TrimSpace(v.Node.Value) == "" {
		p.RecordError(v.Node.Line, "%s has no value", v.Key)
	}
	return strings.TrimSpace(v.Node.Value)
}

// ParseChoice returns the one of choices that equals v, ignoring case.
func ParseChoice[T ~string](p *Parser, v Value, choices ...T) T {
	text := p.ParseText(v)
	names := make([]string, len(choices))
	for index, choice := range choices {
		if strings.EqualFold(text, string(choice)) {
			return choice
		}
		names[index] = string(choice)
	}
	p.RecordError(v.Node.Line, "%s is %q; valid values: %s", v.Key, text, strings.Join(names, ", "))
	return choices[0]
}

// ParseBoolean also accepts yes, no, on and off.
func (p *Parser) ParseBoolean(v Value) bool {
	switch text := p.ParseText(v); strings.ToLower(text) {
	case "true", "yes", "on":
		return true
	case "false", "no", "off":
	default:
		p.RecordError(v.Node.Line, "%s is %q; valid values: true, false", v.Key, text)
	}
	return false
}

// ParseDuration ignores case and spaces.
func (p *Parser) ParseDuration(v Value) time.Duration {
	text := p.ParseText(v)
	duration, err := units.ParseDuration(text)
	if err != nil {
		p.RecordError(v.Node.Line, "%s %q is not a duration; write a number with the unit ms, s, m, h or d, such as 30s", v.Key, text)
	}
	return duration
}
