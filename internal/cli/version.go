package cli

import (
	"cmp"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in release builds.
var releaseVersion string

type versionInfo struct {
	Version   string `json:"version"`
	Commit    string `json:"commit"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getVersion() versionInfo {
	version := versionInfo{cmp.Or(releaseVersion, "development"), "unknown", runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				version.Commit = setting.Value
			}
		}
	}
	return version
}

func (v versionInfo) String() string {
	return v.Version + " (commit " + v.Commit[:min(len(v.Commit), 12)] + ", " + v.GoVersion + ", " + v.Platform + ")"
}

func newVersionCommand() *cobra.Command {
	var results printer
	command := &cobra.Command{
		Use: "version", Short: "Print the version of this binary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			results.output = command.OutOrStdout()
			return results.printResult(getVersion(), func(table io.Writer) { printLine(table, "evac %s", getVersion()) })
		},
	}
	results.registerOutputFlag(command)
	return command
}
