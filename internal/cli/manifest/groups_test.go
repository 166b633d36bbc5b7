package manifest

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	evacv1 "evac/api/evac/v1"
	"evac/internal/operator/rollout"
)

func parseGroup(keys string) (Manifest, error) {
	return Parse("vms.yaml", []byte("vms: [{name: a, driver: qemu, disk: 1GiB, labels: {app: a}, "+keys+"}]"))
}

func TestParsePolicy(t *testing.T) {
	for text, expected := range map[string]any{
		"{}": rollout.Policy{MaxUnavailable: 1, DrainTimeout: 5 * time.Minute},
		"{max_unavailable: 25%, max_surge: 25 %, drain_timeout: 0s}": rollout.Policy{MaxUnavailable: 2, MaxSurge: 3},
		"{max_unavailable: 1%, drain_timeout: 1h, on_failure: Keep}": rollout.Policy{MaxUnavailable: 1, DrainTimeout: time.Hour, KeepsFailed: true},
		"{max_unavailable: 0, max_surge: 99, drain_timeout: 1s}":     rollout.Policy{MaxSurge: 10, DrainTimeout: time.Second},
		"{max_unavailable: 0}":    "no VM could be updated",
		"{max_unavailable: 101%}": "max_unavailable",
		"{max_unavailable: 1.5}":  "max_unavailable",
		"{max_surge: -1}":         "max_surge",
		"{drain_timeout: 30}":     "is not a duration",
		"{drain_timeout: 8d}":     "between 0s and 7d",
		"{on_failure: continue}":  "rollback",
		"":                        "write {}",
	} {
		parsed, err := parseGroup("memory: 1GiB, count: 10, update: " + text)
		if cause, isError := expected.(string); isError && (err == nil || !strings.Contains(err.Error(), cause)) || !isError && (err != nil || *parsed.Groups[0].Policy != expected) {
			t.Errorf("%s: the groups are %+v and the error is %v, expected %+v", text, parsed.Groups, err, expected)
		}
	}
}

