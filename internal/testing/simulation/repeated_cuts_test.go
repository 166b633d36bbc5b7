package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	evacv1 "evac/api/evac/v1"
)

func TestCutsFromTheDiskBelowTheFailoverTimeoutDoNotAddUp(t *testing.T) {
	runParallelCluster(t, Options{HostCount: 5, GroupSize: 5}, func(_ *testing.T, c *Cluster) {
		createVMs(c, 1)
		updateVMSpec(c, subjectVM, func(spec *evacv1.VMSpec) { spec.FailoverTimeout = durationpb.New(20 * time.Second) })
		replicas := getVMHosts(c, subjectVM).replicas
		owner := getAPIHost(c, replicas...)
		moveVM(c, subjectVM, owner)
		setCordoned(c, true, c.ListHosts()...)
		for index := range time.Duration(24) {
			for _, host := range replicas {
				c.BlockLink(owner, host)
			}
			time.Sleep(14*time.Second + index*50*time.Millisecond)
			c.network.Heal()
			time.Sleep(800 * time.Millisecond)
		}
		setCordoned(c, false, c.ListHosts()...)
		restoreCluster(c)
		requireBootCount(c, subjectVM, 1)
	})
}
