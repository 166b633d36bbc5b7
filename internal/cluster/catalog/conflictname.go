package catalog

import "regexp"

var conflictNamePattern = regexp.MustCompile(`.-conflict-[1-9][0-9]*$`)

// IsConflictName reports whether name has the form that findConflictName gives to a VM that has lost its own.
func IsConflictName(name string) bool { return conflictNamePattern.MatchString(name) }
