package drill

import (
	"context"

	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/testbed"
)

// killAgents kills the agents of nodes, but not their guests, and starts them again when the step ends.
func (r *runner) killAgents(ctx context.Context, s *step, nodes []*node) error {
	fault := history.Fault{Action: string(s.Action)}
	// Like a frozen agent, a killed one answers no call and keeps its notice.
	r.updateNodes(nodes, func(n *node) { n.pauseCount++ })
	r.announceFaults(nodes, fault)
	restart, err := r.testbed.InjectFault(getNames(nodes), testbed.PartialFault{Action: s.Action})
	if err != nil {
		r.abort(err)
		return err
	}
	r.endFaultLater(ctx, s, func() error {
		for _, n := range nodes {
			n.forgetFailpoints()
		}
		r.announceFaults(nodes, history.Fault{Action: history.ActionRepair, Detail: fault.Action})
		err := restart()
		r.updateNodes(nodes, func(n *node) { n.pauseCount = max(n.pauseCount-1, 0) })
		return err
	})
	return nil
}
