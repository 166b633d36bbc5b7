package doctor

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"evac/internal/vm/driver/qemu"
)

const kvmPath = "/dev/kvm"

// checkQEMU only warns unless config.RequiresQEMU, because process guests need none of this.
func checkQEMU(config Config) []Result {
	severity := StatusWarn
	if config.RequiresQEMU {
		severity = StatusFail
	}
	var faultErr error
	if descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0); errno != 0 {
		faultErr = fmt.Errorf("the qemu driver needs to handle page faults of the kernel: %w", os.NewSyscallError("userfaultfd", errno))
	} else {
		faultErr = unix.Close(int(descriptor))
	}
	return []Result{
		newResult("QEMU", config.QEMU.BinaryPath, qemu.VerifyBinary(config.QEMU.BinaryPath), severity, "install QEMU 10 or later, or name it with --qemu-path"),
		newResult("QEMU page faults", "permitted", faultErr, severity, "sudo sysctl -w vm.unprivileged_userfaultfd=1, and keep it in /etc/sysctl.d"),
		checkKVM(kvmPath, config.QEMU.Accelerator),
	}
}

func checkKVM(path, accelerator string) Result {
	severity, consequence := StatusWarn, "QEMU guests are limited to software emulation"
	if accelerator == qemu.AcceleratorKVM {
		severity, consequence = StatusFail, "no QEMU guest can start"
	}
	err := unix.Access(path, unix.R_OK|unix.W_OK)
	if err != nil {
		err = fmt.Errorf("%s: %w, so %s", path, err, consequence)
	}
	return newResult("KVM", path+" is accessible", err, severity, "use a machine with hardware virtualization, and: sudo usermod --append --groups kvm evac")
}
