package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
)

// vmIndex serves the table of VMs, and the details of each from the same listing.
type vmIndex struct {
	cluster Cluster
	rows    *document
	byName  atomic.Pointer[map[string]*evacv1.VM]
}

// activityInterval is the time over which the detail of a VM averages its rates.
const activityInterval = 500 * time.Millisecond

// vmRow holds what the table shows of a VM.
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

func newVMIndex(cluster Cluster) *vmIndex {
	i := &vmIndex{cluster: cluster}
	i.rows = newDocument(i.fetchRows)
	i.byName.Store(&map[string]*evacv1.VM{})
	return i
}

func formatState(vm *evacv1.VM) string {
	return strings.ToLower(strings.TrimPrefix(vm.State.String(), "VM_STATE_"))
}

// fetchRows accepts a partial listing, because the problems name each missing catalog shard.
func (i *vmIndex) fetchRows(ctx context.Context) ([]byte, error) {
	response, err := i.cluster.ListVMs(ctx, &evacv1.ListVMsRequest{AllowPartial: true})
	if err != nil {
		return nil, err
	}
	rows, byName := make([]vmRow, len(response.Vms)), make(map[string]*evacv1.VM, len(response.Vms))
	for index, vm := range response.Vms {
		row := vmRow{
			Name: vm.Spec.GetName(), State: formatState(vm), Reason: vm.StateReason,
			Host: vm.Host, Address: vm.Address, MemoryBytes: vm.Spec.GetMemoryBytes(), Labels: vm.Spec.GetLabels(),
		}
		for _, replica := range vm.DiskReplicas {
			if replica.Complete {
				row.Copies = append(row.Copies, replica.Host)
			} else if !replica.Dropped {
				row.Rebuilds = append(row.Rebuilds, replica.Host)
			}
		}
		rows[index], byName[row.Name] = row, vm
	}
	i.byName.Store(&byName)
	body, err := json.Marshal(rows)
	return body, cmp.Or(err, checkShards(response.UnavailableCatalogShards))
}

// serveDetail answers with the VM that the parameter name selects, or with an empty one. It omits the
// driver options and the user data, which may be sensitive.
func (i *vmIndex) serveDetail(w http.ResponseWriter, request *http.Request) {
	i.rows.serveSelection(w, request, func() ([]byte, error) {
		vm := &evacv1.VM{}
		if listed := (*i.byName.Load())[request.URL.Query().Get("name")]; listed.GetSpec() != nil {
			vm = proto.CloneOf(listed)
			vm.Spec.DriverOptions, vm.Spec.UserData, vm.ActiveSpec = nil, "", nil
			vm.Activity = i.fetchActivity(request.Context(), vm.Spec.Name)
		}
		return encodeResponse(vm, nil)
	})
}

// fetchActivity returns nil if the guest does not run or answer. The rest of the detail is then still shown.
func (i *vmIndex) fetchActivity(ctx context.Context, name string) *evacv1.VMActivity {
	ctx, cancel := context.WithTimeout(ctx, 2*activityInterval)
	defer cancel()
	response, _ := i.cluster.ListVMActivity(ctx, &evacv1.ListVMActivityRequest{Name: name, Interval: durationpb.New(activityInterval)})
	return cmp.Or(response.GetVms()...)
}

// findMatches returns the set of the names of the VMs whose state, address or a label contains lowerText.
func (i *vmIndex) findMatches(lowerText string) map[string]bool {
	matches := map[string]bool{}
	for name, vm := range *i.byName.Load() {
		description := formatState(vm) + " " + vm.Address
		for key, value := range vm.Spec.GetLabels() {
			description += " " + key + "=" + value
		}
		if strings.Contains(strings.ToLower(description), lowerText) {
			matches[name] = true
		}
	}
	return matches
}
