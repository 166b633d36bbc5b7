// Package knownbug marks a test as expected to fail.
//
// Such a test runs, asserts the right behaviour, and fails once the assertion holds, so that a fix must
// remove the mark. docs/known-issues.md has a row for each name; test/bugs checks that.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// recorder collects the failures of an assertion. Its other methods are those of the test.
type recorder struct {
	testing.TB
	mu       sync.Mutex
	failures []string
}

func (r *recorder) addFailure(message string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, message)
}

func (r *recorder) listFailures() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failures
}

func (r *recorder) Failed() bool           { return len(r.listFailures()) > 0 }
func (r *recorder) Fail()                  { r.addFailure("failed") }
func (r *recorder) Error(arguments ...any) { r.addFailure(fmt.Sprint(arguments...)) }
func (r *recorder) Errorf(format string, arguments ...any) {
	r.addFailure(fmt.Sprintf(format, arguments...))
}
func (r *recorder) FailNow() { r.Fatal("failed") }
func (r *recorder) Fatalf(format string, arguments ...any) {
	r.Fatal(fmt.Sprintf(format, arguments...))
}

func (r *recorder) Fatal(arguments ...any) {
	r.Error(arguments...)
	runtime.Goexit()
}

// ExpectFailure fails t unless assertCorrect reports a failure to its argument. Setup belongs before the
// call, or must report to t itself, so that a broken setup is not taken for the bug.
func ExpectFailure(t testing.TB, name string, assertCorrect func(t testing.TB)) {
	t.Helper()
	r, done := &recorder{TB: t}, make(chan struct{})
	go func() {
		defer close(done)
		assertCorrect(r)
	}()
	<-done
	if !r.Failed() {
		t.Errorf("known bug %q did not show; if it is fixed, remove its mark and its row in docs/known-issues.md", name)
		return
	}
	t.Logf("known bug %q showed as expected: %s", name, strings.Join(r.listFailures(), "\n"))
}
