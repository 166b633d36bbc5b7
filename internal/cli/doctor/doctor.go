// Package doctor checks whether a machine can run evac, and names the fix for each problem. Kernel
// features are probed by using them, because containers and distributions disable some of them.
package doctor

import (
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"evac/internal/vm/driver/qemu"
)

// Role selects the checks.
type Role string

// The roles. RoleDrill covers evac drill and evac dev.
const (
	RoleAgent   Role = "agent"
	RoleGateway Role = "gateway"
	RoleDrill   Role = "drill"
)

// Status is the outcome of a check.
type Status string

// StatusWarn means that evac runs, but slower or less safely.
const (
	StatusOK   Status = "ok"
	StatusWarn Status = "warn"
	StatusFail Status = "fail"
)

const (
	// minSocketBufferBytes is what the overlay requests for its UDP socket.
	minSocketBufferBytes = 16 << 20
	// minOpenFileCount leaves room for connections to 1,000 peers and for the files of the replicas.
	minOpenFileCount = 65536
)

// Result is one check. Fix is empty if Status is StatusOK.
type Result struct {
	Name   string `json:"name"`
	Status Status `json:"status"`
	Detail string `json:"detail"`
	Fix    string `json:"fix,omitempty"`
}

// Config describes the intended use of the machine.
type Config struct {
	Role                     Role
	DataDirectory, GuestPath string
	QEMU                     qemu.Settings
	RequiresQEMU             bool
	// TestsMigration boots a QEMU guest and moves it. It applies to RoleAgent.
	TestsMigration bool
}

// RunChecks leaves nothing behind.
func RunChecks(config Config) []Result {
	sysctls := os.DirFS("/proc/sys")
	var results []Result
	if config.Role != RoleGateway {
		results = append(results, checkUserfaultfd(), checkPagemapScan(), checkMemfd(), checkGuestBinary(config.GuestPath))
	}
	if config.Role != RoleAgent {
		results = append(results, checkTUN(config.Role))
	}
	if config.Role == RoleDrill {
		return append(results, checkNamespaces(), checkOpenFileLimit())
	}
	if config.Role == RoleAgent {
		results = append(results, checkQEMU(config)...)
		if config.TestsMigration {
			results = append(results, checkMigration(config.QEMU))
		}
	} else {
		results = append(results, checkNetworkCapability(), checkBPFCapability(), checkSysctl(sysctls, "net.ipv4.ip_forward", 1, StatusWarn, "the gateway will enable it, and is not ready if it cannot"))
	}
	for _, name := range []string{"net.core.rmem_max", "net.core.wmem_max"} {
		results = append(results, checkSysctl(sysctls, name, minSocketBufferBytes, StatusWarn, "without CAP_NET_ADMIN, packets can be dropped at a cutover"))
	}
	return append(results, checkMTU(), checkDataDirectory(config.DataDirectory), checkOpenFileLimit(), checkClock())
}

// newResult reports detail if err is nil, and otherwise err with severity and fix.
func newResult(name, detail string, err error, severity Status, fix string) Result {
	if err == nil {
		return Result{Name: name, Status: StatusOK, Detail: detail}
	}
	return Result{Name: name, Status: severity, Detail: err.Error(), Fix: fix}
}

func checkSysctl(sysctls fs.FS, name string, minimum int64, severity Status, consequence string) Result {
	var value int64
	data, err := fs.ReadFile(sysctls, strings.ReplaceAll(name, ".", "/"))
	if err == nil {
		value, err = strconv.ParseInt(strings.TrimSpace(string(data)), 10, 64)
	}
	if err == nil && value < minimum {
		err = fmt.Errorf("%d is less than %d: %s", value, minimum, consequence)
	}
	return newResult(name, fmt.Sprint(value), err, severity, fmt.Sprintf("sudo sysctl -w %s=%d, and keep it in /etc/sysctl.d", name, minimum))
}
