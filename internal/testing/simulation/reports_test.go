package simulation

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	evacv1 "evac/api/evac/v1"
	"evac/internal/agent"
	"evac/internal/cluster/ownership/vmrecord"
	"evac/internal/operator/apiserver"
	"evac/internal/vm/driver"
)

// optionalDriver refuses all options unless isInstalled.
type optionalDriver struct {
	driver.Driver
	isInstalled func() bool
}

func (d optionalDriver) ValidateOptions(int64, map[string]string) error {
	if !d.isInstalled() {
		return driver.HostError{Err: errors.New("the driver is not installed")}
	}
	return nil
}

func TestSpecIsValidIfAnyAgentCanRunIt(t *testing.T) {
	var equipped atomic.Pointer[Host]
	options := Options{ConfigureNode: func(host *Host, config *agent.NodeConfig) {
		config.Drivers[driverName] = optionalDriver{config.Drivers[driverName], func() bool { return equipped.Load() == host }}
	}}
	runParallelCluster(t, options, func(t *testing.T, c *Cluster) {
		hosts := c.ListHosts()
		request := &evacv1.ValidateVMSpecRequest{Spec: &evacv1.VMSpec{Name: subjectVM, Driver: driverName, MemoryBytes: DefaultMemoryBytes, DiskBytes: 1 << 20}}
		if _, err := CallAPI(hosts[0], (*apiserver.Server).ValidateVMSpec, request); !errors.Is(err, vmrecord.ErrInvalidSpec) {
			t.Errorf("the error without any driver is %v, expected an invalid spec", err)
		}
		equipped.Store(hosts[1])
		c.RequireNoError(getError(CallAPI(hosts[0], (*apiserver.Server).ValidateVMSpec, request)))
	})
}

func TestEvictionAtTheDeadlineNamesTheLackOfRoom(t *testing.T) {
	runParallelCluster(t, Options{GroupSize: 3, HostCount: 4, MemoryBytes: 8 * DefaultMemoryBytes}, func(t *testing.T, c *Cluster) {
		fillEachHost(c)
		c.AllowRestart(subjectVM)
		owner := getVMHosts(c, subjectVM).owner
		c.RequireNoError(owner.Revoke(10 * time.Second))
		time.Sleep(15 * time.Second)
		response, err := CallAPI(getAPIHost(c), (*apiserver.Server).ListEvents, &evacv1.ListEventsRequest{})
		if !slices.ContainsFunc(response.GetEvents(), func(event *evacv1.Event) bool {
			return event.Type == "evicted" && strings.Contains(event.Message, "no other host had room")
		}) {
			t.Errorf("the events are %v with the error %v, expected an eviction for lack of room", response, err)
		}
	})
}
