package supervisor

import (
	"context"
	"slices"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/memory"
	"evac/internal/memory/migration"
	"evac/internal/network/linksched"
	"evac/internal/network/transport"
	"evac/internal/route/directory"
	"evac/internal/route/firewall"
)

// networkState is what the agent knows about a paused guest's traffic. It travels beside the handoff, which does not
// wait for it. Without it, UDP replies are dropped until the guest sends again, and requests await their retransmission.
type networkState struct {
	Key             migration.Key            `cbor:"1,keyasint"`
	Flows           map[firewall.Flow]uint16 `cbor:"2,keyasint,omitempty"`
	WarningRequests [][]byte                 `cbor:"3,keyasint,omitempty"`
}

var networkStateMethod = transport.Method[networkState, struct{}]{Name: "supervisor.network-state", Class: linksched.ClassControl}

// ingress belongs to applyIngress, whose calls do not overlap.
type ingress struct {
	texts       []string
	rules       []vmrecord.IngressRule
	hasLabels   bool
	changeCount uint64
}

// deliverPackets passes on the overlay's packets that the VM's rules admit.
func (i *instance) deliverPackets(packets [][]byte) {
	i.countWireBytes(packets)
	if packets = i.firewall.FilterInput(packets); len(packets) > 0 {
		i.guest.DeliverPackets(packets)
	}
}

// getFlowsOffset returns the index in KeptGuest.GetWords of the flow table, which follows the missing set.
func getFlowsOffset(record vmrecord.Record) int {
	return wordMissingSet + memory.GetBitmapWordCount(record.Spec.MemoryBytes)
}

// getMissingWords returns the missing set's part of KeptGuest.GetWords.
func (i *instance) getMissingWords() []uint64 {
	return i.kept.GetWords()[wordMissingSet:getFlowsOffset(i.getRecord())]
}

// startFirewall precedes the guest's first packet, and follows the assignment of i.kept.
func (i *instance) startFirewall() {
	i.mu.Lock()
	if offset := getFlowsOffset(i.record); i.kept != nil && len(i.kept.GetWords()) >= offset+firewall.FlowTableWordCount {
		i.firewall.Flows = i.kept.GetWords()[offset:][:firewall.FlowTableWordCount]
	}
	i.mu.Unlock()
	current := &ingress{}
	i.applyIngress(current, true)
	i.watchers.Go(func() {
		for {
			var delay time.Duration
			if current.hasLabels {
				delay = directory.PollInterval
			}
			if !i.ingressChanged.Wait(i.ctx, delay) {
				return
			}
			i.applyIngress(current, false)
		}
	})
}

func (i *instance) applyIngress(current *ingress, isFirstCall bool) {
	texts := i.getRecord().Spec.Ingress
	hasChanged := !slices.Equal(texts, current.texts)
	if hasChanged {
		rules, err := vmrecord.ParseIngress(texts)
		if err != nil {
			i.logger.Error("the VM's ingress rules admit nothing", "error", err)
		}
		current.texts, current.rules = texts, rules
		current.hasLabels = slices.ContainsFunc(rules, func(rule vmrecord.IngressRule) bool { return len(rule.Labels) > 0 })
	}
	if current.hasLabels {
		if isFirstCall && i.incoming != nil {
			i.directory.InheritListings(i.incoming.ctx, i.incoming.source.Host)
		}
		changeCount := i.directory.Refresh(i.ctx)
		hasChanged, current.changeCount = hasChanged || changeCount != current.changeCount, changeCount
	}
	switch {
	case !hasChanged:
	case len(texts) == 0:
		i.firewall.SetRules(nil)
	default:
		i.mu.Lock()
		i.ensureFlowTableLocked()
		i.mu.Unlock()
		i.firewall.SetRules(firewall.CompileRules(current.rules, i.directory.FindAddresses))
	}
}

func (i *instance) ensureFlowTableLocked() {
	if i.firewall.Flows == nil {
		i.firewall.Flows = make(firewall.FlowTable, firewall.FlowTableWordCount)
	}
}

// sendNetworkState follows the guest's last packet. It sends nothing if there is no state. Flows outlast the rules, which may return.
func (o *outgoingMigration) sendNetworkState() {
	state := networkState{Key: o.targetKey, WarningRequests: o.prober.Warnings.ExportRequests()}
	o.operations.Go(func() {
		o.mu.Lock()
		flows := o.firewall.Flows
		o.mu.Unlock()
		if state.Flows = flows.ExportFlows(); len(state.Flows)+len(state.WarningRequests) == 0 {
			return
		}
		// The call outlives the instance, which can end one round trip after the commit.
		o.group.Go(func() {
			ctx, cancel := context.WithTimeout(o.Supervisor.ctx, attemptTimeout)
			defer cancel()
			_, _ = networkStateMethod.Call(ctx, o.Transport, o.request.Target.Host, state)
		})
	})
}

func (s *Supervisor) handleNetworkState(_ context.Context, _ ids.HostID, state networkState) (struct{}, error) {
	i, err := s.getInstance(state.Key)
	if err != nil {
		return struct{}{}, err
	}
	i.prober.Warnings.ImportRequests(state.WarningRequests)
	// The table is unmapped only after the end of the instance's state.
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.ctx.Err() == nil && len(state.Flows) > 0 {
		i.ensureFlowTableLocked()
		i.firewall.Flows.ImportFlows(state.Flows)
	}
	return struct{}{}, nil
}
