package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"evac/internal/base/units"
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

// newVMSizeFlag needs a unit, because a VM with 20480 bytes instead of as many MiB would be created without complaint.
func newVMSizeFlag(value *int64) quantityFlag {
	return quantityFlag{value: value, typeName: "size", parse: units.ParseBytesWithUnit, format: units.FormatBytes}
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

// nonZeroFlag refuses the zero value, which the API would take for an omitted one.
type nonZeroFlag struct {
	pflag.Value
	zeroText string
}

// rejectZeroValue protects the flag name, for example from the expansion of an unset shell variable.
func rejectZeroValue(command *cobra.Command, name, zeroText string) {
	flag := command.Flags().Lookup(name)
	flag.Value = nonZeroFlag{flag.Value, zeroText}
}

func (f nonZeroFlag) Set(text string) error {
	if err := f.Value.Set(text); err != nil || f.String() != f.zeroText {
		return err
	}
	return fmt.Errorf("the value must not be %s", cmp.Or(f.zeroText, "empty"))
}

// trimListFlags removes the spaces that people type after the commas of a list.
func trimListFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList && flag.Value.Type() == "stringSlice" {
			items := list.GetSlice()
			for index, item := range items {
				items[index] = strings.TrimSpace(item)
			}
			_ = list.Replace(items) // It fails only for a type that parses its items.
		}
	})
}

// singleFlag refuses a second, different value, where pflag would drop the first.
type singleFlag struct {
	pflag.Value
	flag *pflag.Flag
}

// rejectRepetition protects flags that select inputs or objects, of which a user may expect to name several.
func rejectRepetition(command *cobra.Command, names ...string) {
	for _, name := range names {
		flag := command.Flags().Lookup(name)
		flag.Value = singleFlag{flag.Value, flag}
	}
}

func (f singleFlag) Set(text string) error {
	previous := f.String()
	if err := f.Value.Set(text); err != nil || !f.flag.Changed || f.String() == previous {
		return err
	}
	return fmt.Errorf("the flag already has the value %q, and takes only one", previous)
}

// choiceFlag is a flag with a fixed set of values.
type choiceFlag struct {
	value   *string
	choices []string
}

// addChoiceFlag adds a flag whose default is the first of choices, which may be empty.
func addChoiceFlag(command *cobra.Command, value *string, name, shorthand, usage string, choices ...string) {
	if *value = choices[0]; *value == "" {
		choices = choices[1:]
	}
	command.Flags().VarP(choiceFlag{value, choices}, name, shorthand, usage+": "+strings.Join(choices, ", "))
	registerCompletion(command, name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp))
}

func (f choiceFlag) Type() string { return "string" }

func (f choiceFlag) String() string { return *f.value }

func (f choiceFlag) Set(text string) error {
	if !slices.Contains(f.choices, strings.ToLower(text)) {
		return fmt.Errorf("%q is not one of %s", text, strings.Join(f.choices, ", "))
	}
	*f.value = strings.ToLower(text)
	return nil
}

// durationFlag is a non-negative duration that may also be a whole number of days, such as 30d.
type durationFlag struct{ value *time.Duration }

func addDurationFlag(command *cobra.Command, value *time.Duration, name string, defaultValue time.Duration, usage string) {
	*value = defaultValue
	command.Flags().Var(durationFlag{value}, name, usage)
}

func (f durationFlag) Type() string { return "duration" }

func (f durationFlag) String() string {
	switch duration := *f.value; {
	case duration == 0:
		return "0"
	case duration%units.Day == 0:
		return fmt.Sprintf("%dd", duration/units.Day)
	default:
		return duration.String()
	}
}

func (f durationFlag) Set(text string) error {
	duration, err := units.ParseDuration(text)
	if err != nil || duration < 0 {
		return fmt.Errorf("%q is not a duration such as 30s, 10m, 12h or 7d", text)
	}
	*f.value = duration
	return nil
}
