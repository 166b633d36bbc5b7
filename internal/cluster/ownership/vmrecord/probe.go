package vmrecord

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"time"
)

// The defaults and limits of a Probe.
const (
	DefaultProbeFailureTimeout = 5 * time.Second
	DefaultProbeStartTimeout   = 5 * time.Minute
	minProbeTimeout            = 2 * time.Second
	maxProbeTimeout            = 24 * time.Hour
)

// httpPathPattern keeps a request within one TCP segment.
var httpPathPattern = regexp.MustCompile(`^(/[!-~]{0,255})?$`)

// Probe tests a service of the guest, which is restarted if the test keeps failing. The zero value tests nothing.
type Probe struct {
	Port uint32 `cbor:"1,keyasint,omitempty"`
	// HTTPPath is empty if an accepted connection suffices.
	HTTPPath string `cbor:"2,keyasint,omitempty"`
	// FailureTimeout is how long the probe may fail. StartTimeout replaces it until the probe has passed once.
	FailureTimeout time.Duration `cbor:"3,keyasint,omitempty"`
	StartTimeout   time.Duration `cbor:"4,keyasint,omitempty"`
}

// ApplyDefaults returns the probe with its missing timeouts set.
func (p Probe) ApplyDefaults() Probe {
	if p != (Probe{}) {
		p.FailureTimeout, p.StartTimeout = cmp.Or(p.FailureTimeout, DefaultProbeFailureTimeout), cmp.Or(p.StartTimeout, DefaultProbeStartTimeout)
	}
	return p
}

// Validate checks the result of ApplyDefaults.
func (p Probe) Validate() error {
	switch {
	case p == Probe{}:
	case p.Port < 1 || p.Port > math.MaxUint16:
		return fmt.Errorf("probe port %d is not between 1 and 65535", p.Port)
	case !httpPathPattern.MatchString(p.HTTPPath):
		return fmt.Errorf("probe HTTP path %.80q must start with / and have at most 256 printable ASCII characters without spaces", p.HTTPPath)
	case min(p.FailureTimeout, p.StartTimeout) < minProbeTimeout || max(p.FailureTimeout, p.StartTimeout) > maxProbeTimeout:
		return fmt.Errorf("probe failure timeout %v and start timeout %v must be between 2s and 24h", p.FailureTimeout, p.StartTimeout)
	}
	return nil
}

func (p Probe) String() string {
	if p == (Probe{}) {
		return "none"
	}
	return fmt.Sprintf("port %d%s (failure timeout %v, start timeout %v)", p.Port, p.HTTPPath, p.FailureTimeout, p.StartTimeout)
}
