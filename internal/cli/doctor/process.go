package doctor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"evac/internal/base/units"
)

func hasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[capability/32].Effective&(1<<(capability%32)) != 0
}

func checkBPFCapability() Result {
	var err error
	if !hasCapability(unix.CAP_BPF) && !hasCapability(unix.CAP_SYS_ADMIN) {
		err = errors.New("missing, so the gateway refuses to start")
	}
	return newResult("CAP_BPF", "present", err, StatusFail, "run with sudo; evac-gateway.service grants it by itself")
}

func checkNetworkCapability() Result {
	var err error
	if !hasCapability(unix.CAP_NET_ADMIN) {
		err = errors.New("missing, so the gateway cannot create its device and route")
	}
	return newResult("CAP_NET_ADMIN", "present", err, StatusFail, "run with sudo; evac-gateway.service grants it by itself")
}

func checkNamespaces() Result {
	if os.Geteuid() != 0 {
		return newResult("namespaces", "", errors.New("not root, so drills depend on unprivileged user namespaces"), StatusWarn, "run with sudo")
	}
	var err error
	if !hasCapability(unix.CAP_SYS_ADMIN) || !hasCapability(unix.CAP_NET_ADMIN) {
		err = errors.New("CAP_SYS_ADMIN or CAP_NET_ADMIN is missing")
	}
	return newResult("namespaces", "permitted", err, StatusFail, "add the capabilities SYS_ADMIN and NET_ADMIN to the container")
}

// checkOpenFileLimit reads the hard limit, to which the Go runtime raises the soft one.
func checkOpenFileLimit() Result {
	var limit unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	if err == nil && limit.Max < minOpenFileCount {
		err = fmt.Errorf("the hard limit %d is less than %d, which a large cluster can need", limit.Max, minOpenFileCount)
	}
	return newResult("open files", fmt.Sprint(limit.Max), err, StatusWarn, "raise it with ulimit -Hn as root; the systemd units set LimitNOFILE")
}

func checkGuestBinary(path string) Result {
	_, err := exec.LookPath(path)
	return newResult("evac-guest", path, err, StatusFail, "install evac-guest beside evac, or name it with --guest-path")
}

// checkDataDirectory examines the nearest existing parent of a directory that evac would create.
func checkDataDirectory(path string) Result {
	const name = "data directory"
	existing := filepath.Clean(path)
	for _, err := os.Stat(existing); errors.Is(err, fs.ErrNotExist) && existing != filepath.Dir(existing); _, err = os.Stat(existing) {
		existing = filepath.Dir(existing)
	}
	var filesystem unix.Statfs_t
	if err := errors.Join(probeWrite(existing), unix.Statfs(existing, &filesystem)); err != nil {
		return newResult(name, "", err, StatusFail, fmt.Sprintf("run as the directory's owner, or: sudo install -d -m 700 -o %d %s", os.Geteuid(), path))
	}
	var err error
	if filesystem.Type == unix.TMPFS_MAGIC {
		err = fmt.Errorf("%s is on tmpfs, so a power loss erases its replicas", path)
	}
	freeBytes := int64(filesystem.Bavail) * filesystem.Bsize
	return newResult(name, fmt.Sprintf("%s, %s free", path, units.FormatBytes(freeBytes)), err, StatusWarn, "use --data-dir on a local ext4 or XFS file system")
}

func probeWrite(directory string) error {
	file, err := os.CreateTemp(directory, ".evac-doctor-")
	if err != nil {
		return err
	}
	_, err = file.WriteString("probe")
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}
