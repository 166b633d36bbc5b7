package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	evacv1 "evac/api/evac/v1"
	"evac/internal/base/units"
	"evac/internal/operator/cost"
)

const bytesPerGB = 1e9

// prices are in dollars.
type prices struct{ crossZonePerGB, storeTransferPerGB, storagePerGBMonth, perMillionWrites, perMillionReads float64 }

// costItem is one row of the result.
type costItem struct {
	Item string `json:"item"`
	// Quantity is in Unit: "bytes_per_day", "requests_per_day", "bytes" or "instances".
	Quantity      float64 `json:"quantity"`
	Unit          string  `json:"unit"`
	DollarsPerDay float64 `json:"dollars_per_day"`
}

func (p prices) listItems(usage *evacv1.GetUsageResponse) (items []costItem, totalDollars float64) {
	days := max(usage.MeanUptime.AsDuration(), time.Millisecond).Hours() / 24
	addItem := func(item, unit string, quantity, price float64) {
		items, totalDollars = append(items, costItem{item, quantity, unit, quantity * price}), totalDollars+quantity*price
	}
	for _, traffic := range usage.Traffic {
		addItem(traffic.Purpose+" between zones", "bytes_per_day", float64(traffic.CrossZoneBytes)/days, p.crossZonePerGB/bytesPerGB)
	}
	counts := usage.ObjectStoreRequestCounts
	addItem("object store traffic", "bytes_per_day", float64(usage.ObjectStoreSentBytes+usage.ObjectStoreReceivedBytes)/days, p.storeTransferPerGB/bytesPerGB)
	addItem("object store puts and lists", "requests_per_day", float64(counts["put"]+counts["list"])/days, p.perMillionWrites/1e6)
	addItem("object store gets", "requests_per_day", float64(counts["get"])/days, p.perMillionReads/1e6)
	addItem("object store size", "bytes", float64(usage.ObjectStoreBytes), p.storagePerGBMonth/bytesPerGB/cost.DaysPerMonth)
	return items, totalDollars
}

func (c costItem) formatQuantity() string {
	switch c.Unit {
	case "requests_per_day":
		return fmt.Sprintf("%.0f per day", c.Quantity)
	case "instances":
		return fmt.Sprintf("%.0f", c.Quantity)
	case "bytes_per_day":
		return units.FormatBytes(int64(c.Quantity)) + " per day"
	}
	return units.FormatBytes(int64(c.Quantity))
}

func newCostCommand() *cobra.Command {
	var p prices
	var machines machinePrices
	command := &cobra.Command{
		Use: "cost", Short: "Show what the cluster costs per day, and what it saves", Args: cobra.NoArgs,
		Long: "Extrapolate to one day what the running agents have counted since they started. Agents younger than\n" +
			"a few hours overstate it, because they have just been filled. The default prices are those of AWS.\n\n" +
			"The instances of a host pool have the prices of its spec, and other machines those of the flags. When every machine\n" +
			"has a price, the total is compared with one on-demand instance for each VM.",
	}
	command.AddCommand(newCostEstimateCommand())
	flags := pflag.NewFlagSet("prices", pflag.ContinueOnError)
	flags.Float64Var(&p.crossZonePerGB, "cross-zone-price", 0.02, "`dollars` per GB between zones, both ends together")
	flags.Float64Var(&p.storeTransferPerGB, "object-store-traffic-price", 0, "`dollars` per GB to or from the object store; 0.045 through a NAT gateway")
	flags.Float64Var(&p.storagePerGBMonth, "storage-price", 0.023, "`dollars` per GB and month in the object store")
	flags.Float64Var(&p.perMillionWrites, "put-price", 5, "`dollars` per million puts and lists")
	flags.Float64Var(&p.perMillionReads, "get-price", 0.4, "`dollars` per million gets")
	machines.registerFlags(flags)
	command.Flags().AddFlagSet(flags)
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		flags.VisitAll(func(flag *pflag.Flag) {
			if price, _ := flags.GetFloat64(flag.Name); math.IsNaN(price) || price < 0 || price > 1e6 {
				err = fmt.Errorf("--%s is %v, expected 0 to 1000000", flag.Name, price)
			}
		})
		return err
	}
	return newClientCommand(command, func(ctx context.Context, s *session, _ []string) error {
		usage, err := s.GetUsage(ctx, &evacv1.GetUsageRequest{})
		if err != nil {
			return err
		}
		cluster, err := s.readInventory(ctx)
		if err != nil {
			return err
		}
		items, totalDollars := p.listItems(usage)
		machineItems, missingPrices := machines.listItems(cluster)
		for _, item := range machineItems {
			items, totalDollars = append(items, item), totalDollars+item.DollarsPerDay
		}
		baselineDollars := machines.priceBaseline(cluster.vms)
		hostCount, uptime := float64(usage.HostCount), usage.MeanUptime.AsDuration()
		result := map[string]any{"items": items, "dollars_per_day": totalDollars, "host_count": usage.HostCount, "mean_uptime_seconds": uptime.Seconds()}
		result["baseline_dollars_per_day"], result["missing_prices"] = baselineDollars, append([]string{}, missingPrices...)
		return s.printResult(result, func(table io.Writer) {
			printRow(table, "ITEM", "QUANTITY", "$ PER DAY", "$ PER HOST AND DAY")
			printItem := func(item, quantity string, dollars float64) {
				printRow(table, item, quantity, fmt.Sprintf("%.2f", dollars), fmt.Sprintf("%.2f", dollars/hostCount))
			}
			for _, item := range items {
				printItem(item.Item, item.formatQuantity(), item.DollarsPerDay)
			}
			printItem("total", fmt.Sprintf("%d hosts, counted for %v", usage.HostCount, uptime.Round(time.Second)), totalDollars)
			if len(missingPrices) > 0 {
				printLine(table, "The total lacks machines, so no saving is shown. It needs %s.", strings.Join(missingPrices, ", "))
			} else {
				printLine(table, "%s", describeSaving(totalDollars, baselineDollars))
			}
		})
	})
}
