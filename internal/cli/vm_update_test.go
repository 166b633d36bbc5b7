package cli

import (
	"testing"

	"github.com/spf13/pflag"
)

func TestUpdateAcceptsEachChangeAlone(t *testing.T) {
	newVMUpdateCommand().Flags().VisitAll(func(flag *pflag.Flag) {
		command, isChange := newVMUpdateCommand(), newVMShowCommand().Flags().Lookup(flag.Name) == nil
		command.Flags().Lookup(flag.Name).Changed = true
		if err := command.ValidateFlagGroups(); (err == nil) != isChange {
			t.Errorf("--%s alone has the error %v, expected acceptance: %t", flag.Name, err, isChange)
		}
	})
}
