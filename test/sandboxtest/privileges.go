package sandboxtest

import (
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// RequireUnprivileged fails unless every thread of a guest process has only the rights of the user nobody, and
// the process has no file of dataDirectory open, nor may it enter a node's directory there.
func RequireUnprivileged(t testing.TB, pid int, dataDirectory string) {
	t.Helper()
	nobody, err := user.Lookup("nobody")
	if err != nil {
		t.Fatal(err)
	}
	expected := regexp.MustCompile(fmt.Sprintf(`(?s)Uid:(\t%s){4}\nGid:(\t%s){4}\n.*Groups:\s*\n.*CapPrm:\t0+\nCapEff:\t0+\n.*CapAmb:\t0+\n`, nobody.Uid, nobody.Gid))
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	nodes, _ := filepath.Glob(filepath.Join(dataDirectory, "*", "raft"))
	if len(threads) == 0 || len(descriptors) == 0 || len(nodes) == 0 {
		t.Fatalf("found %d threads, %d descriptors and %d data directories, expected some of each", len(threads), len(descriptors), len(nodes))
	}
	for _, path := range threads {
		if status, err := os.ReadFile(path); err == nil && !expected.Match(status) {
			t.Fatalf("%s is\n%s\nexpected the IDs of nobody, no group and no capability", path, status)
		}
	}
	for _, path := range descriptors {
		if target, _ := os.Readlink(path); strings.HasPrefix(target, dataDirectory) {
			t.Errorf("the guest has %s open", target)
		}
	}
	for _, path := range nodes {
		const othersMask fs.FileMode = 0o077
		if info, err := os.Stat(filepath.Dir(path)); err != nil || info.Mode()&othersMask != 0 {
			t.Errorf("the data directory of %s is %v (%v), expected no access for others", path, info, err)
		}
	}
}
