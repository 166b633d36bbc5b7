//go:build !race

package diskservice_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

var (
	searchFirstSeed = flag.Uint64("search-first-seed", 1, "first seed of TestDiskOutlastsEnforcedDeadlines")
	searchSeedCount = flag.Uint64("search-seed-count", 2, "number of seeds of TestDiskOutlastsEnforcedDeadlines")
	searchProfile   = flag.String("search-profile", "partitions", "the key of scriptProfiles that draws the steps of each seed")
	searchScript    = flag.String("search-script", "", "steps, separated by semicolons, that each seed runs in place of drawn ones")
)

// TestDiskOutlastsEnforcedDeadlines differs from TestRandomFaults in that a revoked host ends at its deadline whatever it stores, so a
// repair that is late loses the disk. journal/disks/second-check-of-the-gate.md has the results of the profiles.
func TestDiskOutlastsEnforcedDeadlines(t *testing.T) {
	t.Parallel()
	drawScript := scriptProfiles[*searchProfile]
	if drawScript == nil {
		t.Fatalf("-search-profile is %q, expected one of %v", *searchProfile, slices.Sorted(maps.Keys(scriptProfiles)))
	}
	for seed := *searchFirstSeed; seed < *searchFirstSeed+*searchSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			steps := drawScript(scriptGenerator{rand.New(rand.NewPCG(seed, 3))})
			if *searchScript != "" {
				steps = strings.Split(*searchScript, ";")
			}
			t.Log("script:", strings.Join(steps, "; "))
			synctest.Test(t, func(t *testing.T) {
				r := newDeadlineRun(t)
				r.requireSuccess(r.runSteps(steps))
			})
		})
	}
}

// The guest's later writes must not hide that the receivers have copied nothing.
func TestDeadlineRunReportsMissedDeadline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		steps := []string{"cluster 7 extents=5", "attach w", "write all", "close", "boot 7 100ms", "run 1s", "pause-fills 4 5 6 7", "set replacement-delay=1m", "revoke 20s 1 2 3"}
		if err := newDeadlineRun(t).runSteps(steps); err == nil {
			t.Error("the disk is readable, expected its loss")
		}
	})
}
