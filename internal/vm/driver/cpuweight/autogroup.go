package cpuweight

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// One nice level changes a weight by niceRatio, and level zero has defaultWeight; see sched(7).
	niceRatio     = 1.25
	defaultWeight = 100
)

// autogroups uses the group that the kernel creates for each session. The kernel ignores these groups
// for processes in a cgroup that has the CPU controller, other than the root.
type autogroups struct{}

// autogroup is /proc/PID/autogroup. The open file cannot reach a later process with the same ID.
type autogroup struct{ *os.File }

func convertToNice(weight int) int {
	return int(math.Round(math.Log(defaultWeight/float64(weight)) / math.Log(niceRatio)))
}

func openAutogroups() error {
	if setting, err := os.ReadFile("/proc/sys/kernel/sched_autogroup_enabled"); err != nil || strings.TrimSpace(string(setting)) != "1" {
		return errors.New("kernel.sched_autogroup_enabled is not 1")
	}
	group, err := autogroups{}.AddGuest(os.Getpid())
	if err != nil {
		return err
	}
	defer group.Close()
	// Without CAP_SYS_ADMIN, the kernel accepts one change in 100 ms on the whole machine, and refuses the second of these.
	if err := errors.Join(group.SetWeight(defaultWeight), group.SetWeight(agentWeight)); err != nil {
		return fmt.Errorf("the agent needs CAP_SYS_ADMIN and CAP_SYS_NICE: %w", err)
	}
	return nil
}

func (autogroups) AddGuest(pid int) (Group, error) {
	file, err := os.OpenFile(fmt.Sprintf("/proc/%d/autogroup", pid), os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	if session, err := unix.Getsid(pid); err != nil || session != pid {
		return nil, errors.Join(fmt.Errorf("process %d does not lead a session, so other programs share its group", pid), err, file.Close())
	}
	return autogroup{file}, nil
}

func (g autogroup) SetWeight(weight int) error {
	_, err := g.WriteString(strconv.Itoa(convertToNice(weight)))
	return err
}
