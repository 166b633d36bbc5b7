package scenario

import (
	"regexp"
	"strings"
	"time"

	"evac/internal/base/yamlfile"
)

// parser adds the value types of scenarios to those of any YAML file.
type parser struct{ yamlfile.Parser }

var namePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,46}[a-z0-9])?$`)

// parseName parses a name that becomes part of host or VM names.
func (p *parser) parseName(v yamlfile.Value) string {
	name := p.ParseText(v)
	if !namePattern.MatchString(name) {
		p.RecordError(v.Node.Line, "%s %q must have 1 to 48 lower-case letters, digits and inner hyphens", v.Key, name)
	}
	return name
}

func (p *parser) parseDuration(v yamlfile.Value) time.Duration {
	duration := p.ParseDuration(v)
	if duration < 0 || duration > MaxDuration {
		p.RecordError(v.Node.Line, "%s %q must be between 0s and %s", v.Key, p.ParseText(v), MaxDuration)
	}
	return duration
}

func (p *parser) parsePositiveDuration(v yamlfile.Value) time.Duration {
	duration := p.parseDuration(v)
	if duration == 0 {
		p.RecordError(v.Node.Line, "%s must be greater than 0s", v.Key)
	}
	return duration
}

// parseRange parses "a..b" or a single number.
func (p *parser) parseRange(v yamlfile.Value, kind yamlfile.Quantity) Range {
	text := p.ParseText(v)
	lowText, highText, isRange := strings.Cut(text, "..")
	if !isRange {
		highText = lowText
	} else if hasUnit(highText) && !hasUnit(lowText) && strings.TrimSpace(lowText) != "0" {
		p.RecordError(v.Node.Line, "%s %q needs a unit on both bounds", v.Key, text)
	} else if strings.HasPrefix(highText, ".") {
		p.RecordError(v.Node.Line, "%s %q must separate its bounds by exactly two dots", v.Key, text)
	}
	bounds := Range{Min: p.ConvertNumber(v, lowText, kind), Max: p.ConvertNumber(v, highText, kind)}
	if bounds.Min > bounds.Max {
		p.RecordError(v.Node.Line, "%s %q has a lower bound that is greater than its upper bound", v.Key, text)
	}
	return bounds
}

func hasUnit(text string) bool { return strings.ContainsAny(text, "bB") }
