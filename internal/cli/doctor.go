package cli

import (
	"io"
	"slices"

	"github.com/spf13/cobra"

	"evac/internal/cli/doctor"
)

func newDoctorCommand() *cobra.Command {
	var results printer
	var role string
	config := doctor.Config{}
	command := &cobra.Command{
		Use: "doctor", Short: "Check whether this machine can run evac", Args: cobra.NoArgs,
		Long: "Check kernel features, privileges, limits, sysctls, the MTU and QEMU, and name the fix for each problem. Run it as the\nuser who will run evac. It changes no setting. The exit status is 8 if a check fails; a warning does not count.\nA problem with QEMU is a warning unless --qemu-path, --qemu-accelerator or --migration-test is given.",
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.GuestPath, err = resolveGuestPath(config.GuestPath); err != nil {
				return err
			}
			config.Role, results.output = doctor.Role(role), command.OutOrStdout()
			config.RequiresQEMU = command.Flags().Changed("qemu-path") || command.Flags().Changed("qemu-accelerator") || config.TestsMigration
			if config.TestsMigration && config.Role != doctor.RoleAgent {
				return newExitError(exitUsage, "--migration-test needs --role agent, not %s", role)
			}
			checks := doctor.RunChecks(config)
			err = results.printResult(map[string]any{"checks": checks}, func(table io.Writer) {
				for _, check := range checks {
					printRow(table, check.Status, check.Name, check.Detail)
					if check.Fix != "" {
						printRow(table, " ", " ", "fix: "+check.Fix)
					}
				}
			})
			if err == nil && slices.ContainsFunc(checks, func(check doctor.Result) bool { return check.Status == doctor.StatusFail }) {
				return newExitError(exitAtRisk, "this machine is not ready for the role %s; apply the fixes above", role)
			}
			return err
		},
	}
	addChoiceFlag(command, &role, "role", "", "what the machine will run", string(doctor.RoleAgent), string(doctor.RoleGateway), string(doctor.RoleDrill))
	command.Flags().StringVar(&config.DataDirectory, "data-dir", defaultDataDirectory, "data `directory` to check")
	command.Flags().StringVar(&config.GuestPath, "guest-path", "", "`path` of evac-guest (default: beside this binary)")
	command.Flags().BoolVar(&config.TestsMigration, "migration-test", false, "also boot a small QEMU guest, move it to a second process, and verify its memory")
	addQEMUFlags(command, &config.QEMU)
	results.registerOutputFlag(command)
	return command
}
