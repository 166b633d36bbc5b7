// Package hostpool defines the specs of host pools, and the state machine of their launches and instances. It has no I/O.
//
// The state machine keeps two invariants, whatever a controller proposes:
//
//   - A launch is recorded only within the limits of its pool. Unanswered launches and instances in every state but
//     StateTerminated count.
//   - An instance may be terminated only in StateRetired, which needs the confirmation of its agent, in StateAbandoned,
//     which excludes its join, or in StateCondemned, which needs an operator.
//
// The states of an instance are:
//
//	launched -> joined <-> draining -> retired -> terminated
//	launched -> abandoned -> terminated
//	launched -> unknown -> joined
package hostpool

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/format/wire"
)

// The bounds of a spec.
const (
	MaxPoolCount         = 16
	MaxHostCount         = 2000
	MaxInstanceTypeCount = 32
	MaxOptionCount       = 64
	MaxLaunchesPerHour   = 100000
	MaxDollarsPerHour    = 10000
	MinJoinTimeout       = 10 * time.Second
	MaxDuration          = 30 * 24 * time.Hour
	maxTextBytes         = 256
)

// The classes of errors.
var (
	ErrInvalid  = errors.New("invalid host pool")
	ErrNotFound = wire.NewError("hostpool.not_found", "not found")
	ErrConflict = wire.NewError("hostpool.conflict", "refused")
)

// Lifecycle says how an instance is bought.
type Lifecycle string

// The lifecycles.
const (
	Spot     Lifecycle = "spot"
	OnDemand Lifecycle = "on-demand"
)

// Spec is what an operator has asked for.
type Spec struct {
	Name string `cbor:"1,keyasint,omitempty"`
	// Provider is a name in the controllers' configuration, and Options is passed to it.
	Provider string            `cbor:"2,keyasint,omitempty"`
	Options  map[string]string `cbor:"3,keyasint,omitempty"`
	// InstanceTypes is in order of preference.
	InstanceTypes []string    `cbor:"4,keyasint,omitempty"`
	Lifecycles    []Lifecycle `cbor:"5,keyasint,omitempty"`
	// WaveHostCount is the number of hosts of the first type whose loss must need no launch.
	WaveHostCount int    `cbor:"6,keyasint,omitempty"`
	Limits        Limits `cbor:"7,keyasint,omitzero"`
	Timing        Timing `cbor:"8,keyasint,omitzero"`
	// Prices is keyed by instance type. It affects only reports of cost.
	Prices map[string]Price `cbor:"9,keyasint,omitempty"`
	// IsPaused stops launches and new drains.
	IsPaused bool `cbor:"10,keyasint,omitempty"`
	// IsDeleting stops launches, and drains every host.
	IsDeleting bool `cbor:"11,keyasint,omitempty"`
}

// Limits counts instances.
type Limits struct {
	MinHosts         int `cbor:"1,keyasint,omitempty"`
	MaxHosts         int `cbor:"2,keyasint,omitempty"`
	MaxOnDemandHosts int `cbor:"3,keyasint,omitempty"`
	// LaunchBurst and LaunchesPerHour are the size and the rate of a token bucket.
	LaunchBurst     int `cbor:"4,keyasint,omitempty"`
	LaunchesPerHour int `cbor:"5,keyasint,omitempty"`
	MaxDrains       int `cbor:"6,keyasint,omitempty"`
}

// Timing holds the delays of a pool.
type Timing struct {
	// FallbackAfter is the time for which spot launches fail before on-demand hosts are launched.
	FallbackAfter time.Duration `cbor:"1,keyasint,omitempty"`
	// ReturnToSpotAfter is the age from which an on-demand host is replaced.
	ReturnToSpotAfter time.Duration `cbor:"2,keyasint,omitempty"`
	// ConsolidateAfter is the duration of a surplus before a host is drained.
	ConsolidateAfter time.Duration `cbor:"3,keyasint,omitempty"`
	// JoinTimeout is the age at which an instance that has not joined is abandoned.
	JoinTimeout time.Duration `cbor:"4,keyasint,omitempty"`
	// SkipFailedFor is the time for which an offering is avoided after a failed launch.
	SkipFailedFor time.Duration `cbor:"5,keyasint,omitempty"`
}

// Price is in dollars per hour.
type Price struct {
	Spot     float64 `cbor:"1,keyasint,omitempty"`
	OnDemand float64 `cbor:"2,keyasint,omitempty"`
}

// NewSpec returns the defaults of a pool of at most maxHostCount hosts.
func NewSpec(maxHostCount int) Spec {
	return Spec{
		Lifecycles: []Lifecycle{Spot, OnDemand}, WaveHostCount: min(1, maxHostCount-1),
		Limits: Limits{
			MinHosts: min(3, maxHostCount), MaxHosts: maxHostCount, MaxOnDemandHosts: maxHostCount,
			LaunchBurst: maxHostCount, LaunchesPerHour: 2 * maxHostCount, MaxDrains: 2,
		},
		Timing: Timing{
			FallbackAfter: 15 * time.Second, ReturnToSpotAfter: 30 * time.Minute, ConsolidateAfter: 10 * time.Minute,
			JoinTimeout: 5 * time.Minute, SkipFailedFor: 3 * time.Minute,
		},
	}
}

// Allows reports whether the pool may launch instances with lifecycle.
func (s Spec) Allows(lifecycle Lifecycle) bool { return slices.Contains(s.Lifecycles, lifecycle) }

