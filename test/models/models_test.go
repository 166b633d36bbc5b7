//go:build cluster

package models

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"
)

// weakenedMemoryMiB is the memory limit of a search that ends at the first counter-example.
const weakenedMemoryMiB = 300

// configuration is a model at one size. It must have no error, and adding any one of weakenings
// must produce one. The weakenings without the prefix NO_ remove an assumption instead of a fence.
type configuration struct {
	name string
	search
	weakenings []string
}

var configurations = []configuration{
	{
		name:   "routelease",
		search: search{model: "routelease.pml", memoryMiB: 1100},
		weakenings: []string{
			"NO_EPOCH_FROM_VOUCH", "NO_HELD_PACKET_CHECK", "NO_LEASE_EXPIRY", "NO_MAJORITY", "NO_OLDEST_SEND_TIME",
			"NO_OUTGOING_MAJORITY", "NO_SEND_TIME", "NO_SETTLED_CHECK", "NO_WITHDRAWAL", "FREEZE_BEFORE_DEVICE_WRITE",
		},
	},
	{
		name:       "suspension",
		search:     search{model: "routelease.pml", defines: []string{"SUSPEND"}, memoryMiB: 1100},
		weakenings: []string{"NO_SUSPENSION_CHECK"},
	},
	{
		name:   "permit",
		search: search{model: "permit.pml", memoryMiB: 300},
		weakenings: []string{
			"NO_ACK_SEQUENCE_CHECK", "NO_EXPIRY_FILTER", "NO_EXPIRY_WAIT", "NO_PERMIT_CHECK", "NO_ROUND_TRIP_IN_WAIT", "NO_SEQUENCE_CHECK",
		},
	},
	{
		name:   "checkpoint",
		search: search{model: "checkpoint.pml", memoryMiB: 600},
		weakenings: []string{
			"NO_DELETION_SUSPENSION", "NO_PIN_CHECK", "NO_PIN_OF_CONTENT", "NO_PIN_SUSPENSION", "NO_REWRITE_AFTER_RECOVERY", "NO_UPLOAD_PROTECTION",
			"NO_VERSION_CHECK", "PIN_EARLIER_CHECKPOINT",
		},
	},
	{
		name:   "handoff",
		search: search{model: "handoff.pml", memoryMiB: 300},
		weakenings: []string{
			"NO_ABORT_EPOCH_CHECK", "NO_ABORT_WAIT", "NO_BEGIN_LAST_EPOCH_CHECK", "NO_COMMIT_MIGRATION_CHECK",
			"NO_COMMIT_WAIT", "NO_CONFIRMATION_CHECK", "NO_CONFIRMATION_WAIT", "NO_DECLINE_BOOT_CHECK", "NO_KILL_BEFORE_RELEASE",
			"NO_LOCAL_LAST_EPOCH", "NO_PARKING", "NO_RELEASE_EPOCH_CHECK", "NO_RELEASE_SUPPRESSION", "NO_TAKEOVER_DELAY",
		},
	},
}

func TestModels(t *testing.T) {
	memory := semaphore.NewWeighted(computeTotalMemoryMiB(t))
	var searches sync.WaitGroup
	defer searches.Wait()
	// The complete searches are the longest, so each starts before the weakened ones.
	var started sync.WaitGroup
	for _, c := range configurations {
		started.Add(1)
		searches.Go(func() {
			markStarted := sync.OnceFunc(started.Done)
			defer markStarted()
			t.Run(c.name+"/complete", func(t *testing.T) {
				if err := memory.Acquire(t.Context(), c.memoryMiB); err != nil {
					t.Fatal(err)
				}
				defer memory.Release(c.memoryMiB)
				markStarted()
				result := runSearch(t, c.search)
				if result.errorCount != 0 || !result.isExhaustive() {
					t.Fatalf("expected an exhaustive search without errors:\n%s", result.output)
				}
				t.Logf("exhaustive search of %d states", result.stateCount)
			})
		})
	}
	started.Wait()
	for _, c := range configurations {
		for _, weakening := range c.weakenings {
			searches.Go(func() {
				t.Run(c.name+"/"+weakening, func(t *testing.T) {
					if err := memory.Acquire(t.Context(), weakenedMemoryMiB); err != nil {
						t.Fatal(err)
					}
					defer memory.Release(weakenedMemoryMiB)
					result := runSearch(t, search{c.model, append(slices.Clone(c.defines), weakening), weakenedMemoryMiB})
					if !result.hasAssertionViolation() {
						t.Fatalf("expected an assertion violation:\n%s", result.output)
					}
					t.Logf("counter-example after %d states", result.stateCount)
				})
			})
		}
	}
}

func TestTruncatedSearchIsNotExhaustive(t *testing.T) {
	result := runSearch(t, search{model: "handoff.pml", memoryMiB: 24})
	if result.errorCount != 0 || result.isExhaustive() {
		t.Errorf("expected a truncated search without errors:\n%s", result.output)
	}
}

func TestEveryFenceSwitchIsChecked(t *testing.T) {
	checked := map[string][]string{}
	for _, c := range configurations {
		checked[c.model] = append(checked[c.model], c.weakenings...)
	}
	for model, weakenings := range checked {
		source, err := os.ReadFile(model)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`\bNO_[A-Z_]+`).FindAllString(string(source), -1) {
			if !slices.Contains(weakenings, name) {
				t.Errorf("switch %s of %s is not among %s", name, model, strings.Join(weakenings, ", "))
			}
		}
	}
}
