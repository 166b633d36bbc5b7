package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestSlowEventNeedsASlowdown(t *testing.T) {
	plan := resolveText(t, baseScenario+"events: [{at: 0s, action: slow, hosts: {}, cpu: 0.2, storage_delay: 30ms, packet_loss: 0.1}]")
	if expected := (Slowdown{0.2, 30 * time.Millisecond, 0.1}); plan.Steps[0].Slowdown != expected {
		t.Errorf("the slowdown is %+v, expected %+v", plan.Steps[0].Slowdown, expected)
	}
	for fields, cause := range map[string]string{"for: 1s": "at least one of", "cpu: 0": "between", "packet_loss: 1": "between"} {
		_, err := Parse("test.yaml", []byte(baseScenario+"events: [{at: 0s, action: slow, hosts: {}, "+fields+"}]"))
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("a slow event with %q returned %v, expected %q", fields, err, cause)
		}
	}
}

func TestLoadSampleSelectsThatFractionOfTheVMs(t *testing.T) {
	for setting, bounds := range map[string][2]int{"": {1000, 1000}, "load_sample: 0": {0, 0}, "load_sample: 0.2": {150, 250}} {
		plan := resolveText(t, "hosts: [{zone: a, count: 1}]\nvms: [{name: x, count: 1000}]\n"+setting)
		if loadedCount := len(slices.DeleteFunc(plan.VMs, func(vm VM) bool { return vm.StartsIdle })); loadedCount < bounds[0] || loadedCount > bounds[1] {
			t.Errorf("with %q, %d VMs start under load, expected %d to %d", setting, loadedCount, bounds[0], bounds[1])
		}
	}
}
