package machines

import (
	"fmt"
	"maps"
	"net/netip"
	"strings"
	"testing"

	"evac/internal/testing/drill/scenario"
)

func TestLayoutSeparatesGatewaysFromHosts(t *testing.T) {
	plan := &scenario.Plan{Gateways: []string{"gateway-0", "gateway-1", "gateway-2"}, Steps: []scenario.Step{{NewHosts: []scenario.Host{{Name: "b-0"}}}}}
	for index := range 4 {
		plan.Hosts = append(plan.Hosts, scenario.Host{Name: fmt.Sprintf("a-%d", index)})
	}
	for _, expected := range []struct{ machineCount, maxHostMachineCount, firstGatewayMachine, gatewayMachineCount, hostMachineCount int }{
		{2, 0, 0, 1, 1}, {4, 0, 0, 1, 3}, {7, 0, 0, 2, 5}, {8, 0, 0, 3, 5}, {9, 0, 1, 3, 5}, {11, 0, 1, 3, 5},
		{6, 2, 1, 3, 2}, {4, 2, 0, 2, 2}, {2, 9, 0, 1, 1},
	} {
		l := computeLayout(plan, expected.machineCount, expected.maxHostMachineCount)
		usedMachines := map[int]bool{}
		for name, machineIndex := range l.nodeMachines {
			usedMachines[machineIndex] = true
			position := machineIndex - expected.firstGatewayMachine
			if position < 0 || strings.HasPrefix(name, "gateway") != (position < expected.gatewayMachineCount) {
				t.Errorf("%+v: node %s is on machine %d", expected, name, machineIndex)
			}
		}
		if len(l.nodeMachines) != 8 || l.hostMachineCount != expected.hostMachineCount || len(usedMachines) != expected.gatewayMachineCount+expected.hostMachineCount {
			t.Errorf("layout %+v, expected %+v", l, expected)
		}
	}
}

func TestLayoutGivesSpareMachinesToClients(t *testing.T) {
	plan := &scenario.Plan{Gateways: make([]string, 12), Hosts: make([]scenario.Host, 400)}
	for machineCount, expected := range map[int]map[string]int{
		104: {"no nodes": 12, "gateways and clients": 12, "hosts": 80},
		105: {"no nodes": 1, "gateways": 12, "clients": 12, "hosts": 80},
		118: {"no nodes": 2, "gateways": 12, "clients": 24, "hosts": 80},
	} {
		l, roleCounts, gatewayLoads := computeLayout(plan, machineCount, 80), map[string]int{}, map[int]int{}
		for index := range machineCount {
			roleCounts[l.describeMachine(index)]++
		}
		if !maps.Equal(roleCounts, expected) {
			t.Errorf("%d machines have the roles %v, expected %v", machineCount, roleCounts, expected)
		}
		for _, index := range l.listClientMachines() {
			gatewayLoads[l.getNextGatewayMachine(index)]++
		}
		for index := 1; index <= 12; index++ {
			if nearest := l.listNearestClientMachines(index); len(nearest) != gatewayLoads[index] || l.clientMachineCount == 0 && nearest[0] != index {
				t.Errorf("%d machines: the nearest client machines of machine %d are %v", machineCount, index, nearest)
			}
			if gatewayLoads[index] != len(l.listClientMachines())/12 {
				t.Errorf("%d machines: the client machines of each gateway machine are %v", machineCount, gatewayLoads)
			}
		}
	}
}

func TestValidateRejectsInvalidPeers(t *testing.T) {
	first, second := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	for expectedMessage, change := range map[string]func(*Peers){
		"":                  func(*Peers) {},
		"has 1 machines":    func(p *Peers) { p.Addresses = p.Addresses[:1] },
		"machine index 2":   func(p *Peers) { p.Index = 2 },
		"machine count -1":  func(p *Peers) { p.MaxHostMachineCount = -1 },
		"peer port 0":       func(p *Peers) { p.Port = 0 },
		"secret has 3 byte": func(p *Peers) { p.Secret = p.Secret[:3] },
		"the same address":  func(p *Peers) { p.Addresses[1] = first },
	} {
		peers := Peers{Addresses: []netip.Addr{first, second}, Port: 7399, Secret: make([]byte, minSecretBytes)}
		change(&peers)
		if err := peers.Validate(); (err == nil) != (expectedMessage == "") || !strings.Contains(fmt.Sprint(err), expectedMessage) {
			t.Errorf("error %v, expected the message %q", err, expectedMessage)
		}
	}
}
