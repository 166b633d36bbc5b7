package cli

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	referencePath = "../../docs/cli.md"
	// referenceMarker ends the part of the page that is not generated.
	referenceMarker = "<!-- The rest is generated: go test ./internal/cli -run TestReferenceIsCurrent -update -->\n"
)

var updatesReference = flag.Bool("update", false, "rewrite docs/cli.md")

// clientFlagNames are described once, at the top of the page.
var clientFlagNames = []string{"server", "credentials", "timeout", "output"}

func writeReference(page *strings.Builder, command *cobra.Command) {
	if command.Hidden {
		return
	}
	for _, child := range command.Commands() {
		writeReference(page, child)
	}
	if !command.Runnable() {
		return
	}
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	isClient := command.Flag("server") != nil
	addFlag := func(flag *pflag.Flag) {
		if flag.Name == "state-dir" {
			flag.DefValue = "" // It depends on the user.
		}
		if !isClient || !slices.Contains(clientFlagNames, flag.Name) {
			flags.AddFlag(flag)
		}
	}
	command.LocalFlags().VisitAll(addFlag)
	command.InheritedFlags().VisitAll(addFlag)
	sections := []string{strings.TrimSuffix(command.UseLine(), " [flags]"), cmp.Or(command.Long, command.Short+"."), command.Example, strings.TrimRight(flags.FlagUsages(), "\n")}
	sections = slices.DeleteFunc(sections, func(section string) bool { return section == "" })
	fmt.Fprintf(page, "\n### %s\n\n```\n%s\n```\n", command.CommandPath(), strings.Join(sections, "\n\n"))
}

func TestReferenceIsCurrent(t *testing.T) {
	existing, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	introduction, _, _ := strings.Cut(string(existing), referenceMarker)
	var page strings.Builder
	fmt.Fprintf(&page, "%s%s\n## Exit status\n\n```%s\n```\n\n## Commands\n", introduction, referenceMarker, strings.TrimPrefix(exitStatusHelp, "Exit status:"))
	writeReference(&page, newRootCommand())
	if *updatesReference {
		if err := os.WriteFile(referencePath, []byte(page.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if page.String() != string(existing) {
		t.Error("docs/cli.md differs from the commands; run go test ./internal/cli -run TestReferenceIsCurrent -update")
	}
}
