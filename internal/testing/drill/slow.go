package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/workqueue"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/testbed"
)

const storageDelayFailpoint = "storage-delay"

// slowDownHosts starts no probes, unlike the other partial faults, because those of many hosts would overload the machine.
func (r *runner) slowDownHosts(ctx context.Context, s *step, nodes []*node) error {
	r.updateNodes(nodes, func(n *node) { n.slowdownCount++ })
	r.announceFaults(nodes, history.Fault{Action: history.ActionSlow, Detail: fmt.Sprintf("%+v", s.Slowdown)})
	delayErr := r.setStorageDelay(ctx, s, nodes, s.Slowdown.StorageDelay)
	undo, err := r.testbed.InjectFault(getNames(nodes), testbed.PartialFault{Action: s.Action, Slowdown: s.Slowdown})
	if err != nil {
		undo = func() error { return nil }
	}
	r.endFaultLater(ctx, s, func() error {
		err := errors.Join(undo(), r.setStorageDelay(ctx, s, nodes, 0))
		r.updateNodes(nodes, func(n *node) { n.slowdownCount-- })
		r.announceFaults(nodes, history.Fault{Action: history.ActionRepair, Detail: history.ActionSlow})
		return err
	})
	return errors.Join(delayErr, err)
}

// setStorageDelay does nothing for a step without a storage delay, and ignores a host that has stopped.
func (r *runner) setStorageDelay(ctx context.Context, s *step, nodes []*node, delay time.Duration) error {
	if s.Slowdown.StorageDelay == 0 {
		return nil
	}
	request := &evacv1.SetFailpointRequest{Name: storageDelayFailpoint, Armed: delay > 0, MaxHold: durationpb.New(delay)}
	return workqueue.RunForEach(nodes, func(n *node) error {
		return retryCall(ctx, callTimeout, func() error {
			if len(r.filterNodes([]*node{n}, (*node).isAnswering)) == 0 {
				return nil
			}
			return r.setFailpoint(ctx, n, request)
		})
	})
}
