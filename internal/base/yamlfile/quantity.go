package yamlfile

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"evac/internal/base/units"
)

// Quantity describes how a number is spelled and which values are valid.
type Quantity struct {
	parse    func(text string) (float64, error)
	format   func(number float64) string
	min, max float64
}

// FormatNumber formats number exactly and without an exponent.
func FormatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

// NewRealQuantity describes a decimal number.
func NewRealQuantity(minimum, maximum float64) Quantity {
	return Quantity{min: minimum, max: maximum, format: FormatNumber, parse: func(text string) (float64, error) {
		number, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(number) {
			return 0, fmt.Errorf("%q is not a number; use a decimal point and no separators", text)
		}
		return number, nil
	}}
}

// NewIntegerQuantity describes an integer.
func NewIntegerQuantity(minimum, maximum float64) Quantity {
	integer := NewRealQuantity(minimum, maximum)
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

func newUnitQuantity(parse func(string) (int64, error), format func(int64) string, minimum, maximum float64) Quantity {
	return Quantity{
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

// NewSizeQuantity describes a byte count whose unit is optional.
func NewSizeQuantity(minimum, maximum float64) Quantity {
	return newUnitQuantity(units.ParseBytes, units.FormatBytes, minimum, maximum)
}

// NewSizeWithUnitQuantity describes a byte count that needs a unit.
func NewSizeWithUnitQuantity(minimum, maximum float64) Quantity {
	return newUnitQuantity(units.ParseBytesWithUnit, units.FormatBytes, minimum, maximum)
}

// NewRateQuantity describes a rate with a unit, in bytes per second.
func NewRateQuantity(minimum float64) Quantity {
	return newUnitQuantity(units.ParseRate, units.FormatRate, minimum, 1<<40)
}

// NewDurationQuantity describes a duration with a unit, in nanoseconds.
func NewDurationQuantity(minimum, maximum time.Duration) Quantity {
	parse := func(text string) (int64, error) {
		duration, err := units.ParseDuration(text)
		return int64(duration), err
	}
	return newUnitQuantity(parse, func(count int64) string { return time.Duration(count).String() }, float64(minimum), float64(maximum))
}

// ConvertNumber parses text, which is all or a part of v.
func (p *Parser) ConvertNumber(v Value, text string, kind Quantity) float64 {
	number, err := kind.parse(strings.TrimSpace(text))
	if err != nil {
		p.RecordError(v.Node.Line, "%s: %v", v.Key, err)
		return kind.min
	}
	if number < kind.min || number > kind.max {
		p.RecordError(v.Node.Line, "%s %q must be between %s and %s", v.Key, text, kind.format(kind.min), kind.format(kind.max))
		return kind.min
	}
	return number
}

// ParseNumber parses v as a quantity of the given kind.
func (p *Parser) ParseNumber(v Value, kind Quantity) float64 {
	return p.ConvertNumber(v, p.ParseText(v), kind)
}

// ParseInteger parses an integer between minimum and maximum.
func (p *Parser) ParseInteger(v Value, minimum, maximum int) int {
	return int(p.ParseNumber(v, NewIntegerQuantity(float64(minimum), float64(maximum))))
}
