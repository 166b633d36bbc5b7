package drillcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"evac/internal/cluster/placement"
	"evac/internal/testing/drill"
	"evac/internal/testing/drill/checker"
	"evac/internal/testing/drill/history"
	"evac/internal/testing/drill/load"
	"evac/internal/testing/drill/report"
	"evac/internal/testing/drill/scenario"
	"evac/internal/testing/drill/testbed"
)

// planFileName is the resolved scenario in the output directory. The sandbox reads it from there.
const planFileName = "plan.json"

// unfinishedDirectoryName holds the report of a drill that has ended early, which must not pass for a verdict.
const unfinishedDirectoryName = "unfinished"

func newDrillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drill",
		Short: "Rehearse revocations and faults on a real cluster, and check every promise",
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return markCouldNotRun(err) })
	command.AddCommand(newRunCommand(), newCheckCommand(), newSandboxInitCommand(), newExecuteCommand(), newObjectStoreCommand(), &cobra.Command{
		Use: "worker", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return load.RunWorker(command.Context(), os.Stdin, os.Stdout)
		},
	})
	return command
}

func requireOneArgument(command *cobra.Command, arguments []string) error {
	return markCouldNotRun(cobra.ExactArgs(1)(command, arguments))
}

type runOptions struct {
	outputDirectory, dataParentDirectory, logLevel string
	seed                                           uint64
	scale                                          int64
	groupSize                                      int
	disableStandby, hasObjectStore, isDryRun       bool
	machines                                       machineOptions
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario",
		Long: `Start a cluster in private network namespaces, put it under client load, apply the scenario's
events, and check the promises from outside. The output directory receives report.json,
report.html, report.md, the history, the resolved plan and the logs.

On several machines, run the same command as root on each, with --peers, --secret-file and its own
--machine-index. The first machines run the gateways and the clients, the others the hosts.
Machine 0 writes the history and the report, and runs no node if a machine is spare. Each machine
keeps the logs of its own nodes.

Exit status: 0 passed; 1 a promise or expectation failed, or an event was not applied; 2 could not run.`,
		Example: "  sudo evac drill run scenarios/smoke.yaml --output-dir /tmp/smoke --seed 7",
		Args:    requireOneArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := resolvePlan(command, arguments[0], options)
			if err != nil {
				return markCouldNotRun(err)
			}
			planJSON, err := json.MarshalIndent(plan, "", "  ")
			if err != nil {
				return markCouldNotRun(err)
			}
			if options.isDryRun {
				_, err := fmt.Fprintf(command.OutOrStdout(), "%s\n", planJSON)
				return markCouldNotRun(err)
			}
			return runDrill(command, planJSON, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.outputDirectory, "output-dir", "drill-output", "directory for the report, the history and the logs")
	flags.StringVar(&options.dataParentDirectory, "data-dir", "", "directory under which the hosts keep their data during the run (default: the output directory)")
	flags.Uint64Var(&options.seed, "seed", 0, "override the scenario's seed")
	flags.Int64Var(&options.scale, "scale", 0, "override the scenario's scale")
	flags.IntVar(&options.groupSize, "group-size", 0, "override the scenario's group size: 3 or 5")
	flags.BoolVar(&options.disableStandby, "no-standby", false, "run without standby memory")
	flags.BoolVar(&options.hasObjectStore, "object-store", false, "override the scenario's object_store; =false runs without one")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "validate the scenario and print the resolved plan as JSON")
	options.machines.addFlags(command)
	flags.StringVar(&options.logLevel, "agent-log-level", "", "log level of the agents, such as debug")
	return command
}

func resolvePlan(command *cobra.Command, path string, options runOptions) (*scenario.Plan, error) {
	parsed, err := scenario.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		parsed.Seed = options.seed
	}
	if command.Flags().Changed("scale") {
		parsed.Scale = options.scale
	}
	if command.Flags().Changed("group-size") {
		if err := placement.ValidateGroupSize(options.groupSize); err != nil {
			return nil, fmt.Errorf("--group-size: %w", err)
		}
		parsed.GroupSize = options.groupSize
	}
	if command.Flags().Changed("object-store") {
		parsed.ObjectStore = options.hasObjectStore
	}
	parsed.Standby = parsed.Standby && !options.disableStandby
	return parsed.Resolve()
}

// lockDirectory creates path if necessary and locks it until the returned file is closed.
func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		directory.Close()
		return nil, fmt.Errorf("another evac command is using the directory %s: %w", path, err)
	}
	return directory, nil
}

func runDrill(command *cobra.Command, planJSON []byte, options runOptions) error {
	if err := testbed.CheckPrivileges(); err != nil {
		return markCouldNotRun(err)
	}
	transferOwnership := prepareOwnershipTransfer(command, options.outputDirectory,
		append([]string{history.FileName, planFileName, drill.LogDirectoryName, unfinishedDirectoryName}, report.FileNames...)...)
	lock, err := lockDirectory(options.outputDirectory)
	if err != nil {
		return markCouldNotRun(err)
	}
	defer lock.Close()
	defer transferOwnership()
	if err := recordHistory(command, planJSON, options); err != nil {
		return markCouldNotRun(errors.Join(err, writePartialReport(command.OutOrStdout(), options.outputDirectory)))
	}
	if options.machines.index != 0 {
		fmt.Fprintln(command.OutOrStdout(), "The drill has ended. Machine 0 has the report.")
		return nil
	}
	result, err := checkHistory(options.outputDirectory)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintln(output)
	if err := errors.Join(report.WriteFiles(options.outputDirectory, result), report.WriteVerdict(output, result)); err != nil {
		return markCouldNotRun(err)
	}
	fmt.Fprintf(output, "Report: %s\n", filepath.Join(options.outputDirectory, "report.html"))
	return convertVerdict(result)
}

