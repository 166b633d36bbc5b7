package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/yamlfile"
	"evac/internal/operator/cost"
)

const hoursPerDay = 24

// machinePrices are in dollars. Zero means unknown for the first three.
type machinePrices struct {
	spotHostPerHour, onDemandHostPerHour, gatewayPerHour float64
	hostDiskPerGBMonth, baselinePerGiBHour               float64
	baseline                                             cost.UnitPrices
}

func (p *machinePrices) registerFlags(flags *pflag.FlagSet) {
	flags.Float64Var(&p.spotHostPerHour, "spot-host-price", 0, "`dollars` per hour for each spot host of no pool")
	flags.Float64Var(&p.onDemandHostPerHour, "on-demand-host-price", 0, "`dollars` per hour for each on-demand host of no pool, such as a controller")
	flags.Float64Var(&p.gatewayPerHour, "gateway-price", 0, "`dollars` per hour for each gateway with a machine of its own")
	flags.Float64Var(&p.hostDiskPerGBMonth, "host-disk-price", 0, "`dollars` per GiB and month of the hosts' --disk; 0.08 for gp3, and 0 for local disks")
	flags.Float64Var(&p.baselinePerGiBHour, "baseline-memory-price", 0.011, "`dollars` per GiB and hour of an on-demand instance in place of a VM")
	flags.Float64Var(&p.baseline.VolumePerGBMonth, "baseline-disk-price", cost.DefaultPrices.VolumePerGBMonth, "`dollars` per GiB and month of its volume")
	flags.Float64Var(&p.baseline.AddressPerHour, "baseline-address-price", cost.DefaultPrices.AddressPerHour, "`dollars` per hour for its public address")
}

// inventory is what a cluster runs.
type inventory struct {
	pools []*evacv1.HostPool
	hosts []*evacv1.Host
	vms   []*evacv1.VM
}

func (s *session) readInventory(ctx context.Context) (inventory, error) {
	pools, err := s.ListHostPools(ctx, &evacv1.ListHostPoolsRequest{})
	if err != nil {
		return inventory{}, err
	}
	hosts, err := s.ListHosts(ctx, &evacv1.ListHostsRequest{})
	if err != nil {
		return inventory{}, err
	}
	vms, err := s.ListVMs(ctx, &evacv1.ListVMsRequest{})
	return inventory{pools.Pools, hosts.Hosts, vms.GetVms()}, err
}

// listItems returns the items of the machines that have a price, and what would give the others one.
func (p machinePrices) listItems(cluster inventory) (items []costItem, missingPrices []string) {
	addMachines := func(item, source string, count int, dollarsPerHour float64) {
		if dollarsPerHour > 0 && count > 0 {
			items = append(items, costItem{item, float64(count), "instances", dollarsPerHour * hoursPerDay})
		} else if count > 0 {
			missingPrices = append(missingPrices, source)
		}
	}
	isPoolHost := map[string]bool{}
	for _, pool := range cluster.pools {
		addMachines("instances of pool "+pool.Spec.Name, "the prices of pool "+pool.Spec.Name, len(pool.Instances), pool.DollarsPerHour)
		for _, instance := range pool.Instances {
			isPoolHost[instance.Host] = true
		}
	}
	running := slices.DeleteFunc(slices.Clone(cluster.hosts), func(host *evacv1.Host) bool {
		return host.State == evacv1.HostState_HOST_STATE_DOWN || host.State == evacv1.HostState_HOST_STATE_UNREACHABLE
	})
	counts, diskBytes := map[string]int{}, int64(0)
	for _, host := range running {
		hasAgent := slices.ContainsFunc(running, func(other *evacv1.Host) bool { return other.Name == host.Name && other.Role == "agent" })
		if diskBytes += host.DiskBytes; !isPoolHost[host.Name] && (host.Role == "agent" || !hasAgent) {
			counts[host.Lifecycle]++ // A gateway has none.
		}
	}
	addMachines("other spot hosts", "--spot-host-price", counts["spot"], float64(counts["spot"])*p.spotHostPerHour)
	addMachines("other on-demand hosts", "--on-demand-host-price", counts["on-demand"], float64(counts["on-demand"])*p.onDemandHostPerHour)
	addMachines("gateways", "--gateway-price", counts[""], float64(counts[""])*p.gatewayPerHour)
	return append(items, costItem{"disks of hosts", float64(diskBytes), "bytes", cost.UnitPrices{VolumePerGBMonth: p.hostDiskPerGBMonth}.PriceVolume(diskBytes)}), missingPrices
}

