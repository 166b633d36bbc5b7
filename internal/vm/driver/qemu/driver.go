// Package qemu is the driver that runs an x86-64 guest under QEMU 10 or later.
//
// Options, all optional:
//
//	kernel     name of a bzImage in the image directory; without it the guest boots from its disk
//	firmware   what boots the disk: bios or uefi (bios)
//	initramfs  name of an initramfs in the image directory
//	append     kernel command line (console=ttyS0)
//	cpus       number of virtual CPUs (1)
//	cpu_model  a key of cpuModels (x86-64-v2-aes)
//	migration  who moves memory: agent, or qemu through its own migration stream (agent)
//
// Options come from API users, so none is a path or becomes part of a QEMU option list.
//
// QEMU maps the agent's memfd and by default leaves it out of its migration stream, which is then
// the device state. It reaches the agent only through Unix sockets: QMP, NBD, Ethernet frames and the serial
// console. The guest is untrusted, and every queue that it can fill is bounded.
//
// # Devices
//
//   - Memory is rounded up to a multiple of 1 MiB. A guest keeps its devices through migrations and upgrades of evac.
//   - A write that is not aligned to 4 KiB costs a read. Discards and write-zeroes requests free blocks, which then read as
//     zeros; a discard leaves a partly covered block unchanged.
//   - A guest that boots from its disk has a ramfb device, which boot loaders such as Debian's GRUB need. Nothing displays
//     it.
//   - The SMBIOS UUID and the cloud-init instance ID derive from the VM's ID. A VM that first booted under cluster version 3
//     or earlier has the cloud-init drive only if it has an image, SSH keys or user data.
//   - Without pvpanic, a panic is a console that ends with Linux's last line of a panic, and no reply to an ARP request. A
//     guest has not booted while it has sent no IPv4 packet and answers no ARP request.
//
// # Migrations
//
//   - The device state has about 0.3 MB. UEFI firmware adds about 2 MB to the pause; see journal/guests/uefi.md. A target
//     finds out only in the pause that it cannot load the state, for example because its kernel file has another size. The
//     migration then aborts.
//   - A pause saves pending disk requests, and the target issues them again. It loses no packet, but can repeat one that a
//     guest with a full receive ring takes at the moment of the stop.
//   - The target advances the guest's clock by the time that all pauses have cost, at most 2 s per move, according to the
//     hosts' clocks. It does not do so under KVM or with migration=qemu.
//   - With migration=qemu, post-copy runs without postcopy-preempt, and a connection that breaks during it is reopened.
//   - The agent creates the userfaultfd inside QEMU with ptrace. Dirty tracking protects only the written pages again, so
//     that KVM keeps its entries for the others.
//
// A spec is valid if any agent has QEMU and the files that the spec names. The driver is tested with QEMU 10.0, and its
// migrations also with 11.1. While a guest is behind with its input, TCP segments that only end a connection wait for all
// other packets.
//
// With migration=qemu, only the first VM in an evacuation's plan uses post-copy, and a broken connection aborts a pre-copy.
// Unless vm.unprivileged_userfaultfd is 1, such a target keeps CAP_SYS_PTRACE. It cannot trace processes, but can read
// their address maps, and access the guest user's processes that are not guests. Under KVM, QEMU also has the group of
// /dev/kvm.
package qemu

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

const (
	// minMajorVersion excludes QEMU 7.2, which corrupts guests under software emulation during a
	// migration and reports success. Versions 8 and 9 lack machineType.
	minMajorVersion = 10
	// machineType is fixed, so that hosts with different QEMU versions exchange device state.
	machineType = "pc-q35-10.0"

	kvmPath = "/dev/kvm"

	minMemoryBytes = 64 << 20
	// Name selects this driver in the spec of a VM.
	Name = "qemu"
	// MemoryAlignment divides the memory size of every guest.
	MemoryAlignment = 1 << 20
	maxCPUCount     = 64
	versionTimeout  = 10 * time.Second
)

// The accelerators.
const (
	// AcceleratorTCG is software emulation.
	AcceleratorTCG = vmrecord.AcceleratorTCG
	// AcceleratorKVM runs guests at native speed. It is not the default because it has never been
	// run with this driver; see journal/guests/qemu-driver.md.
	AcceleratorKVM = "kvm"
)

