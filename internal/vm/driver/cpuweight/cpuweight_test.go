package cpuweight

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestWeightFollowsClassAndCPUCount(t *testing.T) {
	for _, test := range []struct {
		class                                  Class
		cpuCount, expectedWeight, expectedNice int
	}{
		{ClassStationary, 0, 11, 10}, {ClassStationary, 1, 11, 10}, {ClassStationary, 8, 88, 1}, {ClassStationary, 64, agentWeight, -5},
		{ClassMigrating, 1, 930, -10}, {ClassMigrating, 64, 930, -10},
	} {
		if weight := ComputeWeight(test.class, test.cpuCount); weight != test.expectedWeight || convertToNice(weight) != test.expectedNice {
			t.Errorf("%+v: the weight is %d, and its nice value %d", test, weight, convertToNice(weight))
		}
	}
}

func startProcess(t *testing.T, hasOwnSession bool) int {
	process := exec.CommandContext(t.Context(), "sleep", "600")
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: hasOwnSession}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Wait() })
	return process.Process.Pid
}

func TestAutogroupChangesOnlyASessionOfItsOwn(t *testing.T) {
	if group, err := (autogroups{}).AddGuest(startProcess(t, false)); err == nil {
		t.Errorf("AddGuest has returned %v for a process in the test's session, expected an error", group)
	}
	pid := startProcess(t, true)
	group, err := autogroups{}.AddGuest(pid)
	if err != nil {
		t.Skipf("the kernel has no automatic groups: %v", err)
	}
	defer group.Close()
	for class, expected := range map[Class]string{ClassStationary: "nice 10\n", ClassMigrating: "nice -10\n"} {
		if err := group.SetWeight(ComputeWeight(class, 1)); err != nil {
			t.Skipf("the test lacks CAP_SYS_ADMIN or CAP_SYS_NICE: %v", err)
		}
		if actual, _ := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", pid)); !strings.HasSuffix(string(actual), expected) {
			t.Errorf("class %d: the group is %q, expected %q", class, actual, expected)
		}
	}
}

func TestCgroupIsUsedOnlyByTheMainProcessOfAUnit(t *testing.T) {
	t.Setenv("SYSTEMD_EXEC_PID", fmt.Sprint(os.Getppid()))
	if tree, err := openDelegatedCgroup(); err == nil {
		t.Errorf("openDelegatedCgroup has returned %v, expected an error", tree)
	}
}

// A directory stands for the cgroup. As in a cgroup, only a child without content can be removed.
func TestCgroupTreeKeepsRunningGuestsAndRemovesOthers(t *testing.T) {
	directory := t.TempDir()
	tree, err := openCgroupTree(directory, 10)
	if err != nil {
		t.Fatal(err)
	}
	group, err := tree.AddGuest(20)
	if err != nil {
		t.Fatal(err)
	}
	if err := group.SetWeight(migratingWeight); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(filepath.Join(directory, "guest-30"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := openCgroupTree(directory, 11); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{
		"cgroup.subtree_control": "+cpu", "agent/cgroup.type": "threaded", "agent/cgroup.procs": "11", "agent/cpu.weight": "300",
		"guest-20/cgroup.type": "threaded", "guest-20/cgroup.procs": "20", "guest-20/cpu.weight": "930",
	} {
		if actual, err := os.ReadFile(filepath.Join(directory, name)); string(actual) != expected {
			t.Errorf("%s has %q (error %v), expected %q", name, actual, err, expected)
		}
	}
	if _, err := os.Stat(filepath.Join(directory, "guest-30")); err == nil {
		t.Error("guest-30 exists, expected its removal")
	}
}
