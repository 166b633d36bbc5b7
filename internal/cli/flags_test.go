package cli

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestAmbiguousValueIsRefused(t *testing.T) {
	for _, arguments := range []string{
		"vm create db --image=", "vm create db --from-image=", "vm migrate db --to=",
		"vm create db --snapshot-interval=1h --snapshot-keep=0", "vm update db --snapshot-keep=0",
		"vm create db --disk=20480", "vm update db --memory=4194304",
		"vm list -l app!=x", "vm list -l app==x", "apply -f a.yaml -f b.yaml", "vm list --state running --state stopped", "events --vm a --vm b", "host list --zone a --zone b",
		"host list --lifecycle spot --lifecycle on-demand", "vm update db --remove-label app=lobby", "vm update db --remove-option a,b=c",
	} {
		var stderr strings.Builder
		if status := Execute(strings.Fields(arguments+" --credentials="+t.TempDir()), io.Discard, &stderr); status != exitUsage || !strings.Contains(stderr.String(), "invalid argument") {
			t.Errorf("evac %s exits with %d and prints %q, expected an invalid argument", arguments, status, stderr.String())
		}
	}
}

func TestSpaceAfterACommaIsNoPartOfAnItem(t *testing.T) {
	var command cobra.Command
	var labels map[string]string
	seeds := command.Flags().StringSlice("join", nil, "")
	command.Flags().Var(newPairsFlag(&labels), "label", "")
	err := command.ParseFlags([]string{"--join", "a:1, b:2", "--label", "app=a, env=b"})
	if trimListFlags(&command); err != nil || !slices.Equal(*seeds, []string{"a:1", "b:2"}) || labels["env"] != "b" {
		t.Errorf("the seeds are %q and the labels %q, with error %v", *seeds, labels, err)
	}
}
