package cli

import (
	"evac/internal/units"
)

// quantityFlag is a flag whose value has a unit.
type quantityFlag struct {
	value    *int64
	typeName string
	parse    func(string) (int64, error)
	format   func(int64) string
}

func newBytesFlag(value *int64) quantityFlag {
	return quantityFlag{value: value, typeName: "size", parse: units.ParseBytes, format: units.FormatBytes}
}

func newRateFlag(value *int64) quantityFlag {
	return quantityFlag{value: value, typeName: "rate", parse: units.ParseRate, format: units.FormatRate}
}

func (f quantityFlag) Type() string { return f.typeName }

func (f quantityFlag) Set(text string) (err error) {
	*f.value, err = f.parse(text)
	return err
}

func (f quantityFlag) String() string {
	if *f.value == 0 {
		return "0"
	}
	return f.format(*f.value)
}
