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
	"evac/internal/route/firewall/nat"
)

// networkState is what the agent knows about a paused guest's traffic. It travels beside the handoff, which waits
// for it only if it has OutboundFlows. Without the rest, UDP replies are dropped until the guest sends again, and requests await their retransmission.
type networkState struct {
	Key             migration.Key            `cbor:"1,keyasint"`
	Flows           map[firewall.Flow]uint16 `cbor:"2,keyasint,omitempty"`
	WarningRequests [][]byte                 `cbor:"3,keyasint,omitempty"`
	// OutboundFlows is a result of nat.Translator.ExportFlows.
	OutboundFlows []uint64 `cbor:"4,keyasint,omitempty"`
	Counters      Counters `cbor:"5,keyasint,omitzero"`
	// Clients is nil if they are unknown. Only its timeout then ends a drain.
	Clients *firewall.Clients `cbor:"6,keyasint,omitempty"`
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
	i.countWireBytes(CounterReceivedPackets, CounterReceivedBytes, packets)
	if packets = i.firewall.FilterInput(i.translator.TranslateInput(packets)); len(packets) > 0 {
		i.clients.RecordInput(packets)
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
	if offset := getTrailingOffset(i.record) + wordOutboundFlows; i.kept != nil && len(i.kept.GetWords()) >= offset+nat.WordCount {
		i.translator.SetMemory(i.kept.GetWords()[offset:][:nat.WordCount])
	}
	i.mu.Unlock()
	current := &ingress{}
	i.applyTranslation()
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
			i.applyTranslation()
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

// exportConnections returns the part of the state that is read inside the pause.
func (o *outgoingMigration) exportConnections() networkState {
	return networkState{Key: o.targetKey, WarningRequests: o.prober.Warnings.ExportRequests(), OutboundFlows: o.translator.ExportFlows()}
}

func (o *outgoingMigration) completeNetworkState(state *networkState) {
	o.mu.Lock()
	flows := o.firewall.Flows
	o.mu.Unlock()
	state.Flows, state.Counters, state.Clients = flows.ExportFlows(), o.activity.readCounters(), o.clients.ExportClients()
}

// sendNetworkState follows the guest's last packet. Flows outlast the rules, which may return.
// The guest must not resume on the target unless waitForOutboundFlows has returned nil, or its connections would get other public ports.
func (o *outgoingMigration) sendNetworkState() (waitForOutboundFlows func() error) {
	state := o.exportConnections()
	hasOutboundFlows, result := len(state.OutboundFlows) > 0, make(chan error, 1)
	o.operations.Go(func() {
		o.completeNetworkState(&state)
		// The call outlives the instance, which can end one round trip after the commit.
		o.group.Go(func() {
			ctx, cancel := context.WithTimeout(o.Supervisor.ctx, attemptTimeout)
			defer cancel()
			_, err := networkStateMethod.Call(ctx, o.Transport, o.request.Target.Host, state)
			result <- err
		})
	})
	return func() error {
		if !hasOutboundFlows {
			return nil
		}
		select {
		case err := <-result:
			return err
		case <-o.handoffCtx.Done():
			return context.Cause(o.handoffCtx)
		}
	}
}

func (s *Supervisor) handleNetworkState(_ context.Context, _ ids.HostID, state networkState) (struct{}, error) {
	i, err := s.getInstance(state.Key)
	if err == nil {
		i.importNetworkState(state)
	}
	return struct{}{}, err
}

func (i *instance) importNetworkState(state networkState) {
	i.activity.inheritCounters(state.Counters)
	i.prober.Warnings.ImportRequests(state.WarningRequests)
	if state.Clients != nil {
		i.clients.ImportClients(*state.Clients)
	}
	// The table is unmapped only after the end of the instance's state.
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.ctx.Err() == nil && len(state.Flows) > 0 {
		i.ensureFlowTableLocked()
		i.firewall.Flows.ImportFlows(state.Flows)
	}
	if i.ctx.Err() == nil && len(state.OutboundFlows) > 0 {
		i.translator.ImportFlows(state.OutboundFlows)
	}
}
