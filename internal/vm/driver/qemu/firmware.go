package qemu

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"evac/internal/vm/driver"
)

// findFirmware returns the file for a value of the option firmware, or "" for QEMU's own BIOS.
func (d *qemuDriver) findFirmware(name string) (string, error) {
	switch strings.ToLower(name) {
	case "bios":
		return "", nil
	case "uefi":
		if _, err := os.Stat(d.UEFIFirmwarePath); err != nil {
			return "", driver.HostError{Err: fmt.Errorf("install OVMF, or correct the agent's --qemu-uefi-firmware: %w", err)}
		}
		return d.UEFIFirmwarePath, nil
	}
	return "", errors.New("expected bios or uefi")
}

// buildFirmwareArguments loads OVMF as a ROM. A flash device for its variables would be state outside the VM's disk.
func buildFirmwareArguments(parsed options) []string {
	if parsed.firmwarePath == "" {
		return nil
	}
	return []string{"-bios", fmt.Sprint("/proc/self/fd/", firmwareDescriptor)}
}

// getBootProperty makes the disk the only boot device of OVMF. Its network boot would send DHCP requests, which CheckBoot takes for a running system.
func getBootProperty(parsed options) string {
	if parsed.firmwarePath == "" {
		return ""
	}
	return ",bootindex=0"
}
