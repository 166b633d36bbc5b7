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
	searchSeedCount = flag.Uint64("search-seed-count", 2, "number of seeds of each profile of TestDiskOutlastsEnforcedDeadlines")
	searchProfile   = flag.String("search-profile", "", "the key of scriptProfiles that draws the steps of each seed; empty for all")
	searchScript    = flag.String("search-script", "", "steps, separated by semicolons, that each seed runs in place of drawn ones")
)

// TestDiskOutlastsEnforcedDeadlines differs from TestRandomFaults in that a revoked host ends at its deadline whatever it stores, so a
// repair that is late loses the disk. journal/disks/second-check-of-the-gate.md has the results of the profiles.
func TestDiskOutlastsEnforcedDeadlines(t *testing.T) {
	t.Parallel()
	profiles := slices.Sorted(maps.Keys(scriptProfiles))
	switch {
	case slices.Contains(profiles, *searchProfile):
		profiles = []string{*searchProfile}
	case *searchProfile != "":
		t.Fatalf("-search-profile is %q, expected one of %v", *searchProfile, profiles)
	case *searchScript != "":
		profiles = profiles[:1]
	}
	for _, profile := range profiles {
		for seed := *searchFirstSeed; seed < *searchFirstSeed+*searchSeedCount; seed++ {
			steps := scriptProfiles[profile](scriptGenerator{rand.New(rand.NewPCG(seed, 3))})
			if *searchScript != "" {
				steps = strings.Split(*searchScript, ";")
			}
			t.Run(fmt.Sprintf("%s-%d", profile, seed), func(t *testing.T) { requireDiskSurvives(t, steps) })
		}
	}
}

func requireDiskSurvives(t *testing.T, steps []string) {
	t.Parallel()
	t.Log("script:", strings.Join(steps, "; "))
	mustRepeat := false
	synctest.Test(t, func(t *testing.T) {
		r := newDeadlineRun(t)
		if err := r.runSteps(steps); err == nil || !r.hasLostAllHosts {
			r.requireSuccess(err)
		} else {
			t.Log("no host was left to keep the disk, so the script is repeated with earlier replacements:", err)
			mustRepeat = true
		}
	})
	if mustRepeat {
		synctest.Test(t, func(t *testing.T) {
			r := newDeadlineRun(t)
			r.requireSuccess(r.runSteps(slices.DeleteFunc(slices.Clone(steps), func(step string) bool { return strings.Contains(step, "set replacement-delay=") })))
		})
	}
}

// No host outlasts the notices unless the replacements come earlier.
func TestScriptThatLeavesNoHostIsRepeatedWithEarlierReplacements(t *testing.T) {
	requireDiskSurvives(t, strings.Split("cluster 4 witness; set replacement-delay=3m; attach w; write all; close; boot 4 100ms; run 1s; revoke 45s 1 2 3 4", ";"))
}

// Each receiver is revoked before three answers that share its link would have arrived. Only their partial copies together save the disk.
func TestReceiversThatAreRevokedInTurnKeepTheirBlocks(t *testing.T) {
	requireDiskSurvives(t, strings.Split("cluster 9 witness extents=10 kib-per-second=80; latency 100us 1ms; attach 1; write 0-1023 9m; close; revoke 2m r0 r1 r2; "+
		"run 23s; revoke 2m n0 n1 n2; run 23s; revoke 2m n0 n1 n2; run 23s; revoke 2m n0 n1 n2", ";"))
}

// The writer cannot reach the staying replicas, which have every acknowledged write. No member is left to prove that the log has no later one.
func TestDiskContinuesAfterItsPartitionedWriterCrashesAsLastMember(t *testing.T) {
	requireDiskSurvives(t, strings.Split("cluster 7 witness extents=8; set replacement-delay=3m; latency 100us 2ms; attach w; write 0-383 5m; close; "+
		"boot 7 100ms; run 3s; revoke 2m n0; run 5s; mute 2s r0 n1 m1; until replicas; run 10ms; mute 3m g n0 n1; until writer; run 30ms; revoke 8s r0 r1; "+
		"until members; run 10ms; destroy m2; until writer", ";"))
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
