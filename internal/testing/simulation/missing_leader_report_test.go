package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// The voters of a catalog entry are those of the VM group, and can be the target of a change that another group has not completed.
func TestOutageNamesSilentVotersThatCatalogEntryLacks(t *testing.T) {
	t.Parallel()
	RunCluster(t, Options{HostCount: 8}, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		c.AllowRestart(subjectVM)
		voters := getVMHosts(c, subjectVM).voters
		entry, err := voters[0].GetNode().API.Catalog.GetEntry(t.Context(), subjectVM)
		c.RequireNoError(err)
		holder := voters[slices.IndexFunc(voters, func(host *Host) bool { return slices.Contains(entry.ListCompleteHosts(), host.GetID()) })]
		crashed := slices.DeleteFunc(slices.Clone(voters), func(host *Host) bool { return host == holder })[:3]
		entry.Voters = listHostIDs(listOtherHosts(c, crashed...))
		for _, host := range crashed {
			host.Crash()
		}
		c.WaitUntil(time.Minute, func() error {
			outages, err := holder.GetNode().API.Cluster.FindOutages(t.Context(), entry)
			const expected = "its vm group has no leader: 3 of 5 voters do not answer"
			if reason := outages[entry.Record.ID].Reason; !strings.HasPrefix(reason, expected) {
				return fmt.Errorf("the reason is %q, expected %q", reason, expected)
			}
			return err
		})
		for _, host := range crashed {
			host.Start()
		}
	})
}
