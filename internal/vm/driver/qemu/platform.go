package qemu

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"evac/internal/cluster/ownership/vmrecord"
)

const (
	firmwareName = "bios-256k.bin"

	// The requests of linux/kvm.h.
	kvmCreateVM   = 0xae01
	kvmCreateVCPU = 0xae41
	kvmGetTSCKHz  = 0xaea3

	level2Features = "cx16 lahf-lm pni popcnt sse4.1 sse4.2 ssse3"
	aesFeatures    = level2Features + " aes pclmulqdq"
	// Without xsaveopt, Linux hangs under TCG when it enables XSAVE.
	level3Features = aesFeatures + " abm avx avx2 bmi1 bmi2 f16c fma movbe xsave xsaveopt"
)

// cpuModels has the features that each model adds to QEMU's qemu64. The levels are those of the x86-64 psABI.
// A model never changes, because running guests have it.
var cpuModels = map[string]string{
	"qemu64": "", "x86-64-v2": level2Features, vmrecord.DefaultCPUModel: aesFeatures, "x86-64-v3": level3Features,
	"x86-64-v4": level3Features + " avx512f avx512bw avx512cd avx512dq avx512vl",
}

// formatCPUArgument makes QEMU refuse a host that lacks a feature. The writes of nested guests would escape dirty tracking.
func formatCPUArgument(model string) string {
	argument := "qemu64,enforce,svm=off,vmx=off"
	for feature := range strings.FieldsSeq(cpuModels[model]) {
		argument += "," + feature + "=on"
	}
	return argument
}

func (d *qemuDriver) GetPlatform() *vmrecord.HostPlatform { return d.platform.Load() }

// detectPlatform asks QEMU once for the features and the vendor of its best CPU.
func (d *qemuDriver) detectPlatform() error {
	if err := d.verifyVersion(); err != nil || d.platform.Load() != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), versionTimeout)
	defer cancel()
	query := exec.CommandContext(ctx, d.BinaryPath, "-machine", "none", "-accel", d.Accelerator, "-nodefaults", "-no-user-config", "-display", "none", "-qmp", "stdio")
	query.Stdin = strings.NewReader(`{"execute": "qmp_capabilities"}
		{"execute": "query-cpu-model-expansion", "arguments": {"type": "full", "model": {"name": "max"}}} {"execute": "quit"}`)
	output, err := query.CombinedOutput()
	if err != nil {
		return fmt.Errorf("query the CPU of %s: %w: %.200q", d.BinaryPath, err, output)
	}
	var answers struct {
		QMP struct {
			Version struct {
				QEMU struct{ Major, Minor, Micro int }
			}
		}
		Return struct {
			Model struct{ Props map[string]any }
		}
	}
	for line := range bytes.Lines(output) {
		_ = json.Unmarshal(line, &answers) // Each line adds its fields, unless it is a warning.
	}
	properties, version := answers.Return.Model.Props, answers.QMP.Version.QEMU
	if len(properties) == 0 {
		return fmt.Errorf("%s did not describe its CPU: %.200q", d.BinaryPath, output)
	}
	host := vmrecord.HostPlatform{QEMUVersion: fmt.Sprintf("%d.%d.%d", version.Major, version.Minor, version.Micro)}
	host.CPUModels = slices.DeleteFunc(slices.Sorted(maps.Keys(cpuModels)), func(model string) bool {
		return slices.ContainsFunc(strings.Fields(cpuModels[model]), func(feature string) bool { return properties[feature] != true })
	})
	host.Platform.Accelerator = d.Accelerator
	if host.Platform.FirmwareBytes, err = d.measureFirmware(ctx); err == nil && d.Accelerator == AcceleratorKVM {
		host.Platform.CPUVendor = fmt.Sprint(properties["vendor"])
		host.Platform.TSCKilohertz, err = readTSCKilohertz()
	}
	if err == nil {
		d.platform.Store(&host)
	}
	return err
}

func (d *qemuDriver) measureFirmware(ctx context.Context) (int64, error) {
	directories, err := exec.CommandContext(ctx, d.BinaryPath, "-L", "help").Output()
	if err != nil {
		return 0, fmt.Errorf("run %s -L help: %w", d.BinaryPath, err)
	}
	for directory := range strings.Lines(string(directories)) {
		if info, err := os.Stat(filepath.Join(strings.TrimSpace(directory), firmwareName)); err == nil {
			return info.Size(), nil
		}
	}
	return 0, fmt.Errorf("QEMU's directories %q have no %s", directories, firmwareName)
}

// readTSCKilohertz returns the frequency that KVM gives a new virtual CPU.
func readTSCKilohertz() (int64, error) {
	result, err := unix.Open(kvmPath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	for _, request := range []uint{kvmCreateVM, kvmCreateVCPU, kvmGetTSCKHz} {
		if err == nil {
			defer unix.Close(result)
			result, err = unix.IoctlRetInt(result, request)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("read the TSC frequency from %s: %w", kvmPath, err)
	}
	return int64(result), nil
}
