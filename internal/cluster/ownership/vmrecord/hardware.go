package vmrecord

// HardwareRevision selects the virtual devices of a guest. A revision never changes, because running guests have it.
type HardwareRevision uint8

// The values are part of the disk format. Each revision includes the earlier ones.
const (
	// HardwareInitial has a disk, a network interface, a serial console, pvpanic and a watchdog.
	HardwareInitial HardwareRevision = iota
	// HardwareVideoAndUUID adds an SMBIOS UUID, and a video device for a guest that boots from its disk.
	HardwareVideoAndUUID

	latestHardwareRevision = HardwareVideoAndUUID
)

// Hardware is the part of a guest's machine that its Spec does not determine. Every host that continues the guest
// must build the same machine.
type Hardware struct {
	Revision HardwareRevision `cbor:"1,keyasint,omitempty"`
	// HasCloudInitDrive is true if the guest has that drive even though its Spec has nothing for it.
	HasCloudInitDrive bool `cbor:"2,keyasint,omitempty"`
}

// SelectHardware returns the hardware of the current guest or, if none has booted, that of the next one.
//
// The cloud-init drive makes a disk from another VM replace the network configuration that names that VM's MAC address.
// A VM that has booted without the drive never gets it, because cloud-init would replace its SSH host keys.
func (r *Record) SelectHardware() Hardware {
	if r.Booted || r.IsSuspended() {
		return r.Hardware
	}
	return Hardware{Revision: latestHardwareRevision, HasCloudInitDrive: r.BootID == 0 || r.Hardware.HasCloudInitDrive}
}

// GetCloudInitInstanceID returns the empty string if the guest of SelectHardware has no cloud-init drive.
func (r *Record) GetCloudInitInstanceID() string {
	hasContent := r.Spec.Image != "" || len(r.Spec.Boot.SSHKeys) > 0 || r.Spec.Boot.UserData != ""
	if !hasContent && !r.SelectHardware().HasCloudInitDrive {
		return ""
	}
	return "evac-" + r.ID.String()
}