func validateRange[T int | float64 | time.Duration](field string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", field, value, minimum, maximum)
}

// ValidateText accepts a short, printable text, such as the identifiers of a provider.
func ValidateText(field, text string) error {
	if text == "" || len(text) > maxTextBytes || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return fmt.Errorf("%s has %.40q, expected 1 to %d bytes of printable text", field, text, maxTextBytes)
	}
	return nil
}

func validateList[T ~string](field string, values []T, maxLength int) error {
	for index, value := range values {
		if err := ValidateText(field, string(value)); err != nil {
			return err
		} else if slices.Index(values, value) != index {
			return fmt.Errorf("%s repeats %q", field, value)
		}
	}
	return validateRange("the length of "+field, len(values), 1, maxLength)
}

// Validate names the first invalid field, as a manifest spells it.
func (s Spec) Validate() error {
	limits, timing := s.Limits, s.Timing
	errs := []error{
		vmrecord.ValidateName("name", s.Name), vmrecord.ValidateName("provider", s.Provider),
		validateList("instance_types", s.InstanceTypes, MaxInstanceTypeCount), validateList("capacity", s.Lifecycles, 2),
		validateRange("the number of options", len(s.Options), 0, MaxOptionCount),
		validateRange("max_hosts", limits.MaxHosts, 1, MaxHostCount), validateRange("min_hosts", limits.MinHosts, 0, limits.MaxHosts),
		validateRange("wave_hosts", s.WaveHostCount, 0, limits.MaxHosts-1),
		validateRange("max_on_demand_hosts", limits.MaxOnDemandHosts, 0, limits.MaxHosts),
		validateRange("launch_burst", limits.LaunchBurst, 1, MaxHostCount), validateRange("launches_per_hour", limits.LaunchesPerHour, 1, MaxLaunchesPerHour),
		validateRange("max_drains", limits.MaxDrains, 1, MaxHostCount),
		validateRange("fallback_after", timing.FallbackAfter, 0, MaxDuration), validateRange("return_to_spot_after", timing.ReturnToSpotAfter, 0, MaxDuration),
		validateRange("consolidate_after", timing.ConsolidateAfter, 0, MaxDuration), validateRange("join_timeout", timing.JoinTimeout, MinJoinTimeout, time.Hour),
		validateRange("skip_failed_for", timing.SkipFailedFor, time.Second, time.Hour),
	}
	for _, lifecycle := range s.Lifecycles {
		if lifecycle != Spot && lifecycle != OnDemand {
			errs = append(errs, fmt.Errorf("capacity has %.40q, expected spot or on-demand", lifecycle))
		}
	}
	if !s.Allows(Spot) && limits.MaxOnDemandHosts == 0 {
		errs = append(errs, errors.New("capacity has only on-demand, and max_on_demand_hosts is 0"))
	}
	for _, key := range slices.Sorted(maps.Keys(s.Options)) {
		errs = append(errs, ValidateText("options", key), ValidateText("option "+key, s.Options[key]))
	}
	for _, instanceType := range slices.Sorted(maps.Keys(s.Prices)) {
		if !slices.Contains(s.InstanceTypes, instanceType) {
			errs = append(errs, fmt.Errorf("prices has %.40q, which is not in instance_types", instanceType))
		}
		price := s.Prices[instanceType]
		errs = append(errs, validateRange("the spot price", price.Spot, 0, MaxDollarsPerHour), validateRange("the on_demand price", price.OnDemand, 0, MaxDollarsPerHour))
	}
	if err := cmp.Or(errs...); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Set is sorted by name.
type Set []Spec

// FindSpec returns ErrNotFound if no pool has name.
func (s Set) FindSpec(name string) (Spec, error) {
	if index := slices.IndexFunc(s, func(spec Spec) bool { return spec.Name == name }); index >= 0 {
		return s[index], nil
	}
	return Spec{}, fmt.Errorf("host pool %.80q: %w", name, ErrNotFound)
}

// RemoveSpec returns a copy without the pool with name.
func (s Set) RemoveSpec(name string) Set {
	return slices.DeleteFunc(slices.Clone(s), func(spec Spec) bool { return spec.Name == name })
}

// regionOption says where a provider finds the pool's instances. After a change it would take the existing ones for terminated.
const regionOption = "region"

// PutSpec returns a copy in which spec replaces the pool with its name.
func (s Set) PutSpec(spec Spec) (Set, error) {
	switch current, err := s.FindSpec(spec.Name); {
	case err != nil:
	case current.Provider != spec.Provider:
		return s, fmt.Errorf("%w: host pool %s has the provider %s, which cannot change; create another pool", ErrConflict, spec.Name, current.Provider)
	case current.Options[regionOption] != spec.Options[regionOption]:
		return s, fmt.Errorf("%w: host pool %s has the option %s=%s, which cannot change; create another pool", ErrConflict, spec.Name, regionOption, current.Options[regionOption])
	}
	updated := append(s.RemoveSpec(spec.Name), spec)
	if len(updated) > MaxPoolCount {
		return s, fmt.Errorf("%w: a cluster has at most %d host pools", ErrConflict, MaxPoolCount)
	}
	slices.SortFunc(updated, func(a, b Spec) int { return cmp.Compare(a.Name, b.Name) })
	return updated, nil
}