// writePartialReport reports on the history of a drill that has ended early, if there is one.
func writePartialReport(output io.Writer, outputDirectory string) error {
	recorded, err := history.ReadIntactPart(filepath.Join(outputDirectory, history.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	result := checker.Check(recorded)
	result.Passed = false
	directory := filepath.Join(outputDirectory, unfinishedDirectoryName)
	if err := errors.Join(os.MkdirAll(directory, 0o755), report.WriteFiles(directory, result)); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "Report of the unfinished drill: %s\n", filepath.Join(directory, report.HTMLFileName))
	return err
}

// recordHistory runs the plan in a sandbox.
func recordHistory(command *cobra.Command, planJSON []byte, options runOptions) error {
	outputDirectory, err := filepath.Abs(options.outputDirectory)
	if err != nil {
		return err
	}
	// The report of an earlier run must not pass for that of a run that fails to finish.
	earlierNames := []string{history.FileName}
	for _, name := range report.FileNames {
		earlierNames = append(earlierNames, name, filepath.Join(unfinishedDirectoryName, name))
	}
	for _, name := range earlierNames {
		if err := os.Remove(filepath.Join(outputDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := os.WriteFile(filepath.Join(outputDirectory, planFileName), planJSON, 0o600); err != nil {
		return err
	}
	dataParentDirectory := outputDirectory
	if options.dataParentDirectory != "" {
		if dataParentDirectory, err = filepath.Abs(options.dataParentDirectory); err != nil {
			return err
		}
	}
	dataDirectory, err := os.MkdirTemp(dataParentDirectory, "evac-data-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dataDirectory)
	hasPeers, err := options.machines.savePeers(command.Context(), dataDirectory)
	if err != nil {
		return err
	}
	ctx, stop := watchSignals(command)
	defer stop()
	status, err := testbed.RunSandbox(ctx, testbed.Sandbox{
		InitArguments: formatInitArguments(dataDirectory, true, "drill", "execute", outputDirectory, dataDirectory, options.logLevel),
		Stdout:        command.OutOrStdout(), Stderr: command.ErrOrStderr(), PassesMachineNetwork: hasPeers,
	})
	logDirectory := filepath.Join(options.outputDirectory, drill.LogDirectoryName)
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("the drill was interrupted; its cluster is gone, and its logs are in %s", logDirectory)
	case err == nil && status != 0:
		return fmt.Errorf("the drill could not run; its logs are in %s", logDirectory)
	default:
		return err
	}
}

func newExecuteCommand() *cobra.Command {
	return &cobra.Command{
		Use: "execute OUTPUT_DIRECTORY DATA_DIRECTORY LOG_LEVEL", Hidden: true, Args: cobra.ExactArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			config := drill.Config{OutputDirectory: arguments[0], DataDirectory: arguments[1], LogLevel: arguments[2], Progress: command.OutOrStdout()}
			if err := readJSONFile(filepath.Join(config.OutputDirectory, planFileName), &config.Plan); err != nil {
				return markCouldNotRun(err)
			}
			executable, err := os.Executable()
			if err != nil {
				return markCouldNotRun(err)
			}
			if config.Machines, err = loadPeers(config.DataDirectory); err != nil {
				return markCouldNotRun(err)
			}
			config.Executable, config.WorkerCommand = executable, []string{executable, "drill", "worker"}
			ctx, stop := watchSignals(command)
			defer stop()
			if err := drill.Run(ctx, config); ctx.Err() == nil {
				return markCouldNotRun(err)
			}
			// The process that passed the signal on reports the interruption.
			os.Exit(exitCouldNotRun)
			return nil
		},
	}
}

func readJSONFile(path string, destination any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, destination); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func checkHistory(path string) (*checker.Result, error) {
	recorded, err := history.ReadIntactPart(path)
	if err != nil {
		return nil, markCouldNotRun(err)
	}
	return checker.Check(recorded), nil
}

func convertVerdict(result *checker.Result) error {
	if result.Passed {
		return nil
	}
	return exitError{fmt.Errorf("the drill failed: %d violations, %d failed expectations, %d events not applied",
		len(result.Violations), len(result.FailedExpectations), len(result.Untested)), exitFailed}
}

func newCheckCommand() *cobra.Command {
	var outputDirectory string
	var printsJSON bool
	command := &cobra.Command{
		Use:   "check HISTORY",
		Short: "Check the history of an earlier drill again",
		Long:  "Repeat the checks of a drill offline. HISTORY is the history file or the drill's output directory.",
		Args:  requireOneArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := checkHistory(arguments[0])
			if err != nil {
				return err
			}
			writeResult := report.WriteVerdict
			if printsJSON {
				writeResult = report.WriteJSON
			}
			err = writeResult(command.OutOrStdout(), result)
			if outputDirectory != "" {
				defer prepareOwnershipTransfer(command, outputDirectory, report.FileNames...)()
				err = errors.Join(err, os.MkdirAll(outputDirectory, 0o755), report.WriteFiles(outputDirectory, result))
			}
			if err != nil {
				return markCouldNotRun(err)
			}
			return convertVerdict(result)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "also write report.json, report.html and report.md to this directory")
	command.Flags().BoolVar(&printsJSON, "json", false, "print the report as JSON")
	return command
}
