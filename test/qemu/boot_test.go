//go:build cluster

package qemu

import (
	"regexp"
	"testing"

	"evac/test/sandboxtest"
)

func TestDiskWithoutBootSectorIsAProblem(t *testing.T) {
	sandboxtest.RunTest(t, func() {
		f := startFixture(t, gigabit, false)
		f.runEvac(0, "vm", "create", "empty", "--driver", "qemu", "--memory", "64MiB", "--disk", "16MiB")
		waitUntil(t, "the status has the problem", func() error {
			status := f.runEvac(0, "status")
			return expect(regexp.MustCompile(`empty.*no boot sector`).MatchString(status), "the status is\n%s", status)
		})
	})
}
