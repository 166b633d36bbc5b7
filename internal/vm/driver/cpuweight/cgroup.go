package cpuweight

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	cgroupMountPoint  = "/sys/fs/cgroup"
	agentCgroupName   = "agent"
	guestCgroupPrefix = "guest-"
)

// cgroupTree creates children in a cgroup of version 2. They are threaded, because a cgroup with populated children of
// the default type accepts no process, and systemd could then not restart the agent beside its guests.
type cgroupTree struct{ directory string }

type cgroup struct{ directory string }

// openDelegatedCgroup succeeds only in the main process of a systemd unit with Delegate=cpu.
func openDelegatedCgroup() (cgroupTree, error) {
	if os.Getenv("SYSTEMD_EXEC_PID") != strconv.Itoa(os.Getpid()) {
		return cgroupTree{}, errors.New("the agent is not the main process of a systemd unit")
	}
	process, err := procfs.Self()
	if err != nil {
		return cgroupTree{}, err
	}
	memberships, err := process.Cgroups()
	index := slices.IndexFunc(memberships, func(membership procfs.Cgroup) bool { return membership.HierarchyID == 0 })
	if index < 0 {
		return cgroupTree{}, errors.Join(errors.New("the agent is in no cgroup of version 2"), err)
	}
	directory := filepath.Join(cgroupMountPoint, memberships[index].Path)
	if _, err := unix.Getxattr(directory, "user.delegate", nil); err != nil {
		return cgroupTree{}, fmt.Errorf("%s is not delegated; set Delegate=cpu in the unit: %w", directory, err)
	}
	return openCgroupTree(directory, os.Getpid())
}

// openCgroupTree moves the process agentPID to a child of directory, and removes the children of guests that have ended.
func openCgroupTree(directory string, agentPID int) (cgroupTree, error) {
	tree := cgroupTree{directory}
	if err := os.WriteFile(filepath.Join(directory, "cgroup.subtree_control"), []byte("+cpu"), 0o600); err != nil {
		return tree, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return tree, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), guestCgroupPrefix) {
			_ = unix.Rmdir(filepath.Join(directory, entry.Name())) // The kernel refuses while the guest runs.
		}
	}
	agent, err := tree.addProcess(agentCgroupName, agentPID)
	if err != nil {
		return tree, err
	}
	return tree, agent.SetWeight(agentWeight)
}

func (t cgroupTree) AddGuest(pid int) (Group, error) {
	return t.addProcess(guestCgroupPrefix+strconv.Itoa(pid), pid)
}

// addProcess keeps a child that exists.
func (t cgroupTree) addProcess(name string, pid int) (cgroup, error) {
	group := cgroup{filepath.Join(t.directory, name)}
	err := os.Mkdir(group.directory, 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return group, err
	}
	if err = group.writeFile("cgroup.type", "threaded"); err == nil {
		err = group.writeFile("cgroup.procs", strconv.Itoa(pid))
	}
	if err != nil {
		return group, errors.Join(err, group.Close())
	}
	return group, nil
}

func (g cgroup) writeFile(name, content string) error {
	return os.WriteFile(filepath.Join(g.directory, name), []byte(content), 0o600)
}

func (g cgroup) SetWeight(weight int) error { return g.writeFile("cpu.weight", strconv.Itoa(weight)) }

func (g cgroup) Close() error { return os.NewSyscallError("rmdir", unix.Rmdir(g.directory)) }
