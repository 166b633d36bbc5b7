package mutations

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var isEnabled = flag.Bool("mutate", false, "compile and test each mutation")

const (
	recordPackage   = "cluster/ownership/diskrecord"
	servicePackage  = "disk/diskservice"
	storePackage    = "disk/replicastore"
	takeoverPackage = "disk/takeover"
)

// mutation replaces the only occurrence of original in file. The paths are relative to internal.
type mutation struct {
	name, file, original, replacement string
	// One of the tests of testPackage that match testPattern must fail.
	testPackage, testPattern string
}

var mutations = []mutation{
	{
		"apply-before-commit", "disk/replicastore/copy_apply.go",
		"append(slices.Clip(change.CommitPoints), c.coverage.Applied)", "append(slices.Clip(change.CommitPoints), c.coverage.Applied, change.Entry.Through)",
		storePackage, "Cop|Pending|Entr",
	},
	{
		"trust-one-restarted-member", "disk/diskpeers/statuses.go",
		"denialCount >= min(len(log.Members), diskrecord.MinCopyCount)", "denialCount >= min(len(log.Members), 1)", takeoverPackage, "",
	},
	{
		"ignore-incarnation-in-acknowledgement", "disk/diskprotocol/append.go",
		"result.Error == nil && result.Incarnation != expected", "false", servicePackage, "TestRestartedMembers",
	},
	{
		"seal-without-fence", "disk/replicastore/copy_log.go",
		"_ = c.raiseFenceLocked(writer)", "", servicePackage, "TestSeal",
	},
	{
		"open-before-replicating-head", "disk/takeover/takeover.go",
		"a.storeEntries(ctx, entries)", "a.storeEntries(ctx, nil)", servicePackage, "TestRecoveredEntry",
	},
	{
		"commit-with-old-members-only", "disk/diskclient/members.go",
		"if !slices.Contains(m.required, member) {", "if false {", servicePackage, "TestMemberIsNeeded",
	},
	{
		"commit-with-proposed-members-only", "disk/diskclient/members.go",
		"m.required = append(slices.Clip(m.required), member)\n\t\t}", "m.required = nil\n}\nm.required = command.Log.Members", servicePackage, "TestMemberIsNeeded",
	},
	{
		"drop-undecided-entries", "disk/replicastore/copy_log.go",
		"case diskrecord.EntryUndecided:", "case diskrecord.EntryUndecided:\ndecided.Dropped = append(decided.Dropped, pending.Through)", storePackage, "Cop|Pending|Entr|Record",
	},
	{
		"trim-end-without-two-copies", recordPackage + "/log_command.go",
		"return r.HasCopiesThrough(end, arguments.Copies)", "return true", recordPackage, "",
	},
	{
		"apply-entry-of-trimmed-writer", recordPackage + "/log.go",
		"\treturn EntryDiscarded\n}", "if order := stamp.GetWriter().Compare(r.Log.Writer); order < 0 && len(r.Ends) == 0 {\nreturn EntryCommitted\n}\nreturn EntryDiscarded\n}",
		recordPackage, "",
	},
	{
		"ignore-gap-in-coverage", "disk/coverage/coverage.go",
		"if c = c.Advance(entry.After); c.Applied == entry.After {", "if c.Applied.IsBefore(entry.Through) {", "disk/coverage", "",
	},
	{
		"copy-overwrites-later-stamp", "disk/coverage/merge.go",
		"case v.Stamp.IsBefore(offered.Stamp):", "case v.Stamp != offered.Stamp:", "disk/coverage", "",
	},
	{
		"remove-with-one-other-copy", recordPackage + "/log_command.go",
		"return copyCount >= MinCopyCount", "return copyCount >= 1", recordPackage, "",
	},
	{
		"remove-without-version-check", recordPackage + "/log_command.go",
		"case command.Expected != r.GetVersion():", "case command.Expected != r.GetVersion() && command.Operation != operationDeleteReplicas:", recordPackage, "",
	},
	{
		"remove-with-pending-entry", "disk/diskprotocol/inventory.go",
		"required = required.AddEntry(entry)", "_ = entry", "disk/diskprotocol", "",
	},
	{
		"admit-removed-member", recordPackage + "/log_command.go",
		"if !r.HasReplica(member.Host) || ", "if ", recordPackage, "",
	},
	{
		"probe-one-member", "disk/diskclient/round.go",
		"for _, member := range members {", "if r.isProbe() {\nreturn r.acknowledgementCount > 0\n}\nfor _, member := range members {", servicePackage, "TestTakeoverFences|TestSeal",
	},
	{
		"quorum-with-takeover-rule-of-all", "disk/diskclient/round.go",
		"for _, member := range members {", "if r.acknowledgementCount >= 2 {\nreturn true\n}\nfor _, member := range members {", servicePackage, "TestMemberIsNeeded",
	},
	{
		"ignore-proposed-limit", "disk/diskclient/members.go",
		"m.isLimited || command.Log.HasCommitLimit", "m.isLimited", servicePackage, "TestCommitLimit",
	},
	{
		"raise-limit-after-attachment", recordPackage + "/log_command.go",
		"if !r.IsLogWritable() || limit.GetWriter()", "if !r.Log.IsOpen() || limit.GetWriter()", recordPackage, "",
	},
	{
		"trust-member-before-limit", "disk/diskpeers/statuses.go",
		"log.HasCommitLimit && !furthest.IsBefore(log.CommitLimit)", "log.HasCommitLimit", takeoverPackage, "",
	},
	{"take-over-without-a-member", "disk/diskpeers/statuses.go", "isFenced && log", "(isFenced || true) && log", takeoverPackage, ""},
	{"ignore-entry-mark", "disk/diskpeers/statuses.go", " && !furthest.IsBefore(live.Head)", "", takeoverPackage, ""},
	{"count-recorded-answer-before-its-head", "disk/diskpeers/statuses.go", " && !furthest.IsBefore(recorded.Head)", "", takeoverPackage, ""},
	{"record-answer-of-unsealed-member", recordPackage + "/log_command.go", " || answer.IsFinal && r.IsLogWritable()", "", recordPackage, ""},
	{
		"keep-recorded-answers-after-change", recordPackage + "/log_command.go",
		"r.Log.Members, r.Log.Answers, r.Log.HasCommitLimit = nil, nil,", "r.Log.Members, r.Log.HasCommitLimit = nil,", recordPackage, "",
	},
}

