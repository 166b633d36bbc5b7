package version

import (
	"errors"
	"fmt"
	"sync/atomic"
)

var (
	// ErrUnsupported means that the cluster version is outside the range of this release.
	ErrUnsupported = errors.New("unsupported cluster version")
	// ErrNotEnabled means that a field or an operation is newer than the cluster version.
	ErrNotEnabled = errors.New("not enabled until every node is upgraded; see evac status")
)

const upgradeStep = "end all agents and gateways before any starts with this release, as docs/upgrades.md describes, or install the earlier release again"

// DescribeEarlierNode returns the ErrUnsupported of a node with range r that has found an earlier release at address.
func (r Range) DescribeEarlierNode(address string) error {
	return fmt.Errorf("%w: the node at %s runs a release before version %d, which this release cannot join; %s", ErrUnsupported, address, r.Min, upgradeStep)
}

// ValidateClusterVersion returns ErrUnsupported unless clusterVersion is in r or unknown.
func (r Range) ValidateClusterVersion(clusterVersion Number) error {
	if clusterVersion == 0 || r.Contains(clusterVersion) {
		return nil
	}
	remedy := "install a later release, because a downgrade is not possible"
	if clusterVersion < r.Min {
		remedy = upgradeStep
	}
	return fmt.Errorf("%w: the cluster has version %d, but this release supports only %s; %s", ErrUnsupported, clusterVersion, r, remedy)
}

// Tracker holds what one node knows about the cluster version. That can lag behind the committed
// version, but is never ahead of it. A Tracker is safe for concurrent use.
type Tracker struct {
	supported      Range
	clusterVersion atomic.Uint32
}

// NewTracker returns a Tracker that does not know the cluster version yet.
func NewTracker(supported Range) *Tracker { return &Tracker{supported: supported} }

// GetSupportedRange returns the range of the node.
func (t *Tracker) GetSupportedRange() Range { return t.supported }

// GetClusterVersion returns zero until the first SetClusterVersion.
func (t *Tracker) GetClusterVersion() Number { return Number(t.clusterVersion.Load()) }

// SetClusterVersion takes a committed version that the node supports and has stored.
func (t *Tracker) SetClusterVersion(number Number) { t.clusterVersion.Store(uint32(number)) }

// IsEnabled reports whether the node may write and send what version number introduced.
func (t *Tracker) IsEnabled(number Number) bool {
	return number <= max(t.GetClusterVersion(), t.supported.Min)
}

// RequireEnabled returns ErrNotEnabled unless IsEnabled(number).
func (t *Tracker) RequireEnabled(number Number) error {
	if t.IsEnabled(number) {
		return nil
	}
	return fmt.Errorf("the request needs cluster version %d, but the cluster has version %d: %w", number, t.GetClusterVersion(), ErrNotEnabled)
}
