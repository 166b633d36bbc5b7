package simulation

import (
	"slices"
	"testing"
	"time"
)

// The survivor's record lacks a change that the catalog has, so `evac recover` rebuilds no group of the VM.
func TestRandomOperatorNamesASourceAfterARefusal(t *testing.T) {
	runClusterWithSeparateCatalog(t, func(t *testing.T, c *Cluster) {
		createVMs(c, 1)
		setWorkload(c, subjectVM, BusyWorkload)
		hosts := getVMHosts(c, subjectVM)
		survivor := hosts.replicas[slices.IndexFunc(hosts.replicas, func(host *Host) bool { return host != hosts.owner && host != hosts.leader })]
		survivor.Crash()
		time.Sleep(4 * time.Second)
		c.AllowRestart(subjectVM)
		for _, host := range listOtherHosts(c, append(c.ListHosts()[:5:5], survivor)...) {
			host.Crash()
		}
		c.AllowLostWrites(subjectVM)
		survivor.Start()
		setCordoned(c, false, c.ListHosts()[:5]...)
		(&episode{Cluster: c}).waitUntilDisksUsable()
	})
}
