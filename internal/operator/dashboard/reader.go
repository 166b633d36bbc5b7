package dashboard

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	evacv1 "evac/api/evac/v1"
)

const maxEventCount = 200

// clusterReader builds the documents. assets/data.js declares their types for the page.
type clusterReader struct {
	cluster Cluster
	// Only fetchEvents uses the rest.
	events      []*evacv1.Event
	eventCursor string
}

func encodeResponse(response proto.Message, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(response)
}

func (r *clusterReader) fetchHosts(ctx context.Context) ([]byte, error) {
	return encodeResponse(r.cluster.ListHosts(ctx, &evacv1.ListHostsRequest{}))
}

func (r *clusterReader) fetchStatus(ctx context.Context) ([]byte, error) {
	return encodeResponse(r.cluster.GetStatus(ctx, &evacv1.GetStatusRequest{}))
}

// fetchEvents returns the latest maxEventCount events, newest first.
func (r *clusterReader) fetchEvents(ctx context.Context) ([]byte, error) {
	response, err := r.cluster.ListEvents(ctx, &evacv1.ListEventsRequest{Cursor: r.eventCursor})
	if err != nil {
		return nil, err
	}
	// A recovered catalog repeats events.
	added := slices.DeleteFunc(slices.Clone(response.Events), func(event *evacv1.Event) bool {
		return event.Id != "" && slices.ContainsFunc(r.events, func(listed *evacv1.Event) bool { return listed.Id == event.Id })
	})
	slices.Reverse(added)
	events := slices.Concat(added, r.events)
	slices.SortStableFunc(events, func(a, b *evacv1.Event) int { return b.Time.AsTime().Compare(a.Time.AsTime()) })
	r.events, r.eventCursor = slices.Clone(events[:min(len(events), maxEventCount)]), response.NextCursor
	return encodeResponse(&evacv1.ListEventsResponse{Events: r.events}, nil)
}

// vmRow holds what the page shows of a VM. It omits the driver options, which may be sensitive.
type vmRow struct {
	Name        string            `json:"name"`
	State       string            `json:"state"`
	Reason      string            `json:"reason,omitempty"`
	Host        string            `json:"host"`
	Address     string            `json:"address"`
	MemoryBytes int64             `json:"memoryBytes"`
	Labels      map[string]string `json:"labels,omitempty"`
	Copies      []string          `json:"copies,omitempty"`
	Rebuilds    []string          `json:"rebuilds,omitempty"`
}

func (r *clusterReader) fetchVMs(ctx context.Context) ([]byte, error) {
	response, err := r.cluster.ListVMs(ctx, &evacv1.ListVMsRequest{})
	if err != nil {
		return nil, err
	}
	rows := make([]vmRow, len(response.Vms))
	for index, vm := range response.Vms {
		row := vmRow{
			Name: vm.Spec.GetName(), State: strings.ToLower(strings.TrimPrefix(vm.State.String(), "VM_STATE_")), Reason: vm.StateReason,
			Host: vm.Host, Address: vm.Address, MemoryBytes: vm.Spec.GetMemoryBytes(), Labels: vm.Spec.GetLabels(),
		}
		for _, replica := range vm.DiskReplicas {
			if replica.Complete {
				row.Copies = append(row.Copies, replica.Host)
			} else {
				row.Rebuilds = append(row.Rebuilds, replica.Host)
			}
		}
		rows[index] = row
	}
	return json.Marshal(rows)
}