// priceBaseline returns the dollars per day of one on-demand instance for each VM. A stopped one costs only its volume.
func (p machinePrices) priceBaseline(vms []*evacv1.VM) (dollars float64) {
	for _, vm := range vms {
		if vm.State == evacv1.VMState_VM_STATE_STOPPED {
			dollars += p.baseline.PriceVolume(vm.Spec.DiskBytes)
		} else {
			dollars += p.baseline.PriceBaselineVM(float64(vm.Spec.MemoryBytes)/(1<<30)*p.baselinePerGiBHour, vm.Spec.DiskBytes)
		}
	}
	return dollars
}

func describeSaving(dollars, baselineDollars float64) string {
	comparison := fmt.Sprintf("The same VMs on on-demand instances would cost $%.2f per day", baselineDollars)
	if dollars >= baselineDollars {
		return fmt.Sprintf("%s. evac saves nothing: it costs $%.2f per day more.", comparison, dollars-baselineDollars)
	}
	return fmt.Sprintf("%s. evac saves $%.2f per day, or %.0f%%.", comparison, baselineDollars-dollars, 100*(1-dollars/baselineDollars))
}

func newCostEstimateCommand() *cobra.Command {
	var path string
	var output printer
	command := &cobra.Command{
		Use: "estimate -f FILE", Short: "Estimate the cost of a fleet, without a cluster", Args: cobra.NoArgs,
		Long: `Estimate what a fleet costs per day, and compare that with one on-demand instance for each VM. It scales the traffic
that drills have measured, and is no bill. Traffic to the internet costs the same either way, and is left out.

  vms:                       # prices are dollars per hour
    - count: 600
      memory: 8GiB
      disk: 100GiB
      disk_used: 0.6         # default
      disk_writes: 80KiB/s   # of one VM
      write_compression: 1   # default; 2 if the written data compresses by half
      traffic: 300kB/s       # of one VM, both directions
      on_demand_price: 0.096 # of the instance that would replace one VM
  host: {memory: 230GiB, disk: 7500GB, spot_price: 0.99, on_demand_price: 3.02}   # also volume, if it is billed
  gateways: {count: 6, price: 0.45}
  controllers: {count: 3, price: 0.19}
  # The remaining keys have these defaults.
  wave_hosts: 1
  evacuation_reserve: 0.15
  on_demand_fraction: 0.05   # of the hosts' time
  revocations_per_day: 3
  address_pools: true
  standby_same_zone: false
  baseline_discount: 0       # of a commitment
  prices: {cross_zone: 0.02, storage: 0.023, volume: 0.08, address: 0.005}   # per GB, per GB and month twice, per hour`,
		RunE: func(command *cobra.Command, _ []string) error {
			data, err := yamlfile.ReadFile(path)
			var fleet cost.Fleet
			if err == nil {
				fleet, err = cost.ParseFleet(path, data)
			}
			if err != nil {
				return exitError{err, exitUsage}
			}
			estimate := cost.EstimateFleet(fleet)
			output.output = command.OutOrStdout()
			return output.printResult(estimate, func(table io.Writer) {
				printRow(table, "ITEM", "$ PER DAY")
				for _, item := range append(estimate.Items, cost.Item{Item: "total", DollarsPerDay: estimate.DollarsPerDay}) {
					printRow(table, item.Item, fmt.Sprintf("%.2f", item.DollarsPerDay))
				}
				printLine(table, "The fleet needs %d hosts, because of their %s.", estimate.HostCount, estimate.LimitedBy)
				printLine(table, "%s", describeSaving(estimate.DollarsPerDay, estimate.BaselineDollarsPerDay))
			})
		},
	}
	command.Flags().StringVarP(&path, "file", "f", "", "YAML `file` that describes the fleet")
	_ = command.MarkFlagRequired("file")
	rejectRepetition(command, "file")
	output.registerOutputFlag(command)
	return command
}