var (
	imageNamePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._+-]{0,127}$`)
	versionPattern   = regexp.MustCompile(`^QEMU emulator version (\d+)\.[\d.]+`)
)

// Settings are the operator's. All hosts need the same images.
type Settings struct {
	// BinaryPath is looked up in PATH if it has no slash.
	BinaryPath string
	// ImageDirectory holds the kernels and initramfs archives that options may name.
	ImageDirectory string
	// UEFIFirmwarePath is an OVMF image with its code and variables in one file.
	UEFIFirmwarePath string
	Accelerator      string
	// User is nil if QEMU runs as the agent's user.
	User *driver.User
}

type qemuDriver struct {
	Settings
	isVersionVerified atomic.Bool
	platform          atomic.Pointer[vmrecord.HostPlatform]
}

// New returns the driver.
func New(settings Settings) driver.Driver { return &qemuDriver{Settings: settings} }

type options struct {
	kernelPath, initramfsPath, commandLine, cpuModel string
	// firmwarePath is empty for the BIOS.
	firmwarePath string
	cpuCount     int
	// isStreamed is migration=qemu. It is off by default because it is slower and less safe, and
	// exists for comparison and as a fallback; see journal/guests/qemu-migration.md.
	isStreamed bool
}

func (d *qemuDriver) ValidateOptions(memoryBytes int64, values map[string]string) error {
	if _, err := d.parseOptions(memoryBytes, values); err != nil {
		return err
	}
	if err := d.verifyVersion(); err != nil {
		return driver.HostError{Err: err}
	}
	return nil
}

func (d *qemuDriver) CheckHost() error {
	if _, err := exec.LookPath(d.BinaryPath); err != nil {
		return err
	}
	if d.Accelerator == AcceleratorKVM {
		device, err := os.OpenFile(kvmPath, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer device.Close()
	}
	return d.detectPlatform()
}

func (d *qemuDriver) parseOptions(memoryBytes int64, values map[string]string) (parsed options, err error) {
	if memoryBytes < minMemoryBytes || memoryBytes%MemoryAlignment != 0 {
		return parsed, fmt.Errorf("memory size is %d bytes, expected a multiple of 1 MiB and at least 64 MiB", memoryBytes)
	}
	parsed = options{commandLine: "console=ttyS0", cpuCount: 1, cpuModel: vmrecord.DefaultCPUModel}
	for key, value := range values {
		switch key {
		case "kernel":
			parsed.kernelPath, err = d.findImage(value)
		case "initramfs":
			parsed.initramfsPath, err = d.findImage(value)
		case "firmware":
			parsed.firmwarePath, err = d.findFirmware(value)
		case "append":
			if parsed.commandLine = value; strings.ContainsRune(value, 0) {
				err = errors.New("it contains a NUL byte")
			}
		case "cpus":
			if parsed.cpuCount, err = strconv.Atoi(value); err != nil || parsed.cpuCount < 1 || parsed.cpuCount > maxCPUCount {
				err = fmt.Errorf("expected an integer from 1 to %d", maxCPUCount)
			}
		case "cpu_model":
			if _, exists := cpuModels[value]; !exists {
				err = fmt.Errorf("expected one of %v", slices.Sorted(maps.Keys(cpuModels)))
			}
			parsed.cpuModel = value
		case "migration":
			if parsed.isStreamed = value == "qemu"; value != "qemu" && value != "agent" {
				err = errors.New("expected agent or qemu")
			}
		default:
			err = errors.New("the qemu driver has the options firmware, kernel, initramfs, append, cpus, cpu_model and migration")
		}
		if err != nil {
			return parsed, fmt.Errorf("option %.40s=%.80q: %w", key, value, err)
		}
	}
	if _, hasCommandLine := values["append"]; parsed.kernelPath == "" && (hasCommandLine || parsed.initramfsPath != "") {
		return parsed, errors.New("the options initramfs and append need the option kernel")
	}
	if parsed.firmwarePath != "" && parsed.kernelPath != "" {
		return parsed, errors.New("the option firmware=uefi boots from the disk, and excludes the option kernel")
	}
	return parsed, nil
}

func (d *qemuDriver) findImage(name string) (string, error) {
	if !imageNamePattern.MatchString(name) {
		return "", errors.New("expected the name of a file in the agent's --qemu-image-dir, not a path")
	}
	path := filepath.Join(d.ImageDirectory, name)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return "", driver.HostError{Err: fmt.Errorf("the agent's --qemu-image-dir %s has no such file", d.ImageDirectory)}
	}
	return path, nil
}

func (d *qemuDriver) verifyVersion() error {
	if d.isVersionVerified.Load() {
		return nil
	}
	err := VerifyBinary(d.BinaryPath)
	d.isVersionVerified.Store(err == nil)
	return err
}

// VerifyBinary returns nil if binaryPath runs and is a supported version of QEMU.
func VerifyBinary(binaryPath string) error {
	ctx, cancel := context.WithTimeout(context.Background(), versionTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, binaryPath, "--version").Output()
	if err != nil {
		return fmt.Errorf("the qemu driver needs QEMU %d or later on every host: run %s: %w", minMajorVersion, binaryPath, err)
	}
	match := versionPattern.FindSubmatch(output)
	if match == nil {
		return fmt.Errorf("%s --version printed %.80q, expected a QEMU version", binaryPath, output)
	}
	if major, _ := strconv.Atoi(string(match[1])); major < minMajorVersion {
		return fmt.Errorf("%s is %s, expected %d or later: version 7.2 corrupts guest memory during migrations", binaryPath, match[0], minMajorVersion)
	}
	return nil
}

// The descriptors that QEMU inherits, in the order of exec.Cmd.ExtraFiles.
const (
	memoryDescriptor = 3 + iota
	monitorDescriptor
	networkDescriptor
	consoleDescriptor
	cloudInitDescriptor
	// The guest's user may be unable to enter the image directory.
	kernelDescriptor
	initramfsDescriptor
	// A guest has either a kernel or a firmware file.
	firmwareDescriptor = kernelDescriptor
)

func (d *qemuDriver) buildArguments(config driver.Config, parsed options, diskSocketName string) []string {
	accelerator := d.Accelerator
	if accelerator == AcceleratorTCG {
		accelerator += ",thread=multi,tb-size=128"
	}
	arguments := []string{
		"-name", fmt.Sprintf("guest=%s.%d", config.Name, config.Epoch),
		"-nodefaults", "-no-user-config", "-display", "none", "-no-reboot", "-S",
		"-sandbox", "on,obsolete=deny,elevateprivileges=deny,spawn=deny,resourcecontrol=deny",
		"-accel", accelerator, "-cpu", formatCPUArgument(parsed.cpuModel), "-smp", strconv.Itoa(parsed.cpuCount),
		"-machine", machineType + ",memory-backend=ram,suppress-vmdesc=on,sata=off,smbus=off,vmport=off",
		"-m", fmt.Sprintf("%dB", config.MemoryBytes),
		// With memory-backend-memfd, QEMU 10.0 sends all memory in spite of x-ignore-shared.
		"-object", fmt.Sprintf("memory-backend-file,id=ram,share=on,dump=off,size=%d,mem-path=/proc/self/fd/%d", config.MemoryBytes, memoryDescriptor),
		// The target must not inherit the source's run state.
		"-global", "migration.store-global-state=off",
		// Nothing would wake a suspended guest.
		"-global", "ICH9-LPC.disable_s3=1", "-global", "ICH9-LPC.disable_s4=1",
		// The watchdog's clock runs while the guest is throttled or starved, so QEMU only reports an expiry.
		"-device", "pvpanic", "-action", "panic=shutdown,watchdog=none",
		"-chardev", fmt.Sprintf("socket,id=monitor,fd=%d", monitorDescriptor), "-mon", "chardev=monitor,mode=control",
		"-chardev", fmt.Sprintf("socket,id=console,fd=%d", consoleDescriptor), "-serial", "chardev:console",
		// Requests wait for the next agent, and are then sent again. The delay exceeds the life of a guest without an agent.
		"-blockdev", "driver=nbd,node-name=disk,discard=unmap,reconnect-delay=86400,server.type=unix,server.abstract=on,server.path=" + diskSocketName,
		// A request that fails with ENOSPC becomes part of the device state and is issued again.
		// The geometry is given because QEMU would otherwise read the disk, which a migration
		// target cannot do yet.
		"-device", fmt.Sprintf("virtio-blk-pci,drive=disk,num-queues=1,werror=enospc,rerror=enospc,write-cache=off,config-wce=off,"+
			"discard=on,discard_granularity=%[1]d,physical_block_size=%[1]d,cyls=16383,heads=16,secs=63%[2]s", driver.BlockSize, getBootProperty(parsed)),
		"-netdev", fmt.Sprintf("dgram,id=network,local.type=fd,local.str=%d", networkDescriptor),
		"-device", fmt.Sprintf("virtio-net-pci,netdev=network,romfile=,guest_announce=off,rx_queue_size=1024,host_mtu=%d,mac=%s", driver.MTU, getGuestMAC(config.Address)),
	}
	arguments = slices.Concat(arguments, buildRevisionArguments(config, parsed), buildFirmwareArguments(parsed))
	if config.InstanceID != "" {
		arguments = append(arguments, "-device", "virtio-blk-pci,drive=cloud-init,num-queues=1,serial=cloud-init",
			"-blockdev", fmt.Sprint("driver=file,node-name=cloud-init,read-only=on,locking=off,filename=/proc/self/fd/", cloudInitDescriptor))
	}
	if parsed.kernelPath != "" {
		arguments = append(arguments, "-kernel", fmt.Sprint("/proc/self/fd/", kernelDescriptor), "-append", parsed.commandLine)
	}
	if parsed.initramfsPath != "" {
		arguments = append(arguments, "-initrd", fmt.Sprint("/proc/self/fd/", initramfsDescriptor))
	}
	if config.IsMigrationTarget {
		arguments = append(arguments, "-incoming", "defer")
	}
	return arguments
}

func (d *qemuDriver) Start(ctx context.Context, config driver.Config) (driver.Instance, error) {
	parsed, err := d.parseOptions(config.MemoryBytes, config.Options)
	if err == nil {
		err = d.detectPlatform()
	}
	if err == nil && !config.Address.Is4() {
		err = fmt.Errorf("address %s is not an IPv4 address", config.Address)
	}
	var started *instance
	if err == nil {
		started, err = d.startInstance(ctx, config, parsed)
	}
	if err != nil {
		return nil, fmt.Errorf("start guest %s: %w", config.Name, err)
	}
	return started.selectInterfaces(), nil
}

func (i *instance) selectInterfaces() driver.Instance {
	if i.isStreamed {
		return streamInstance{i}
	}
	return i
}
