package hooks

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"evac/internal/testing/motoserver"
)

func TestMotoHookMovesTheRoutesOfAPool(t *testing.T) {
	_, environment := motoserver.Start(t)
	runProgram := func(variables []string, program string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), program, arguments...)
		command.Env = slices.Concat(environment, variables)
		output, err := command.CombinedOutput()
		return strings.TrimSpace(string(output)), err
	}
	queryEC2 := func(query string, arguments ...string) string {
		t.Helper()
		output, err := runProgram(nil, "aws", slices.Concat([]string{"ec2", "--output", "text", "--query", query}, arguments)...)
		if err != nil {
			t.Fatalf("aws ec2 %v: %v: %s", arguments, err, output)
		}
		return output
	}
	vpc := queryEC2("Vpc.VpcId", "create-vpc", "--cidr-block", "10.0.0.0/16")
	interfaceIDs := map[string]string{}
	for zone, network := range map[string]string{"us-east-1a": "10.0.1.", "us-east-1b": "10.0.2."} {
		subnet := queryEC2("Subnet.SubnetId", "create-subnet", "--vpc-id", vpc, "--availability-zone", zone, "--cidr-block", network+"0/24")
		interfaceIDs[network+"10"] = queryEC2("NetworkInterface.NetworkInterfaceId", "create-network-interface", "--subnet-id", subnet, "--private-ip-address", network+"10")
	}
	createTable := func() string { return queryEC2("RouteTable.RouteTableId", "create-route-table", "--vpc-id", vpc) }
	edgeTable, clientTables := createTable(), []string{createTable(), createTable()}
	runHook := func(gatewayAddress string, arguments ...string) (string, error) {
		return runProgram([]string{"PREFIX=10.200.0.64/26", "ROUTED_ADDRESS=10.0.200.20", "GATEWAY_ADDRESS=" + gatewayAddress}, "./aws-claim-pool", arguments...)
	}
	requireRoutes := func(expectedInterface string) {
		t.Helper()
		for table, destination := range map[string]string{edgeTable: "10.0.200.16/28", clientTables[0]: "10.200.0.64/26", clientTables[1]: "10.200.0.64/26"} {
			actual := queryEC2("RouteTables[0].Routes[?NetworkInterfaceId].[DestinationCidrBlock,NetworkInterfaceId]", "describe-route-tables", "--route-table-ids", table)
			if expected := destination + "\t" + expectedInterface; actual != expected {
				t.Fatalf("table %s has the routes %q, expected %q", table, actual, expected)
			}
		}
	}
	requireRefusal := func(expectedText, gatewayAddress string, arguments ...string) {
		t.Helper()
		if output, err := runHook(gatewayAddress, arguments...); err == nil || !strings.Contains(output, expectedText) {
			t.Errorf("the hook returned %q and error %v, expected a failure with %q", output, err, expectedText)
		}
	}
	arguments := append([]string{"--edge-route-table", edgeTable}, clientTables...)
	requireRefusal("source and destination check", "10.0.1.10", arguments...)
	for _, id := range interfaceIDs {
		queryEC2("@", "modify-network-interface-attribute", "--network-interface-id", id, "--no-source-dest-check")
	}
	for _, gatewayAddress := range []string{"10.0.1.10", "10.0.1.10", "10.0.2.10"} {
		if output, err := runHook(gatewayAddress, arguments...); err != nil {
			t.Fatalf("the hook of %s: %v: %s", gatewayAddress, err, output)
		}
		requireRoutes(interfaceIDs[gatewayAddress])
	}
	requireRefusal("no network interface", "10.0.1.99", arguments...)
	requireRefusal("needs --edge-route-table", "10.0.1.10", clientTables...)
	requireRefusal("ROUTE_TABLE_ID", "10.0.1.10")
	requireRoutes(interfaceIDs["10.0.2.10"])
}
