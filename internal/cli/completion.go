package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"evac/api/client"
	evacv1 "evac/api/evac/v1"
)

// completionTimeout bounds how long an unreachable cluster blocks the shell.
const completionTimeout = 2 * time.Second

var (
	completeVMs = newCompleter(func(ctx context.Context, api *client.Client) (names []string) {
		response, _ := api.ListVMs(ctx, &evacv1.ListVMsRequest{})
		for _, vm := range response.GetVms() {
			names = append(names, vm.GetSpec().GetName())
		}
		return names
	})
	completeHosts = newHostCompleter((*evacv1.Host).GetName)
	completeZones = newHostCompleter((*evacv1.Host).GetZone)
)

func newHostCompleter(getField func(*evacv1.Host) string) cobra.CompletionFunc {
	return newCompleter(func(ctx context.Context, api *client.Client) (names []string) {
		response, _ := api.ListHosts(ctx, &evacv1.ListHostsRequest{})
		for _, host := range response.GetHosts() {
			names = append(names, getField(host))
		}
		return names
	})
}

// newCompleter offers nothing on any error, because a shell cannot show one.
func newCompleter(listNames func(context.Context, *client.Client) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		api, err := openClient(command)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer api.Close()
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		names := slices.DeleteFunc(listNames(ctx, api), func(name string) bool {
			return name == "" || !strings.HasPrefix(name, prefix) || slices.Contains(arguments, name)
		})
		slices.Sort(names)
		return slices.Compact(names), cobra.ShellCompDirectiveNoFileComp
	}
}

// registerCompletion must follow the definition of the flag.
func registerCompletion(command *cobra.Command, flagName string, complete cobra.CompletionFunc) {
	if err := command.RegisterFlagCompletionFunc(flagName, complete); err != nil {
		panic(err)
	}
}
