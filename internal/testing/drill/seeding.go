package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	evacv1 "evac/api/evac/v1"
)

const (
	seedingFailpoint = "seeding"
	// seededTailLinkTime bounds the link time of the blocks that a host has beyond its checkpoints at the warm-up.
	seededTailLinkTime = 3 * time.Second
)

// seedObjectStore calls seedDisks, and waits until the object store has their data, as in a fleet that has run for
// a while. The link caps are lifted, so the agents do not pace these uploads.
func (r *runner) seedObjectStore(ctx context.Context, timeout time.Duration, seedDisks func() error) error {
	if !r.plan.ObjectStore {
		return seedDisks()
	}
	hosts := r.listNodes(func(n *node) bool { return !n.isGateway })
	setArmed := func(isArmed bool) (err error) {
		for _, host := range hosts {
			err = errors.Join(err, r.setFailpoint(ctx, host, &evacv1.SetFailpointRequest{Name: seedingFailpoint, Armed: isArmed}))
		}
		return err
	}
	if err := errors.Join(setArmed(true), seedDisks()); err != nil {
		return err
	}
	r.progress.printLine("waiting for the first checkpoints")
	return errors.Join(retryCall(ctx, timeout, func() error {
		for _, host := range hosts {
			status, err := r.cluster.GetClient(host.name).GetHost(ctx, &evacv1.GetHostRequest{})
			if err != nil {
				return err
			}
			if tailBytes := status.GetDetail().GetCheckpointTailBytes(); float64(tailBytes) > seededTailLinkTime.Seconds()*float64(host.linkBytesPerSecond) {
				return fmt.Errorf("host %s has %d bytes beyond its checkpoints", host.name, tailBytes)
			}
		}
		return nil
	}), setArmed(false))
}