func TestChangesOfAGroup(t *testing.T) {
	const unchanged, newImage = "memory: 1GiB, image: v1, ", "memory: 1GiB, image: v2, "
	type edit = func([]*evacv1.VM)
	for _, test := range []struct {
		keys      string
		isPruning bool
		edit      edit
		expected  string
	}{
		// a-1, a-2 and a-5 exist, with 3, 0 and 1 clients.
		{keys: unchanged + "count: 3, update: {}", isPruning: true},
		{keys: unchanged + "count: 3", isPruning: true},
		{keys: unchanged + "count: 2", isPruning: true, expected: "delete a-5"},
		{unchanged + "count: 3", true, func(vms []*evacv1.VM) { delete(vms[2].Spec.Labels, MemberLabel) }, "update a-5"},
		{unchanged + "count: 1", true, func(vms []*evacv1.VM) { vms[0].State = evacv1.VMState_VM_STATE_DELETING }, "update a-2, delete a-5"},
		{keys: unchanged + "count: 5, update: {}", expected: "create a-3, create a-4, update a-5"},
		{keys: unchanged + "count: 2, update: {}", isPruning: true, expected: "drain a-2"},
		{keys: unchanged + "count: 1, update: {}", isPruning: true, expected: "drain a-2, drain a-5"},
		{keys: unchanged + "count: 0, update: {}", isPruning: true, expected: "drain a-1, drain a-2, drain a-5"},
		{unchanged + "count: 2, update: {}", true, func(vms []*evacv1.VM) { vms[0].DrainEndTime = timestamppb.Now() }, "drain a-1"},
		{unchanged + "count: 3, update: {}", true, func(vms []*evacv1.VM) { vms[0].DrainEndTime = timestamppb.Now() }, "start a-1"},
		{unchanged + "count: 3, update: {}", true, func(vms []*evacv1.VM) { vms[2].Spec.Labels = nil }, "create a-3"},
		{newImage + "count: 3, update: {}", false, func(vms []*evacv1.VM) { vms[2].Spec.Labels["app"] = "former" }, "roll a-1, roll a-2, roll a-5"},
		{unchanged + "count: 2, update: {}", true, func(vms []*evacv1.VM) { delete(vms[2].Spec.Labels, MemberLabel) }, "update a-5, drain a-2"},
		{newImage + "count: 3, update: {}", false, func(vms []*evacv1.VM) { delete(vms[2].Spec.Labels, MemberLabel) }, "roll a-1, roll a-2, create a-3"},
		{unchanged + "count: 2, update: {}", true, func(vms []*evacv1.VM) { vms[2].Spec.Image, vms[2].Spec.Labels = "other", vms[0].Spec.Labels }, "drain a-5"},
		{unchanged + "count: 1, update: {}", true, func(vms []*evacv1.VM) {
			vms[0].State, vms[2].State, vms[1].Spec.Labels = evacv1.VMState_VM_STATE_DELETING, evacv1.VMState_VM_STATE_DELETING, map[string]string{"app": "a"}
			delete(vms[0].Spec.Labels, MemberLabel)
		}, "update a-2"},
		{keys: newImage + "count: 2, update: {}", expected: "roll a-1, roll a-2"},
		{keys: newImage + "count: 1, update: {max_surge: 1}", expected: "create a-surge-1, roll a-1"},
		{keys: newImage + "count: 1", expected: "replace in place a-1"},
		{keys: newImage + "count: 1, zone: b, update: {}", expected: "replace a-1"},
		{newImage + "count: 1, update: {}", false, func(vms []*evacv1.VM) { vms[0].State = evacv1.VMState_VM_STATE_DISK_LOST }, "replace a-1"},
		{keys: "memory: 1GiB, count: 1, update: {}", expected: "replace a-1"},
		{keys: "memory: 2GiB, image: v1, count: 1, update: {}", expected: "roll a-1"},
		{keys: "memory: 2GiB, image: v1, count: 1", expected: "update a-1"},
		{keys: unchanged + "count: 1, priority: 1, update: {max_surge: 1}", expected: "update a-1"},
		{unchanged + "count: 1", false, func(vms []*evacv1.VM) {
			vms[0].Rollout = &evacv1.Rollout{Phase: evacv1.RolloutPhase_ROLLOUT_PHASE_VERIFYING}
		}, "roll a-1"},
		{unchanged + "count: 2, update: {}", false, func(vms []*evacv1.VM) {
			vms[2].Spec.Name, vms[2].Spec.Labels = "a-surge-00000000-1", map[string]string{SurgeLabel: "a"}
		}, "drain a-surge-1"},
	} {
		former, _ := parseGroup(unchanged + "count: 5")
		var existing []*evacv1.VM
		for _, index := range []int{0, 1, 4} {
			existing = append(existing, &evacv1.VM{Spec: former.VMs[index].Spec, State: evacv1.VMState_VM_STATE_RUNNING})
		}
		existing[2].Spec.Labels[MemberLabel] = "a"
		if test.edit != nil {
			test.edit(existing)
		}
		parsed, err := parseGroup(test.keys)
		if err != nil {
			t.Fatal(err)
		}
		pruneLabels := map[bool]map[string]string{true: {"app": "a"}}[test.isPruning]
		desired := parsed.ResolveMembers(existing, pruneLabels, func([]*evacv1.VM) map[string]int { return map[string]int{"a-1": 3, "a-2": 0, "a-5": 1} })
		changes, _ := parsed.ListChanges(desired, existing, pruneLabels)
		var descriptions []string
		for _, change := range changes {
			action := string(change.Action)
			if change.Action == ActionDelete && change.Group.HasPolicy() {
				action = "drain"
			} else if change.Action == ActionReplace && change.IsInPlace {
				action += " in place"
			}
			descriptions = append(descriptions, fmt.Sprint(action, " ", regexp.MustCompile("-[0-9a-f]{8}").ReplaceAllString(change.Spec.Name, "")))
		}
		if actual := strings.Join(descriptions, ", "); actual != test.expected {
			t.Errorf("%s: the changes are %q, expected %q", test.keys, actual, test.expected)
		}
	}
}
