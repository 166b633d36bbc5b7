package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/control/hostcontrol"
)

func TestWarningsKeepTheirOrderWhileTheCatalogIsUnreachable(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 5, HostCount: 5, MemoryBytes: 16 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		source := c.ListHosts()[0]
		var specs []*evacv1.VMSpec
		for index := range 12 {
			specs = append(specs, &evacv1.VMSpec{Name: fmt.Sprint("vm-", index)})
		}
		createVMsOn(c, source, specs...)
		time.Sleep(5 * time.Second)
		source.Isolate()
		source.GetNode().Controller.ApplyChange(hostcontrol.Change{Revoke: true, Notice: 5 * time.Minute})
		time.Sleep(2500 * time.Millisecond)
		c.Heal()
		time.Sleep(30 * time.Second)
		for _, spec := range specs {
			events, err := source.ListEvents(spec.Name)
			c.RequireNoError(err)
			var types []vmrecord.EventType
			for _, event := range events {
				if eventType := vmrecord.EventType(event.Type); eventType == vmrecord.EventMoveComing || eventType == vmrecord.EventRestartExpected {
					types = append(types, eventType)
				}
			}
			if expected := []vmrecord.EventType{vmrecord.EventMoveComing, vmrecord.EventRestartExpected}; !slices.Equal(types, expected) {
				t.Errorf("the warnings of %s are %v, expected %v", spec.Name, types, expected)
			}
		}
	})
}

func TestWarningFollowsTheArrivalOfItsGuest(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, LinkBytesPerSecond: 100e6}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		source := getVMHosts(c, subjectVM).owner
		c.RequireNoError(source.Revoke(5 * time.Minute))
		var target *Host
		for ; target == nil; time.Sleep(time.Millisecond) {
			for _, host := range listOtherHosts(c, source) {
				if instances := host.GetNode().Supervisor.ListInstances(); len(instances) > 0 && instances[0].Running && instances[0].Incoming == nil {
					target = host
				}
			}
		}
		// The guest stays, so its warning is not dropped.
		for _, host := range listOtherHosts(c, source, target) {
			host.GetNode().Controller.ApplyChange(hostcontrol.Change{Cordon: true})
		}
		target.GetNode().Controller.ApplyChange(hostcontrol.Change{Revoke: true, Notice: 5 * time.Minute})
		time.Sleep(15 * time.Second)
		events, err := target.ListEvents(subjectVM)
		c.RequireNoError(err)
		findEvent := func(eventType vmrecord.EventType) int {
			return slices.IndexFunc(events, func(event *evacv1.Event) bool { return event.Type == string(eventType) && event.Host == target.Name })
		}
		if arrivalIndex := findEvent(vmrecord.EventMigrated); arrivalIndex < 0 || findEvent(vmrecord.EventMoveComing) < arrivalIndex {
			t.Errorf("the events are %v, expected the arrival on %s before its warning", events, target.Name)
		}
	})
}
