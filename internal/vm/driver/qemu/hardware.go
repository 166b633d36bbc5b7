package qemu

import (
	"github.com/google/uuid"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/vm/driver"
)

// videoDevice is needed by GRUB's gfxterm, without which the loader of Debian's cloud images does not start the kernel.
// The framebuffer of ramfb is in guest memory, so it is not sent in the pause; see journal/guests/video-device.md.
const videoDevice = "ramfb"

// uuidNamespace never changes, because guests store their UUID.
var uuidNamespace = uuid.MustParse("6f1d3c0a-52b7-4e89-9a41-c87e0b35d2f6")

// computeMachineUUID returns the SMBIOS UUID of a VM, which is equal on all hosts and in every boot.
func computeMachineUUID(vm ids.VMID) uuid.UUID {
	return uuid.NewSHA1(uuidNamespace, []byte(vm.String()))
}

// buildRevisionArguments returns what config.HardwareRevision adds to vmrecord.HardwareInitial.
func buildRevisionArguments(config driver.Config, parsed options) (arguments []string) {
	if config.HardwareRevision >= vmrecord.HardwareVideoAndUUID {
		arguments = append(arguments, "-uuid", computeMachineUUID(config.VM).String())
		if parsed.kernelPath == "" {
			arguments = append(arguments, "-device", videoDevice)
		}
	}
	return arguments
}