var failurePattern = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)

func TestEveryMutationFailsATest(t *testing.T) {
	if !*isEnabled {
		t.Skip("it needs the flag -mutate")
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			if output, err := m.runTests(t); err != nil {
				t.Fatalf("the tests fail without the mutation: %v\n%s", err, output)
			}
			output, _ := m.runTests(t, "-overlay", m.writeOverlay(t)) // The output tells a failed test from a failed build.
			match := failurePattern.FindSubmatch(output)
			if match == nil {
				t.Fatalf("no test has failed:\n%s", output)
			}
			t.Logf("%s fails", match[1])
		})
	}
}

func (m mutation) runTests(t *testing.T, flags ...string) ([]byte, error) {
	arguments := append([]string{"test", "evac/internal/" + m.testPackage, "-vet=off", "-failfast", "-timeout=5m", "-run", m.testPattern}, flags...)
	return exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
}

// writeOverlay returns the argument of the compiler's flag -overlay.
func (m mutation) writeOverlay(t *testing.T) string {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path, err := filepath.Abs(filepath.Join("..", "..", "internal", m.file))
	requireSuccess(err)
	source, err := os.ReadFile(path)
	requireSuccess(err)
	if count := strings.Count(string(source), m.original); count != 1 {
		t.Fatalf("%s has %q %d times, expected once", m.file, m.original, count)
	}
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	requireSuccess(os.WriteFile(mutatedPath, []byte(strings.Replace(string(source), m.original, m.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: mutatedPath}})
	requireSuccess(err)
	requireSuccess(os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
