package cli

import (
	"cmp"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"evac/internal/format/version"
)

// releaseVersion is set by the linker in release builds.
var releaseVersion string

type versionInfo struct {
	Version   string `json:"version"`
	Commit    string `json:"commit"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// ClusterVersions is the range of cluster versions that the binary supports.
	ClusterVersions string `json:"cluster_versions"`
}

func getVersion() versionInfo {
	info := versionInfo{cmp.Or(releaseVersion, "development"), "unknown", runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH, version.Supported.String()}
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				info.Commit = setting.Value
			}
		}
	}
	return info
}

func (v versionInfo) String() string {
	return v.Version + " (commit " + v.Commit[:min(len(v.Commit), 12)] + ", " + v.GoVersion + ", " + v.Platform + ", cluster versions " + v.ClusterVersions + ")"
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
