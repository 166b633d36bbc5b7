package testbed

import (
	"context"
	"fmt"
	"math/bits"
	"net/netip"
	"os/exec"
	"slices"
	"strings"

	evacv1 "evac/api/evac/v1"
	"evac/internal/cluster/catalog/addresspool"
	"evac/internal/testing/drill/scenario"
	"evac/packaging/hooks"
)

// ListZones returns the zones of hosts in order of their first appearance.
func ListZones(hosts []scenario.Host) (zones []string) {
	for _, host := range hosts {
		if !slices.Contains(zones, host.Zone) {
			zones = append(zones, host.Zone)
		}
	}
	return zones
}

// AssignGatewayZones returns a value for ClusterConfig.GatewayZones that spreads gateways over the zones of hosts.
func AssignGatewayZones(gateways []string, hosts []scenario.Host) map[string]string {
	assigned, zones := map[string]string{}, ListZones(hosts)
	for index, name := range gateways {
		assigned[name] = zones[index%len(zones)]
	}
	return assigned
}

// GetPoolHook implements Testbed. The client namespace is the router, which the hook enters as it would log in to a real one.
func (l *Local) GetPoolHook() (string, error) {
	for _, program := range []string{"nsenter", "ip"} {
		if _, err := exec.LookPath(program); err != nil {
			return "", fmt.Errorf("the gateways' pool hook needs nsenter of util-linux and ip of iproute2: %w", err)
		}
	}
	script := "'" + strings.ReplaceAll(hooks.LinuxClaimPool, "'", `'\''`) + "'"
	return fmt.Sprintf("sh -c %s linux-claim-pool nsenter --net=%s", script, l.clients.getPath()), nil
}

// CreateAddressPools gives each of zones pools for at least vmCount VMs, if VMNetwork is large enough, each with a
// public address. It returns when the clients are routed by pool.
func (c *Cluster) CreateAddressPools(ctx context.Context, zones []string, vmCount int) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	apiClient := c.GetClient(c.agents[0].Name)
	prefixLength := max(addresspool.PrefixLength-bits.Len(uint(vmCount/(addresspool.AddressCount-1))), VMNetwork.Bits()+bits.Len(uint(len(zones))))
	for index, zone := range zones {
		prefix := netip.PrefixFrom(addresspool.AddOffset(VMNetwork.Addr(), index<<(32-prefixLength)), prefixLength)
		request := &evacv1.CreateAddressPoolsRequest{Zone: zone, Prefix: prefix.String()}
		poolCount := 1 << (addresspool.PrefixLength - prefixLength)
		for poolIndex := range poolCount {
			request.PublicAddresses = append(request.PublicAddresses, addresspool.AddOffset(PublicNetwork.Addr(), 1+index*poolCount+poolIndex).String())
		}
		if err := retryUntilSuccess(ctx, func(ctx context.Context) error {
			_, err := apiClient.CreateAddressPools(ctx, request)
			return err
		}); err != nil {
			return fmt.Errorf("create the address pools of zone %s: %w", zone, err)
		}
	}
	return retryUntilSuccess(ctx, func(ctx context.Context) error {
		response, err := apiClient.ListAddressPools(ctx, &evacv1.ListAddressPoolsRequest{})
		for _, pool := range response.GetPools() {
			if len(pool.Gateways) == 0 {
				return fmt.Errorf("no gateway serves the address pool %s; see the gateways' logs", pool.Prefix)
			}
		}
		return err
	})
}

// MakeClientsPublic lets the client namespace itself use the public addresses.
func (c *Cluster) MakeClientsPublic(ctx context.Context) error {
	_, err := c.GetClient(c.agents[0].Name).UpdateSettings(ctx, &evacv1.UpdateSettingsRequest{PrivateNetworks: []string{nodeNetwork.String()}})
	return err
}
