// Command promises checks docs/guarantees.md from outside, independently of the drill. It shares no
// code with the product except the public API client, and it injects no fault: whoever does so
// announces each fault with "mark" first.
//
//	promises record   --history FILE   create VMs, load them and record until SIGTERM
//	promises mark     --history FILE KIND [HOST...]   start a fault window, which the next mark ends
//	promises fill     --history FILE   create VMs past the memory and the disk capacity
//	promises contract --history FILE   exercise the documented API errors and notice rules
//	promises snapshot --history FILE VM   take a snapshot; --client-index names the machine's clock
//	promises export   --history FILE VM   export and clone all snapshots of a VM
//	promises failpoint --hold DURATION NAME [VM]   arm a failpoint on each of EVAC_SERVER; 0 disarms it
//	promises check    FILE...          judge the merged histories; exit status 1 on a violation
//
// Each process needs its own history file. EVAC_SERVER and EVAC_CREDENTIALS select the cluster.
// Recorders on several machines need distinct --client-index values and synchronized clocks.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, os.Interrupt)
	err := runCommand(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context, arguments []string) (err error) {
	if len(arguments) == 0 {
		return errors.New("expected a command: record, mark, fill, contract, snapshot, export, failpoint or check")
	}
	var config loadConfig
	flags := flag.NewFlagSet(arguments[0], flag.ContinueOnError)
	historyPath := flags.String("history", "history.jsonl", "file to which records are appended")
	flags.IntVar(&config.clientIndex, "client-index", 0, "record: index of this recorder, from 0 to 3")
	flags.IntVar(&config.vmCount, "vms", 18, "record: number of VMs")
	flags.IntVar(&config.connectionCount, "connections", 32, "record: pipelined connections per VM")
	flags.Int64Var(&config.memoryMiB, "memory-mib", 64, "record: memory per VM")
	flags.StringVar(&config.dirtyRate, "dirty-rate", "4MiB/s", "record: page write rate per VM")
	flags.StringVar(&config.writeSize, "write-size", "64B..512B", "record: bytes that a page write changes")
	flags.Int64Var(&config.rangeCount, "ranges", 8, "record, export: ranges of about 1 MiB per disk that are filled and then overwritten")
	maxHold := flags.Duration("hold", 0, "failpoint: longest hold")
	flags.DurationVar(&config.probeInterval, "probe-interval", 10*time.Millisecond, "record: resolution of the pause measurement")
	clockTolerance := flags.Duration("clock-tolerance", 100*time.Millisecond, "check: largest clock offset between recorders")
	ignoredPromise := flags.String("ignore", "", "check: promise whose violations are printed but do not set the exit status")
	if err := flags.Parse(arguments[1:]); err != nil {
		return err
	}
	if arguments[0] == "check" {
		records, err := readHistories(flags.Args())
		if err != nil {
			return err
		}
		result := checkHistory(records, *clockTolerance)
		fmt.Print(result.formatText())
		delete(result.violations, *ignoredPromise)
		if len(result.violations) > 0 {
			return fmt.Errorf("%d promises were violated", len(result.violations))
		}
		return nil
	}
	history, err := openHistory(*historyPath, config.clientIndex)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, history.closeFile()) }()
	if arguments[0] == "mark" {
		if _, known := faultKinds[flags.Arg(0)]; !known {
			return fmt.Errorf("unknown fault kind %q", flags.Arg(0))
		}
		history.appendRecord(record{Kind: kindMark, Name: flags.Arg(0), Hosts: flags.Args()[1:]})
		return nil
	}
	agents, err := connectAgents()
	if err != nil {
		return err
	}
	defer agents.closeClients()
	switch arguments[0] {
	case "record":
		return recordLoad(ctx, agents, history, config)
	case "fill":
		return recordFill(ctx, agents, history)
	case "failpoint":
		return agents.setFailpoint(ctx, &evacv1.SetFailpointRequest{Name: flags.Arg(0), Vm: flags.Arg(1), Armed: *maxHold > 0, MaxHold: durationpb.New(*maxHold)})
	case "snapshot":
		return recordSnapshot(ctx, agents, history, flags.Arg(0))
	case "export":
		return recordSnapshotContents(ctx, agents, history, flags.Arg(0), config.rangeCount)
	case "contract":
		return recordContract(ctx, agents, history)
	}
	return fmt.Errorf("unknown command %q", arguments[0])
}
