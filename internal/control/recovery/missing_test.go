package recovery

import (
	"errors"
	"slices"
	"testing"
	"time"

	"evac/internal/base/ids"
	"evac/internal/cluster/catalog"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/disk/vmhead"
)

func TestListMissingVMs(t *testing.T) {
	makeHead := func(vm ids.VMID, name string) vmhead.Head {
		return vmhead.Head{Document: vmhead.Document{ID: vm, Spec: vmrecord.Spec{Name: name}}}
	}
	makeReplacement := func(replacedVM ids.VMID, name string) catalog.PendingReplacement {
		return catalog.PendingReplacement{ReplacedVM: replacedVM, Replacement: vmrecord.Replacement{VM: replacedVM + 1, Spec: vmrecord.Spec{Name: name}}}
	}
	deleted, copied := makeHead(3, "deleted"), makeHead(4, "copied")
	deleted.DeletionTime, copied.IsCopied = time.Unix(1, 0), true
	heads := map[ids.VMID]vmhead.Head{1: makeHead(1, "known"), 2: makeHead(2, "missing"), 3: deleted, 4: copied, 5: {Damage: errors.New("damaged")}}
	discovery := catalog.Discovery{
		VMs:          []catalog.Summary{{Record: vmrecord.Record{ID: 1, Revision: 1, Spec: vmrecord.Spec{Name: "known"}}}},
		Replacements: []catalog.PendingReplacement{makeReplacement(10, "dropped"), makeReplacement(10, "dropped"), makeReplacement(20, "known")},
	}
	expected := []catalog.MissingVM{{ID: 2, Name: "missing"}, {ID: 5}, {ID: 11, Name: "dropped", IsReplacement: true}}
	if missing := listMissingVMs(discovery, heads, catalog.ListGroups()); !slices.Equal(missing, expected) {
		t.Errorf("the missing VMs are %+v, expected %+v", missing, expected)
	}
	if missing := listMissingVMs(discovery, heads, nil); !slices.Equal(missing, expected[:2]) {
		t.Errorf("without a rebuilt shard the missing VMs are %+v, expected %+v", missing, expected[:2])
	}
}
