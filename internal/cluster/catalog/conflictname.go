package catalog

import (
	"fmt"
	"regexp"
)

var conflictNamePattern = regexp.MustCompile(`.-conflict-[1-9][0-9]*$`)

// IsConflictName reports whether name has the form that findConflictName gives to a VM that has lost its own.
func IsConflictName(name string) bool { return conflictNamePattern.MatchString(name) }

// FormatConflictName takes a positive number of at most seven digits.
func FormatConflictName(name string, number int) string {
	return fmt.Sprintf("%.*s-conflict-%d", maxConflictPrefixLength, name, number)
}
