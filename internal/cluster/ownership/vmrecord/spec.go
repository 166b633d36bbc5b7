package vmrecord

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"evac/internal/cluster/liveness"
	"evac/internal/format/wire"
)

// Limits of a Spec. The maximum sizes are those of a memory.Region and of a disk replica.
const (
	MinMemoryBytes     = 1 << 20
	MaxMemoryBytes     = 1 << 40
	MaxDiskBytes       = 8 << 40
	maxMapEntries      = 64
	maxKeyLength       = 128
	maxValueLength     = 1024
	maxFailoverTimeout = 24 * time.Hour
)

// ErrInvalidSpec is the class of the errors of Spec.Validate.
var ErrInvalidSpec = wire.NewError("invalid_spec", "invalid VM spec")

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// Spec is the operator's description of a VM.
type Spec struct {
	Name              string            `cbor:"1,keyasint" v1:"Name"`
	MemoryBytes       int64             `cbor:"2,keyasint" v1:"MemoryBytes"`
	DiskBytes         int64             `cbor:"3,keyasint" v1:"DiskBytes"`
	Priority          int32             `cbor:"4,keyasint,omitempty" v1:"Priority"`
	Labels            map[string]string `cbor:"5,keyasint,omitempty" v1:"Labels"`
	AntiAffinityGroup string            `cbor:"6,keyasint,omitempty" v1:"AntiAffinityGroup"`
	Driver            string            `cbor:"7,keyasint" v1:"Driver"`
	DriverOptions     map[string]string `cbor:"8,keyasint,omitempty" v1:"DriverOptions"`
	Probe             Probe             `cbor:"9,keyasint,omitzero"`
	// Image is the name that the image had when the VM was created from it, or got it in a Rollout.
	Image            string           `cbor:"18,keyasint,omitempty"`
	SnapshotSchedule SnapshotSchedule `cbor:"19,keyasint,omitzero"`
	Boot             BootData         `cbor:"200,keyasint,omitzero"`
	// FailoverTimeout is zero for the default. See GetFailoverTimeout.
	FailoverTimeout time.Duration `cbor:"260,keyasint,omitempty"`
	// SuspendTimeout is zero for the default, or NoSuspension. See GetSuspendTimeout.
	SuspendTimeout time.Duration `cbor:"500,keyasint,omitempty"`
	// Ingress holds the rules of ParseIngress. Without any, every packet is admitted.
	Ingress []string `cbor:"261,keyasint,omitempty"`
	// Address is the requested Record.Address, or empty.
	Address string `cbor:"262,keyasint,omitempty"`
	// Zone is the requested home zone of Record.Address, or empty.
	Zone string `cbor:"420,keyasint,omitempty"`
	// Published is a result of ParsePublished.
	Published []PublishedPort `cbor:"421,keyasint,omitempty"`
	// HasOutboundNAT gives the guest's own connections to public networks the public address of its pool.
	HasOutboundNAT bool `cbor:"422,keyasint,omitempty"`
}

// GetFailoverTimeout returns the silence of its owner after which the VM is evicted.
func (s Spec) GetFailoverTimeout() time.Duration {
	return max(s.FailoverTimeout, liveness.FailureTimeout)
}

// ValidateName checks the name of a VM, host, zone or anti-affinity group.
func ValidateName(field, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %.80q must have 1 to 63 letters, digits, '.', '_' or '-' and start with a letter or digit", field, name)
	}
	return nil
}

// Validate checks everything but the driver and its options, which the driver checks.
func (s Spec) Validate() error {
	if err := s.findViolation(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSpec, err)
	}
	return nil
}

func (s Spec) findViolation() error {
	if err := ValidateName("name", s.Name); err != nil {
		return err
	}
	if s.MemoryBytes < MinMemoryBytes || s.MemoryBytes > MaxMemoryBytes {
		return fmt.Errorf("memory of %d bytes is not between 1 MiB and 1 TiB", s.MemoryBytes)
	}
	if s.DiskBytes <= 0 || s.DiskBytes > MaxDiskBytes {
		return fmt.Errorf("disk of %d bytes is not between 4 KiB and 8 TiB", s.DiskBytes)
	}
	if s.AntiAffinityGroup != "" {
		if err := ValidateName("anti-affinity group", s.AntiAffinityGroup); err != nil {
			return err
		}
	}
	if s.FailoverTimeout != 0 && (s.FailoverTimeout < liveness.FailureTimeout || s.FailoverTimeout > maxFailoverTimeout) {
		return fmt.Errorf("failover timeout %v is not between %v and 24h", s.FailoverTimeout, liveness.FailureTimeout)
	}
	if s.Image != "" {
		if err := ValidateName("image", s.Image); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.validateNetwork(), s.validateSuspendTimeout(), s.Probe.Validate(), s.Boot.Validate(), s.SnapshotSchedule.Validate()); err != nil {
		return err
	}
	if err := validateMap("labels", s.Labels); err != nil {
		return err
	}
	return validateMap("driver options", s.DriverOptions)
}

func validateMap(field string, entries map[string]string) error {
	if len(entries) > maxMapEntries {
		return fmt.Errorf("%d %s exceed the limit of %d", len(entries), field, maxMapEntries)
	}
	for key, value := range entries {
		if key == "" || len(key) > maxKeyLength || len(value) > maxValueLength {
			return fmt.Errorf("%s: key %.40q needs 1 to %d bytes and a value of at most %d bytes", field, key, maxKeyLength, maxValueLength)
		}
	}
	return nil
}

// HasEqualResources reports whether the fields that cannot change under a running guest are equal.
func (s Spec) HasEqualResources(other Spec) bool {
	return s.Name == other.Name && s.MemoryBytes == other.MemoryBytes && s.DiskBytes == other.DiskBytes &&
		s.Image == other.Image && s.Driver == other.Driver && maps.Equal(s.DriverOptions, other.DriverOptions) && s.Boot.Equal(other.Boot)
}

// Equal reports whether all fields are equal.
func (s Spec) Equal(other Spec) bool {
	return s.HasEqualResources(other) && s.Priority == other.Priority && s.Probe == other.Probe && s.SnapshotSchedule == other.SnapshotSchedule && s.FailoverTimeout == other.FailoverTimeout &&
		slices.Equal(s.Ingress, other.Ingress) && s.Address == other.Address && s.Zone == other.Zone && s.hasEqualPublicAccess(other) &&
		s.SuspendTimeout == other.SuspendTimeout && s.AntiAffinityGroup == other.AntiAffinityGroup && maps.Equal(s.Labels, other.Labels)
}
