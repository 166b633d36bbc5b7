package hostcontrol

import (
	"context"
	"errors"
	"fmt"

	"evac/internal/base/ids"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
)

// RetireMethod succeeds only if the called host holds nothing, and has stored that it drains for good. A release alone is
// no reason to destroy a host: an uncordon reverses it, and it tolerates quarantined files and some votes.
var RetireMethod = transport.Method[struct{}, struct{}]{Name: "host.retire", Class: linksched.ClassControl}

// ValidateEmpty returns an error unless status is that of a released host without any replica.
func ValidateEmpty(status Status) error {
	if replicaCount := status.DiskReplicaCount + status.QuarantinedReplicaCount + status.RaftReplicaCount; replicaCount > 0 {
		return fmt.Errorf("the host has %d disk replicas, %d quarantined ones and %d Raft replicas", status.DiskReplicaCount, status.QuarantinedReplicaCount, status.RaftReplicaCount)
	} else if !status.Released {
		return errors.New("the host is not released")
	}
	return nil
}

func (c *Controller) handleRetire(context.Context, ids.HostID, struct{}) (struct{}, error) {
	if err := ValidateEmpty(c.GetStatus(StatusRequest{})); err != nil {
		return struct{}{}, err
	}
	c.mu.Lock()
	// The host may have returned to service since the check. It then stays in service.
	if c.isReleaseReported.Load() {
		c.updateInputsLocked(Change{retire: true})
	}
	isRetired := c.inputs.Retired
	c.mu.Unlock()
	if !isRetired {
		return struct{}{}, errors.New("the host has returned to service, or its agent is stopping")
	}
	if err := c.storeState(); err != nil {
		return struct{}{}, fmt.Errorf("store the retirement: %w", err)
	}
	// Only this check follows the moment from which the host cannot return.
	return struct{}{}, ValidateEmpty(c.GetStatus(StatusRequest{}))
}
